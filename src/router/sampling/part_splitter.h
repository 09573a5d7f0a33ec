#pragma once

#include <array>
#include <cstdint>

#include "common/base/time.h"
#include "common/flow/part_overlap.h"
#include "router/sampling/identity_checker.h"
#include "router/sampling/record_store.h"

namespace flowstitch::router {

// Assigns each packet to a part of its record, so that merge can prove most bytes to be counted
// once. docs/internals/merge.md gives the reasons for the rules:
//
// - Packets with different TTLs go to different parts, and so do checked and unchecked ones.
// - A run of packets, which begins with the record, after an idle gap or at a cutover, starts with
//   head parts of growing length. Another router may have counted the packets of some of them.
// - When the pool is full, the records with the fewest bytes per part give up parts.
//
// Only the constructor allocates.
class PartSplitter {
 public:
  explicit PartSplitter(const Timing& timing);

  // `records` is new or recovered.
  void start_epoch(int64_t start_us, const RecordStore& records);
  // Must be called for every few hundred packets at most. It renews their allowance for reclaiming
  // parts. A table with a low `expected_record_count` can afford to split smaller flows.
  void start_batch(uint32_t expected_record_count);
  // Applies until the next start_epoch.
  void raise_clock_error(int64_t error_us);

  // Counts the first packet of a new record, whose first part gets `stage`.
  void start_record(RecordStore& records, SlotIndex slot, const CountedPacket& packet,
                    PartStage stage) {
    const uint8_t level = checker_.check_first_packet(records.get_context(slot), packet, bounds_);
    PackedPart& part = records.get_newest_part(slot);
    part = PackedPart(get_part_ttl(packet.parsed), stage, level);
    order_stores();
    part.add_packet(packet.parsed, packet.offset_us);
  }

  // Counts a later packet and returns true if it belongs to `newest_part`, as most do.
  bool try_count_packet(PackedPart& newest_part, const ParsedPacket& packet,
                        uint32_t offset_us) const {
    if (newest_part.get_max_ttl() != packet.ttl ||
        ends_before(newest_part, limits_[newest_part.get_mode()], offset_us)) [[unlikely]]
      return false;
    newest_part.add_packet(packet, offset_us);
    return true;
  }
  // Counts any later packet.
  void count_packet(RecordStore& records, SlotIndex slot, const CountedPacket& packet);

  // The packets, since construction, that are in no part because they may repeat other packets and
  // there was no room to keep them apart.
  uint64_t get_uncounted_packet_count() const { return uncounted_packet_count_; }

 private:
  // An idle gap is longer than this many mean gaps of its part.
  static constexpr int64_t kMinIdleGapRatio = 4;

  // A part with at least `min_bytes` ends after `max_duration_us` or at an idle gap.
  struct StageLimits {
    uint64_t min_bytes = 0;
    int64_t max_duration_us = INT64_MIN / 2;
  };

  // Each single condition is unpredictable, and GCC would branch on booleans. So a condition is the
  // sign of a difference, and is true if that is negative.
  int64_t test_idle_gap(const PackedPart& part, uint32_t offset_us) const {
    const int64_t gap_us = int64_t{offset_us} - part.get_last_us();
    const uint64_t duration_us = part.get_last_us() - part.get_first_us();
    const int64_t exceeds_guard = guard_us_ - gap_us;
    const auto exceeds_mean = static_cast<int64_t>(kMinIdleGapRatio * duration_us -
                                                   gap_us * (part.get_packet_count() - 1));
    return exceeds_guard & exceeds_mean;
  }
  bool ends_before(const PackedPart& part, const StageLimits& limits, uint32_t offset_us) const {
    const auto is_large = static_cast<int64_t>(limits.min_bytes - 1 - part.get_byte_count());
    const int64_t is_old = limits.max_duration_us - (int64_t{offset_us} - part.get_first_us());
    return (is_large & (is_old | test_idle_gap(part, offset_us))) < 0;
  }

  void count_in_part(RecordStore& records, SlotIndex slot, const CountedPacket& packet,
                     uint8_t lookback_level);
  // `ended_part` is the record's open part with the same TTL, or null.
  void add_part(RecordStore& records, SlotIndex slot, PackedPart* ended_part,
                const PackedPart& new_part);
  PartStage choose_next_stage(const PackedPart& part, uint32_t offset_us) const;
  bool try_join_newest_part(RecordStore& records, SlotIndex slot, const PackedPart& part) const;
  bool skips_new_ttl(const PackedPart& newest_part, size_t open_part_count, uint32_t offset_us);
  // Frees parts of other records than `excluded_slot`. Returns false if the pool is still full.
  bool reclaim_parts(RecordStore& records, SlotIndex excluded_slot);
  // Reduces `parts_` to the number that its bytes justify, and to at most `max_count`.
  void limit_parts(size_t max_count);

  Timing timing_;
  int64_t guard_us_;
  std::array<int64_t, kHeadStageCount> head_ends_us_{};  // From the start of the run.
  std::array<StageLimits, 256> limits_;  // By PartStage, or by PackedPart::get_mode.
  TransitBounds bounds_;
  IdentityChecker checker_;
  PartList parts_;               // Of the record that is being changed.
  uint64_t bytes_per_part_ = 0;  // A record may have one pooled part for each such number of bytes.
  int remaining_visit_count_ = 0;  // For reclaim_parts, in this batch.
  int failed_visit_count_ = 0;     // Since a record last gave up a part.
  uint32_t visit_position_ = 0;    // As a fraction of the used slots.
  uint64_t new_ttl_count_ = 0;
  uint64_t uncounted_packet_count_ = 0;
};

}  // namespace flowstitch::router
