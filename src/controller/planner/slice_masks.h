// Ranges rounded to 64 equal slices of the hash space, with one bit for each.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

inline constexpr int kSliceCount = 64;

using SliceMasks = std::vector<uint64_t>;  // Indexed by ContextId.

// A context gets the slices whose middle hash it owns, so rounding adds no gap and no overlap.
// With `part_count` above 1, a bit stands for the `part`-th of that many parts of its slice.
SliceMasks round_to_slices(std::span<const HashRanges> ranges, int part = 0, int part_count = 1);

}  // namespace flowstitch::controller
