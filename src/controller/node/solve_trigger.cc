#include "controller/node/solve_trigger.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::controller {
namespace {

// An optimal plan fills its tables, so noise alone forecasts overflows, and a search for each would
// trade the worst path for the total. A change counts beyond this share of the loss or of a budget.
constexpr double kNoiseShare = 0.1;

bool exceeds_noise(double change, double coverage) {
  return std::abs(change) > kNoiseShare * (1 - coverage) + kVersionCost;
}

}  // namespace

void SolveTrigger::handle_search(const PlanAssessment& plan, bool is_converged) {
  chosen_ = plan;
  is_converged_ = is_converged;
}

SolveTrigger::Change SolveTrigger::detect_change(const PlanAssessment& current,
                                                 std::span<const RouterCapacity> routers,
                                                 double flow_count) const {
  if (current.is_lossless()) return Change::kNone;
  if (!chosen_) return Change::kLoss;
  const PlanEvaluation& before = chosen_->evaluation;
  const PlanEvaluation& after = current.evaluation;
  double freed_count = 0;
  double added_count = 0;
  for (size_t router = 0; router < routers.size(); ++router) {
    const double budget = routers[router].record_budget;
    const double former_load = before.router_loads[router];
    const double load = after.router_loads[router];
    freed_count += std::max(std::min(former_load, budget) - load - kNoiseShare * budget, 0.0);
    added_count += std::max(load - std::max(former_load, budget) - kNoiseShare * budget, 0.0);
  }
  if (exceeds_noise(freed_count / flow_count, after.total_coverage)) return Change::kFreeSpace;
  const bool has_changed =
      exceeds_noise(added_count / flow_count, before.total_coverage) ||
      exceeds_noise(after.total_coverage - before.total_coverage, before.total_coverage) ||
      exceeds_noise(after.min_coverage - before.min_coverage, before.min_coverage) ||
      // Moves can overflow the open epoch's tables although a whole epoch would fit.
      (after.total_coverage >= kFullCoverage && current.cost > chosen_->cost + kVersionCost);
  return has_changed || !is_converged_ ? Change::kLoss : Change::kNone;
}

}  // namespace flowstitch::controller
