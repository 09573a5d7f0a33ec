// Chooses what a full table gives up before it sheds: ranges that have moved in the open epoch,
// whose flows another router probably holds too. See docs/internals/router.md.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "router/sampling/assignment.h"

namespace flowstitch::router {

struct ReceivedVersion {
  RouterVersionPointer version;
  int64_t receipt_us = 0;
  const RangesByHops* lost_ranges = nullptr;  // Those that the next version lacks.
};

struct EvictableRecord {
  uint32_t slot = 0;
  uint32_t position = 0;  // In the hash space.
  uint32_t version = 0;   // The newest one that grants the position to the record's context.
  int64_t last_us = 0;
  uint32_t hops = 0;
};

struct RangeEviction {
  RangesByHops ranges;          // The router no longer claims them in the open epoch.
  std::vector<uint32_t> slots;  // The records to evict, all of which lie in `ranges`.
};

class RangeEvictionPolicy {
 public:
  // Returns the table's records in `ranges`, except those that must stay.
  using RecordLister = std::function<std::vector<EvictableRecord>(const RangesByHops& ranges)>;

  RangeEvictionPolicy(const Timing& timing, uint32_t record_budget);

  // False shortly after an attempt that has failed, because each attempt scans the table.
  bool is_attempt_due(int64_t now_us) const { return last_record_count_ > 0 || !is_repeat(now_us); }
  // For a full table. Returns nothing if too few records are likely duplicates. `versions` are all
  // those of the open epoch, ascending.
  std::optional<RangeEviction> choose_eviction(int64_t now_us,
                                               std::span<const ReceivedVersion> versions,
                                               const RecordLister& list_records);
  // With standby, a full table tries this first. The records of a lost range with a packet after
  // the move go first, because the new owner has those flows even without a grant. It has probably
  // held the others too, so they follow. Ranges near the own ones stay longest, because a later
  // version may return them. After an empty result, it waits for a new version.
  std::optional<RangeEviction> choose_lost_ranges(int64_t now_us,
                                                  std::span<const ReceivedVersion> versions,
                                                  const RecordLister& list_records);
  void close_epoch(size_t record_count);

 private:
  bool is_repeat(int64_t now_us) const { return now_us < last_attempt_us_ + attempt_interval_us_; }

  // The number of records that an eviction at `now_us` is to free.
  size_t choose_record_count(int64_t now_us) const;

  Timing timing_;
  int64_t attempt_interval_us_;
  size_t usual_record_count_;
  size_t full_epoch_count_;  // In a row, before the open one.
  bool was_full_ = false;    // In the open epoch.
  int64_t last_attempt_us_ = 0;
  size_t last_record_count_ = 0;
  uint32_t exhausted_version_ =
      0;  // The newest one at the last empty result of choose_lost_ranges.
};

}  // namespace flowstitch::router
