// Ranges rounded to 64 equal slices of the hash space, with one bit for each.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

inline constexpr int kSliceCount = 64;

using SliceMasks = std::vector<uint64_t>;  // Indexed by ContextId.

// A context gets the slices whose middle hash it owns, so rounding adds no gap and no overlap.
SliceMasks round_to_slices(std::span<const HashRanges> ranges);

// The contexts beyond `masks` get no range.
RangesByContext convert_to_ranges(const ContextGraph& graph, const SliceMasks& masks);

}  // namespace flowstitch::controller
