// A level plan gives each directed link a position in the hash space. Ingress is at the start and
// egress at the end, and a context owns [level of its tail, level of its head). Every walk through
// the network, planned or not, therefore covers each hash at least once, and exactly once if its
// levels never descend.
#pragma once

#include <optional>
#include <vector>

#include "controller/planner/level_descent.h"
#include "controller/planner/link_order.h"
#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

inline constexpr uint64_t kHashesPerLevel = kHashSpaceSize / kMaxLevel;

using VertexLevels = std::vector<Level>;  // Indexed by VertexId.

// Returns the levels behind the current ranges, or nullopt if they are not those of a level plan.
std::optional<VertexLevels> infer_levels(const PlanningProblem& problem);

// Optimizes levels that do not descend along the contexts in `scope`, near `current` if given.
VertexLevels solve_levels(const PlanningProblem& problem, const CostModel& costs, OrderScope scope,
                          const std::optional<VertexLevels>& current,
                          const DeadlineCheck& is_expired);

// Records per epoch, indexed by RouterId. Includes those that an excluded router would hold.
std::vector<double> compute_level_loads(const PlanningProblem& problem, const VertexLevels& levels);

RangesByContext compute_level_ranges(const PlanningProblem& problem, const VertexLevels& levels);

}  // namespace flowstitch::controller
