// The convex cost of a router's load, which the level solver minimizes. Its unit is one record.
// A steep power of the utilization leaves headroom for surges; a quadratic term opposes overflow.
#pragma once

#include <algorithm>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

struct RouterLoad {
  double record_count = 0;  // In a whole epoch.
  double gained_count = 0;  // The part of record_count in hashes that the router did not own.
};

class RouterCost {
 public:
  // `concentration` is the largest share of the router's traffic that one link carries.
  RouterCost(const PlanInput& input, RouterId router, double concentration);

  bool can_record() const { return can_record_; }

  double compute_cost(const RouterLoad& load) const {
    if (!can_record_) return kUnrecordedCost * load.record_count;
    const double utilization = load.record_count * inverse_budget_;
    const double open_utilization =
        used_share_ + remaining_share_ * utilization + gain_factor_ * load.gained_count;
    return budget_ *
           (compute_epoch_cost(open_utilization, open_surge_share_ * utilization) +
            next_epoch_weight_ * compute_epoch_cost(utilization, surge_share_ * utilization));
  }

 private:
  static constexpr double kUnrecordedCost = 1000;
  static constexpr double kHeadroomWeight = 0.0125;
  static constexpr double kLinearFromUtilization = 1.5;
  static constexpr double kOverflowWeight = 100;
  static constexpr double kOverflowFromUtilization = 0.97;

  static double compute_epoch_cost(double utilization, double surge_utilization) {
    const double stressed = utilization + surge_utilization;
    const double base = std::min(stressed, kLinearFromUtilization);
    const double cube = base * base * base;
    const double overflow = std::max(0.0, utilization - kOverflowFromUtilization);
    // stressed^8, continued by its tangent.
    return kHeadroomWeight * cube * cube * base * (base + 8 * (stressed - base)) +
           kOverflowWeight * overflow * overflow;
  }

  bool can_record_;
  double budget_;
  double inverse_budget_;
  double used_share_;
  double remaining_share_;
  double gain_factor_;
  double surge_share_;
  double open_surge_share_;
  double next_epoch_weight_;
};

// Indexed by RouterId.
std::vector<RouterCost> build_router_costs(const PlanningProblem& problem);

}  // namespace flowstitch::controller
