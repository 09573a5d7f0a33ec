// Builds packet headers for tests and benchmarks.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/flow/record.h"

namespace flowstitch {

using Frame = std::vector<uint8_t>;

inline void store_big_endian_16(Frame& frame, size_t offset, size_t value) {
  frame[offset] = static_cast<uint8_t>(value >> 8);
  frame[offset + 1] = static_cast<uint8_t>(value);
}

// Returns the IP header and a 20-byte TCP or padded UDP header of a packet of `ip_length` bytes.
inline Frame build_ip_headers(const FlowKey& key, size_t ip_length, uint8_t tcp_flags = 0) {
  const size_t transport_offset = key.ip_version == 4 ? 20 : 40;
  Frame frame(transport_offset + 20);
  if (key.ip_version == 4) {
    frame[0] = 0x45;
    store_big_endian_16(frame, 2, ip_length);
    frame[8] = 64;
    frame[9] = key.protocol;
    std::copy_n(key.src_addr.begin(), 4, &frame[12]);
    std::copy_n(key.dst_addr.begin(), 4, &frame[16]);
  } else {
    frame[0] = 0x60;
    store_big_endian_16(frame, 4, ip_length - transport_offset);
    frame[6] = key.protocol;
    frame[7] = 64;
    std::ranges::copy(key.src_addr, &frame[8]);
    std::ranges::copy(key.dst_addr, &frame[24]);
  }
  store_big_endian_16(frame, transport_offset, key.src_port);
  store_big_endian_16(frame, transport_offset + 2, key.dst_port);
  if (key.protocol == IPPROTO_TCP) {
    frame[transport_offset + 12] = 0x50;
    frame[transport_offset + 13] = tcp_flags;
  } else {
    store_big_endian_16(frame, transport_offset + 4, ip_length - transport_offset);
  }
  return frame;
}

// A whole packet. `fragment_field` holds the flags and the offset of an IPv4 header.
inline Frame build_packet(const FlowKey& key, size_t ip_size, uint16_t fragment_field = 0) {
  Frame packet = build_ip_headers(key, ip_size);
  packet.resize(ip_size);
  if (key.ip_version == 6) return packet;
  store_big_endian_16(packet, 6, fragment_field);
  uint32_t sum = 0;
  for (size_t offset = 0; offset < 20; offset += 2) sum += packet[offset] << 8 | packet[offset + 1];
  store_big_endian_16(packet, 10, 0xFFFF - sum % 0xFFFF);
  return packet;
}

inline Frame concatenate_frames(std::initializer_list<Frame> parts) {
  Frame frame;
  for (const Frame& part : parts) std::ranges::copy(part, std::back_inserter(frame));
  return frame;
}

inline Frame build_ethernet_header(uint16_t ether_type) {
  Frame frame = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0, 0};
  store_big_endian_16(frame, 12, ether_type);
  return frame;
}

}  // namespace flowstitch
