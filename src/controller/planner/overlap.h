// Finds and removes hashes that two contexts of one path own.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "controller/planner/indexed_ranges.h"

namespace flowstitch::controller {

enum class Direction { kUpstream, kDownstream };

// For each routed context, the union of `masks` over the contexts in `direction` on its paths.
SliceMasks unite_path_masks(const ContextGraph& graph, std::span<const SliceMask> masks,
                            Direction direction);

bool has_overlap(const ContextGraph& graph, const RangesByContext& ranges);
bool has_overlap(const ContextGraph& graph, const IndexedRanges& ranges);

// Gives frozen routers their current ranges. The other contexts on their paths lose those hashes.
// If a route change has put two frozen owners on one path, the downstream one loses them.
void restore_frozen_ranges(const PlanningProblem& problem, RangesByContext& ranges);

}  // namespace flowstitch::controller
