// Decides which parts of one flow's records count. The rules are in docs/merge.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "common/flow/record.h"

namespace flowstitch::collector {

struct RecordPart {
  Counters counters;
  Context context;
  uint64_t incarnation = 0;
  int64_t clock_error_us = 0;  // As its router reported it.
  bool is_counted = false;     // The result of select_parts.
};

// As EpochHistory::may_share_path.
using PathPredicate = std::function<bool(const Context& first, const Context& second)>;

// Not thread-safe.
class PartSelector {
 public:
  PartSelector(const Timing& timing, Epoch epoch, PathPredicate may_share_path);

  // Whether a clock with this error can put a packet two epochs away from another router's copy.
  // Such a router's parts never count.
  bool is_clock_unusable(int64_t clock_error_us) const;

  // The greatest difference between two routers' timestamps of one packet.
  int64_t get_guard_us(int64_t first_clock_error_us, int64_t second_clock_error_us) const;

  // Marks the set of `parts` with the most bytes that are proven to share no packet with each other
  // or with any of `previous_parts`, the flow's parts in the previous epoch.
  void select_parts(std::span<RecordPart> parts, std::span<const RecordPart> previous_parts);

 private:
  // The search is exponential, so it covers only this many of the largest parts. Each further part
  // counts if it is disjoint from all that count already.
  static constexpr size_t kMaxSearchedPartCount = 32;
  using PartSet = uint32_t;  // Bit `index` stands for candidates_[index].

  bool are_disjoint(const RecordPart& first, const RecordPart& second) const;
  bool is_overlap_within_history(const RecordPart& first, const RecordPart& second) const;
  uint64_t sum_bytes(PartSet parts) const;
  void search_sets(PartSet chosen, PartSet available);

  Timing timing_;
  Epoch epoch_;
  PathPredicate may_share_path_;
  std::vector<RecordPart*> candidates_;  // By descending bytes.
  std::array<PartSet, kMaxSearchedPartCount> conflicts_{};
  PartSet best_set_ = 0;
};

}  // namespace flowstitch::collector
