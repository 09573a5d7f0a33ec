// Finds and removes hashes that two contexts of one path own.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// `ranges` must end at or before the start of `range`.
inline void append_range(const HashRange& range, HashRanges& ranges) {
  if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back(range);
  ranges.back().end = range.end;
}

// The ascending ends of all `ranges`, with 0 and kHashSpaceSize. The interval between two
// consecutive bounds is a slice: each context owns all of it or none of it.
std::vector<uint64_t> list_slice_bounds(std::span<const HashRanges> ranges);

// Up to 64 consecutive slices, each represented by one bit of a mask.
class SliceGroup {
 public:
  explicit SliceGroup(std::span<const uint64_t> bounds) : bounds_(bounds.begin(), bounds.end()) {}

  // Returns groups that together hold all slices of `ranges`, in ascending order.
  static std::vector<SliceGroup> list_groups(std::span<const HashRanges> ranges);

  std::vector<uint64_t> compute_masks(std::span<const HashRanges> ranges) const;
  // `ranges` must end at or before this group's first hash.
  void append_ranges(uint64_t mask, HashRanges& ranges) const;

 private:
  std::vector<uint64_t> bounds_;
};

enum class Direction { kUpstream, kDownstream };

// For each routed context, the union of `masks` over the contexts in `direction` on its paths.
std::vector<uint64_t> unite_path_masks(const ContextGraph& graph, std::span<const uint64_t> masks,
                                       Direction direction);

bool has_overlap(const ContextGraph& graph, const RangesByContext& ranges);

// Gives frozen routers their current ranges. The other contexts on their paths lose those hashes.
// If a route change has put two frozen owners on one path, the downstream one loses them.
void restore_frozen_ranges(const PlanningProblem& problem, RangesByContext& ranges);

}  // namespace flowstitch::controller
