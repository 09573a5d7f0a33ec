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

double compute_peak_utilization(const PlanInput& input, std::span<const double> router_loads);

// With `is_disjoint`, the caller knows that `ranges` has no overlap.
PlanEvaluation evaluate_ranges(const PlanningProblem& problem, const RangesByContext& ranges,
                               bool is_disjoint = false);

}  // namespace flowstitch::controller
