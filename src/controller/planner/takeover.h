// Decides which ranges of fenced routers can stay with other routers. See docs/formats/fence.md.
#pragma once

#include <set>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// The hashes of `moved` that `assignment` leaves without an owner on a path through their context.
// Omits the contexts that are exempt from fences.
RangeAssignment find_unreplaced_ranges(const ContextGraph& graph, const RangeAssignment& assignment,
                                       const RangeAssignment& moved);

// Moves hashes of `routers` across single links to active routers, as far as their tables have room
// beyond `router_loads`. A hash moves only if every routed context on one side of the link owns it,
// and all those on the other side then do, so no path gains a gap or an overlap. A level plan stays
// one.
RangeAssignment move_ranges_to_neighbors(const PlanningProblem& problem,
                                         const std::set<RouterId>& routers,
                                         std::vector<double> router_loads);

// Transfers ranges from `moved` back to `assignment` until none of the rest is unreplaced. The
// other contexts on their paths lose those hashes, and their routers become frozen in `network`.
// Such a router also regains the contexts that no path uses, and one of `indivisible_routers` all
// of them. Returns false if nothing changes.
bool return_unreplaced_ranges(const ContextGraph& graph, const PlannerOptions& options,
                              const std::set<RouterId>& indivisible_routers, PlanInput& network,
                              RangeAssignment& assignment, RangeAssignment& moved);

}  // namespace flowstitch::controller
