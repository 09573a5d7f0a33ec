// Coverage where ranges overlap on some paths, so that widths cannot be added.
#pragma once

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

struct UnionCoverage {
  double minimum = 1;
  double total = 1;
};

// Counts a hash for a router pair only if all of the pair's paths cover it, which gives a lower
// bound. Pairs are weighted by PlanInput::demands, or by a gravity model if there are none.
UnionCoverage compute_union_coverage(const PlanningProblem& problem, const RangesByContext& ranges);

// The routers, ascending, with a hash in `former_ranges` that `ranges` leave without an owner on a
// path through that hash's context.
std::vector<RouterId> list_unreplaced_routers(const ContextGraph& graph, RangesByContext ranges,
                                              const RangesByContext& former_ranges);

}  // namespace flowstitch::controller
