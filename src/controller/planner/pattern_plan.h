// Column generation over patterns, for the problems that no level plan covers fully.
#pragma once

#include <optional>
#include <vector>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/slice_masks.h"
#include "controller/planner/solve_clock.h"

namespace flowstitch::controller {

struct PatternPlan {
  RangesByContext ranges;
  std::vector<double> budget_prices;  // By router; positive where the budget limits coverage.
};

// Starts with the slices of `start` and of the problem's current ranges.
// Returns nullopt if it finds no solution at all.
std::optional<PatternPlan> solve_patterns(const PlanningProblem& problem, const SolveClock& clock,
                                          const ConflictGraph& conflicts, const SliceMasks& start);

}  // namespace flowstitch::controller
