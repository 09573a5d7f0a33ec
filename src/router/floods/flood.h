#pragma once

#include <cstddef>

#include "common/flow/flood_prefix.h"

namespace flowstitch::router {

inline constexpr size_t kMaxFloodCount = 32;  // Per router and epoch.

// A flood prefix, and its traffic per epoch before the flood. Part of the table's file.
struct Flood {
  FloodPrefix prefix;
  float usual_flow_count = 0;
  uint32_t usual_record_count = 0;
  uint32_t packet_length = 0;  // That of most flood packets, or 0 if they have no common one.
};

// The length of the shortest flood prefix. The addresses of one such prefix are a group.
inline int get_min_prefix_length(uint8_t ip_version) { return ip_version == 4 ? 16 : 32; }

// Identifies the group of one address of `key`.
inline uint64_t get_group_key(const FlowKey& key, bool is_source) {
  const AddressBits bits = get_address_bits(is_source ? key.src_addr : key.dst_addr);
  const auto group =
      static_cast<uint64_t>(bits >> 96) >> (32 - get_min_prefix_length(key.ip_version));
  return group << 8 | uint64_t{key.ip_version} << 1 | uint64_t{is_source};
}

}  // namespace flowstitch::router
