// Minimizes the sum of router costs over one level per component of a LinkOrder. It moves single
// levels, and sets of tied levels that a minimum cut selects, by steps of decreasing size. Every
// intermediate state satisfies the order, so it can stop at any time.
#pragma once

#include <cstdint>
#include <vector>

#include "controller/planner/adjacency.h"
#include "controller/planner/router_cost.h"

namespace flowstitch::controller {

using Level = int32_t;
inline constexpr Level kMaxLevel = 4096;  // Stands for the end of the hash space.

struct LevelVariable {
  Level level = 0;
  bool is_fixed = false;
  double move_cost = 0;  // Per level of distance from the start.
};

// How each level by which a variable differs from its start changes the RouterLoad of `router`.
struct LevelTerm {
  RouterId router = 0;
  double records_per_rise = 0;
  double gain_per_rise = 0;
  double gain_per_fall = 0;
};

// Requires level[upstream] <= level[downstream]. If LevelModel::allows_inversion, each level by
// which it is violated costs `router` `duplicate_count` records instead.
struct LevelConstraint {
  uint32_t upstream = 0;
  uint32_t downstream = 0;
  RouterId router = 0;
  double duplicate_count = 0;
};

struct LevelModel {
  std::vector<LevelVariable> variables;  // The start, which satisfies the constraints.
  AdjacencyLists<LevelTerm> terms;       // By variable, with one term per router.
  std::vector<LevelConstraint> constraints;
  bool allows_inversion = false;
  std::vector<RouterCost> router_costs;
  std::vector<RouterLoad> router_loads;  // At the start.
};

struct LevelSolution {
  std::vector<Level> levels;  // By variable.
  std::vector<RouterLoad> router_loads;
};

LevelSolution minimize_level_cost(const LevelModel& model, const DeadlineCheck& is_expired);

}  // namespace flowstitch::controller
