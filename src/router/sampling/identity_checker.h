#pragma once

#include <cstdint>

#include "common/flow/part_overlap.h"
#include "router/capture/packet_identity.h"
#include "router/sampling/identity_history.h"
#include "router/sampling/record_store.h"

namespace flowstitch::router {

// A packet that is about to be counted in a record.
struct CountedPacket {
  const ParsedPacket& parsed;
  const Packet& frame;
  uint32_t offset_us;  // From the start of the epoch.
};

// Proves that packets with different TTLs are different packets, and not two passes of one, by
// comparing their identities. See RecordPart::lookback_level and docs/internals/merge.md.
//
// A check costs a cache miss and room in the history, so their rate is limited. Most go to the
// flows whose TTLs vary. A few go to new flows, in case their TTLs will vary.
class IdentityChecker {
 public:
  struct Result {
    uint8_t lookback_level = 0;  // Of a part with only this packet.
    // The record's next packets should be checked even if they fit its newest part.
    bool requests_checks = false;
  };

  // `records` is new or recovered.
  void start_epoch(int64_t start_us, const RecordStore& records);

  // Returns the lookback level of the first packet of a record.
  uint8_t check_first_packet(ContextIndex context, const CountedPacket& packet,
                             const TransitBounds& bounds) {
    if (!single_ttl_limit_.try_acquire(packet.offset_us)) return 0;
    return check_identity(context, packet, 1, bounds).lookback_level;
  }
  // If the record has only the TTL of `packet`, its newest part gets at most the resulting level.
  Result check_later_packet(RecordStore& records, SlotIndex slot, const CountedPacket& packet,
                            const TransitBounds& bounds);

 private:
  class RateLimit {
   public:
    explicit RateLimit(uint32_t checks_per_second) : checks_per_second_(checks_per_second) {}

    void start_epoch() { window_end_us_ = 0; }
    bool try_acquire(uint32_t offset_us) {
      if (offset_us >= window_end_us_) start_window(offset_us);
      return remaining_count_-- > 0;
    }

   private:
    void start_window(uint32_t offset_us);

    uint32_t checks_per_second_;
    int64_t remaining_count_ = 0;
    int64_t window_end_us_ = 0;
  };

  // The level is 0 unless it spans `min_hop_count`. Otherwise the history gets the packet.
  Result check_identity(ContextIndex context, const CountedPacket& packet, int min_hop_count,
                        const TransitBounds& bounds);

  IdentityHistory history_;
  RateLimit single_ttl_limit_{2'000};
  // At a higher rate, the history would span less than two default hop delays.
  RateLimit varying_ttl_limit_{150'000};
};

}  // namespace flowstitch::router
