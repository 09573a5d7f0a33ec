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

// The past flows that a router lacks, per level by which a variable has moved in one direction.
struct UnheldRate {
  double count = 0;
  double distant_count = 0;  // In addition, beyond `held_distance`.
  double held_distance = 0;

  double count_flows(Level distance) const {
    return count * distance + distant_count * std::max(distance - held_distance, 0.0);
  }
};

// How each level by which a variable differs from its start changes the load of `router`.
struct LevelTerm {
  RouterId router = 0;
  EpochCounts counts_per_rise;
  EpochCounts counts_per_fall;
  UnheldRate unheld_rise;
  UnheldRate unheld_fall;

  double count_unheld_flows(Level offset) const {
    return offset > 0 ? unheld_rise.count_flows(offset) : unheld_fall.count_flows(-offset);
  }
};

// Requires level[upstream] <= level[downstream]. If LevelModel::allows_inversion, each level by
// which it is violated costs `router` `duplicate_counts` records instead.
struct LevelConstraint {
  uint32_t upstream = 0;
  uint32_t downstream = 0;
  RouterId router = 0;
  EpochCounts duplicate_counts;
};

struct LevelModel {
  std::vector<LevelVariable> variables;  // The start, which satisfies the constraints.
  AdjacencyLists<LevelTerm> terms;       // By variable, with one term per router.
  std::vector<LevelConstraint> constraints;
  bool allows_inversion = false;
  double duplicate_cost = 0;  // Per record.
  std::vector<RouterCost> router_costs;
  std::vector<EpochCounts> router_loads;  // At the start.
};

// Returns the level of each variable. A call after the deadline still tries each step size once.
std::vector<Level> minimize_level_cost(const LevelModel& model, const DeadlineCheck& is_expired);

}  // namespace flowstitch::controller
