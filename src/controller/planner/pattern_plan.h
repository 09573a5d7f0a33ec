// Column generation over patterns, for the problems that no level plan covers fully.
#pragma once

#include <optional>
#include <vector>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/level_plan.h"

namespace flowstitch::controller {

struct PatternPlan {
  RangesByContext ranges;
  std::vector<double> budget_prices;  // By router; positive where the budget limits coverage.
};

// Both functions return nullopt if they find no solution at all.

// Plans from scratch, starting with the cuts of `levels`.
std::optional<PatternPlan> solve_patterns(const PlanningProblem& problem,
                                          const ConflictGraph& conflicts,
                                          const VertexLevels& levels);

// Repairs and improves each slice of the current ranges where it is.
std::optional<PatternPlan> resolve_patterns(const PlanningProblem& problem,
                                            const ConflictGraph& conflicts);

}  // namespace flowstitch::controller
