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

double count_entering_flows(const PlanInput& network) {
  double flow_count = 1;
  for (const ContextLoad& load : network.loads) {
    if (load.context.previous == kNoRouter) flow_count += load.flow_count;
  }
  return flow_count;
}

// The slots that have become free, and the records that tables have gained beyond their budgets.
double measure_load_change(const PlanEvaluation& before, const PlanEvaluation& after,
                           const PlanInput& network) {
  double record_count = 0;
  for (size_t router = 0; router < network.routers.size(); ++router) {
    const double budget = network.routers[router].record_budget;
    const double former_load = before.router_loads[router];
    const double load = after.router_loads[router];
    const double change =
        std::max(std::min(former_load, budget) - load, load - std::max(former_load, budget));
    record_count += std::max(change - kNoiseShare * budget, 0.0);
  }
  return record_count;
}

}  // namespace

void SolveTrigger::handle_search(const PlanAssessment& plan, size_t move_count, bool is_converged) {
  chosen_ = plan;
  move_count_ = move_count;
  is_converged_ = is_converged;
}

bool SolveTrigger::is_search_due(const PlanAssessment& current, const PlanInput& network,
                                 size_t move_count) const {
  if (current.is_lossless()) return false;
  // Moves in flight raise the cost of a version, so the last search may have left a gain.
  if (!chosen_ || !is_converged_ || (move_count_ > 0 && move_count == 0)) return true;
  const PlanEvaluation& before = chosen_->evaluation;
  const PlanEvaluation& after = current.evaluation;
  return exceeds_noise(measure_load_change(before, after, network) / count_entering_flows(network),
                       before.total_coverage) ||
         exceeds_noise(after.total_coverage - before.total_coverage, before.total_coverage) ||
         exceeds_noise(after.min_coverage - before.min_coverage, before.min_coverage) ||
         // Moves can overflow the open epoch's tables although a whole epoch would fit.
         (after.total_coverage >= kFullCoverage && current.cost > chosen_->cost + kVersionCost);
}

bool has_room_for_loss(const PlanEvaluation& evaluation, const PlanInput& network) {
  double free_count = 0;
  for (size_t router = 0; router < network.routers.size(); ++router) {
    const RouterCapacity& capacity = network.routers[router];
    if (capacity.mode != RouterMode::kActive) continue;
    free_count += std::max(capacity.record_budget - evaluation.router_loads[router], 0.0);
  }
  return free_count >= (1 - evaluation.total_coverage) * count_entering_flows(network);
}

}  // namespace flowstitch::controller
