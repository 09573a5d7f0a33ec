// Solves the linear program over patterns approximately, by a first-order method: the slice search
// with prices for the budgets and a soft minimum over the paths. It begins with a few wide slices,
// and halves them while it sharpens both approximations.
#pragma once

#include <vector>

#include "controller/planner/planning_problem.h"
#include "controller/planner/route_cache.h"
#include "controller/planner/solve_clock.h"

namespace flowstitch::controller {

struct SlicePlan {
  RangesByContext ranges;             // Within the budgets. The spare contexts have none.
  std::vector<double> budget_values;  // By router.
};

// With `is_start_refined`, it keeps the slices of `start` instead of beginning with wide ones.
SlicePlan solve_slices(const PlanningProblem& problem, const SolveClock& clock, RouteCache& routes,
                       const RangesByContext& start, bool is_start_refined);

}  // namespace flowstitch::controller
