#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/base/context.h"

namespace flowstitch {

// Network byte order. An IPv4 address occupies the first 4 bytes and the rest is zero.
using IpAddress = std::array<uint8_t, 16>;

// One direction of a 5-tuple. Has no implicit padding, so it can be hashed and compared as bytes.
struct FlowKey {
  IpAddress src_addr{};
  IpAddress dst_addr{};
  uint16_t src_port = 0;  // Host byte order.
  uint16_t dst_port = 0;  // For ICMP and ICMPv6: type * 256 + code.
  uint8_t protocol = 0;
  uint8_t ip_version = 4;
  uint16_t padding = 0;

  auto operator<=>(const FlowKey&) const = default;
};
static_assert(sizeof(FlowKey) == 40);

struct Counters {
  uint64_t packets = 0;
  uint64_t bytes = 0;  // Lengths declared in the outermost IP headers.
  int64_t first_us = 0;
  int64_t last_us = 0;

  bool operator==(const Counters&) const = default;
};

// Adds `part` to `total`. A `total` without packets has no time window yet.
inline void add_counters(const Counters& part, Counters& total) {
  const bool is_first = total.packets == 0;
  total.first_us = is_first ? part.first_us : std::min(total.first_us, part.first_us);
  total.last_us = is_first ? part.last_us : std::max(total.last_us, part.last_us);
  total.packets += part.packets;
  total.bytes += part.bytes;
}

// The TTLs of some packets. All fields are 0 if they are unknown, as in batch format version 1.
struct TtlRange {
  uint8_t min = 0;  // Of the IP header. A TTL of 0 counts as 1.
  uint8_t max = 0;
  uint8_t label = 0;  // That of the top MPLS label of every packet, or 0 without labels.

  bool is_known() const { return max != 0; }
  bool is_exact() const { return is_known() && min == max; }
  bool operator==(const TtlRange&) const = default;
};

inline TtlRange unite_ttls(TtlRange first, TtlRange second) {
  if (!first.is_known() || !second.is_known() || first.label != second.label) return {};
  return {std::min(first.min, second.min), std::max(first.max, second.max), first.label};
}

// Some of the packets of a record, none of them twice.
struct RecordPart : Counters {
  TtlRange ttl;
  // Above 0 in a checked part. Its router has found that each packet differs from those of the
  // context's checked parts that are later, or up to 2^(lookback_level - 1) hop delays earlier.
  uint8_t lookback_level = 0;

  bool operator==(const RecordPart&) const = default;
};

inline constexpr uint8_t kMaxLookbackLevel = 10;

// Adds `part` to `total`, which must have packets.
inline void join_part(const RecordPart& part, RecordPart& total) {
  add_counters(part, total);
  total.ttl = unite_ttls(total.ttl, part.ttl);
  total.lookback_level = std::min(total.lookback_level, part.lookback_level);
}

inline constexpr size_t kMaxPartCount = 24;

// What one router counted for one flow on one context in one epoch.
struct FlowRecord {
  FlowKey key;
  Context context;
  uint8_t tcp_flags = 0;  // Union over all packets.
  uint32_t version = 0;
  // 1 to kMaxPartCount. A packet that passed the context twice is in two parts with different TTLs.
  std::vector<RecordPart> parts = std::vector<RecordPart>(1);

  RecordPart sum_parts() const {
    RecordPart total = parts.front();
    for (size_t index = 1; index < parts.size(); ++index) join_part(parts[index], total);
    return total;
  }
  bool operator==(const FlowRecord&) const = default;
};

}  // namespace flowstitch
