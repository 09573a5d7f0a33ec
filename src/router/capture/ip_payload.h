#pragma once

#include <cstdint>

#include "router/capture/byte_view.h"

namespace flowstitch::router {

// What follows an IP header, its options and its extension headers.
struct IpPayload {
  ByteView bytes;  // Empty if they were not captured.
  uint8_t protocol = 0;
  bool has_routing_header = false;
  bool is_fragment = false;
  bool has_more_fragments = false;  // Only for IPv4.
  uint32_t fragment_offset = 0;     // In bytes.
  uint32_t identification = 0;      // 0 for an IPv6 packet without a fragment header.
};

// True if `packet` starts with the whole fixed part of a valid IPv4 or IPv6 header.
bool has_ip_header(ByteView packet);

// The following functions require has_ip_header(packet).

// The source address, followed by the destination address.
ByteView get_ip_addresses(ByteView packet);
// The length that the header declares, including its own.
uint32_t get_ip_size(ByteView packet);
uint8_t get_ip_ttl(ByteView packet);
IpPayload find_ip_payload(ByteView packet);

}  // namespace flowstitch::router
