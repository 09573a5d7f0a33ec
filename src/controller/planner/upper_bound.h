// Coverage that no plan exceeds, with or without overlap. Both bounds come from the budgets alone,
// so they are tight where table space is the limit, and loose where disjointness is.
#pragma once

#include "controller/planner/planning_problem.h"
#include "controller/planner/solve_clock.h"

namespace flowstitch::controller {

// Valid at any deadline. The bound of the total needs PlanInput::demands, and is 1 without them.
CoverageBound bound_coverage(const PlanningProblem& problem, const SolveClock& clock);

}  // namespace flowstitch::controller
