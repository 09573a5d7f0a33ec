#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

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

inline constexpr size_t kMaxPartCount = 4;

// What one router counted for one flow on one context in one epoch.
struct FlowRecord {
  FlowKey key;
  Context context;
  uint8_t tcp_flags = 0;  // Union over all packets.
  uint8_t part_count = 1;
  uint32_t version = 0;
  // The counters, split at cutover times and a guard interval after the epoch's start. Parts are
  // non-empty, in time order and share no packet.
  std::array<Counters, kMaxPartCount> parts{};

  bool operator==(const FlowRecord&) const = default;
};

}  // namespace flowstitch
