// Finds owners for the large flows in the gaps of a plan. See docs/internals/planner.md.
#pragma once

#include <span>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// Returns ranges of active routers that overlap neither each other nor `assignment` on any path.
// `modes` is indexed by RouterId.
RangeAssignment assign_large_flow_ranges(const ContextGraph& graph,
                                         const RangeAssignment& assignment,
                                         std::span<const RouterMode> modes);

}  // namespace flowstitch::controller
