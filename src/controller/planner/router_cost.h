// The convex cost of a router's load, which the solvers minimize. Its unit is one flow.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "controller/planner/forecast.h"
#include "controller/planner/objective.h"
#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

// With a forecast, the cost is the expected number of shed flows. Without one, the budget is a hard
// limit for EpochCounts::next: a quadratic term opposes overflow, and a steep power of the
// utilization leaves headroom for surges.
class RouterCost {
 public:
  // `concentration` is the largest share of the router's traffic that one link carries.
  RouterCost(const RouterCapacity& capacity, double concentration);
  RouterCost(const RouterCapacity& capacity, EpochCounts committed_counts, double forecast_error);

  bool can_record() const { return can_record_; }

  // In both methods, `planned_counts` excludes the committed counts.
  double compute_cost(EpochCounts planned_counts) const {
    if (!can_record_) return kUnrecordedCost * planned_counts.next;
    if (!committed_counts_) return compute_headroom_cost(planned_counts.next / budget_);
    return weigh_epochs(compute_shed_counts(planned_counts));
  }

  // Requires a forecast.
  EpochCounts compute_shed_counts(EpochCounts planned_counts) const {
    const EpochCounts committed_counts = committed_counts_.value_or(EpochCounts());
    return {compute_shed_count(committed_counts.open, planned_counts.open),
            compute_shed_count(committed_counts.next, planned_counts.next)};
  }

 private:
  static constexpr double kUnrecordedCost = 1000;
  static constexpr double kHeadroomWeight = 0.025;
  static constexpr double kLinearFromUtilization = 1.5;
  static constexpr double kOverflowWeight = 200;
  static constexpr double kOverflowFromUtilization = 0.97;

  // Scarf's bound: the greatest expected excess over all distributions with this mean and variance.
  // The variance is that of Poisson arrivals at a full table, plus the forecast's error.
  double compute_shed_count(double committed_count, double planned_count) const {
    const double excess = committed_count + planned_count - budget_;
    const double error = forecast_error_ * planned_count;
    return (excess + std::sqrt(excess * excess + budget_ + error * error)) / 2;
  }

  double compute_headroom_cost(double utilization) const {
    const double stressed = utilization * surge_factor_;
    const double base = std::min(stressed, kLinearFromUtilization);
    const double cube = base * base * base;
    const double overflow = std::max(0.0, utilization - kOverflowFromUtilization);
    // stressed^8, continued by its tangent.
    return budget_ * (kHeadroomWeight * cube * cube * base * (base + 8 * (stressed - base)) +
                      kOverflowWeight * overflow * overflow);
  }

  bool can_record_;
  double budget_;
  double surge_factor_;
  double forecast_error_ = 0;
  std::optional<EpochCounts> committed_counts_;
};

// The loads and costs from which a solver computes the cost of any ranges.
struct CostModel {
  std::vector<ContextForecast> contexts;  // Indexed by ContextId; may omit the spare contexts.
  std::vector<ContextHolding> holdings;   // The same with standby, else empty.
  std::vector<RouterCost> routers;
  double extra_record_cost = 0;
};

// For whole epochs at `network.loads`, with empty tables and moves that need no table space.
Forecast make_steady_forecast(const PlanInput& network);

// For a plan that must fit a whole epoch into the budgets.
CostModel make_steady_cost_model(const PlanningProblem& problem);
CostModel make_forecast_cost_model(const PlanningProblem& problem, const Forecast& forecast);

}  // namespace flowstitch::controller
