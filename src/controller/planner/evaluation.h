// The expected coverage and load of a set of ranges.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// The share of the hash space that each routed context owns.
std::vector<double> compute_widths(const ContextGraph& graph, const RangesByContext& ranges);

// Records per epoch, indexed by RouterId.
std::vector<double> compute_router_loads(const PlanningProblem& problem,
                                         std::span<const double> widths);

PlanEvaluation evaluate_ranges(const PlanningProblem& problem, const RangesByContext& ranges);

// The share of all flows in hashes that a context owns in `ranges` and not in the current ranges.
double compute_moved_share(const PlanningProblem& problem, const RangesByContext& ranges);

}  // namespace flowstitch::controller
