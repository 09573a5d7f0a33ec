// The header fields that tell the packets of one flow apart, and that forwarding does not change.
#pragma once

#include <netinet/in.h>

#include <array>
#include <cstdint>
#include <cstring>

#include "router/capture/byte_view.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

// Two passes of one packet agree in at least one identifier, so a firewall may rewrite the other.
// The value 0 stands for an absent identifier.
using PacketIdentity = std::array<uint64_t, 2>;

inline constexpr size_t kIpv4IdentificationOffset = 4;
inline constexpr size_t kTcpSequenceOffset = 4;
inline constexpr size_t kUdpChecksumOffset = 6;

// The sum of the sequence and the acknowledgment number, or 0 if `tcp_header` ends before them.
uint32_t sum_tcp_numbers(ByteView tcp_header);

// With checksum offload, the field holds the sum of the pseudo-header until a network card
// completes it. The result is then 0. `addresses` has both, and may have further zero words.
inline uint16_t get_final_udp_checksum(ByteView addresses, uint64_t udp_length, uint16_t checksum) {
  uint64_t sum = IPPROTO_UDP + udp_length;
  for (size_t offset = 0; offset < addresses.size(); offset += sizeof(uint32_t)) {
    uint32_t word;
    memcpy(&word, &addresses[offset], sizeof(word));
    sum += ntohl(word);
  }
  return (sum + UINT16_MAX - checksum) % UINT16_MAX == 0 ? 0 : checksum;
}

// The identifiers are the IPv4 identification, and the sum of TCP's sequence and acknowledgment
// numbers. A packet with neither is identified by its UDP checksum, or by 8 bytes of its ICMP or
// ESP header. parse_packet must accept `packet`.
PacketIdentity read_packet_identity(const Packet& packet);

}  // namespace flowstitch::router
