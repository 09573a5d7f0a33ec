#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/time.h"
#include "router/live/captured_packet.h"

namespace flowstitch::router {

// A packet that has not left after this time counts as discarded.
inline constexpr int64_t kDepartureTimeoutUs = 100 * kMillisecondUs;

// Remembers reported arrivals that may still cause a departure, as hashes in a table of fixed size.
class PacketHistory {
 public:
  // What is known of the arrival of a departure.
  struct Discard {
    bool is_known = false;
    std::optional<int64_t> same_key_time_us;  // If the key is unchanged. It may be too early.
  };

  void add_discard(const CapturedPacket& received, const PacketSummary& summary);
  Discard find_discard(const CapturedPacket& sent, const PacketSummary& summary) const;

  // For an aggregate that the kernel has segmented before the egress filter.
  void add_first_segment(const CapturedPacket& sent, const PacketSummary& summary);
  bool is_segment(const CapturedPacket& sent, const PacketSummary& summary) const;

 private:
  struct Slot {
    uint64_t hash = 0;
    int64_t time_us = 0;
  };

  std::optional<int64_t> find_age_us(uint64_t hash, int64_t time_us, int64_t max_age_us) const;

  std::array<Slot, 16384> slots_{};
};

}  // namespace flowstitch::router
