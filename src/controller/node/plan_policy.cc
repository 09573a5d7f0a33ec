#include "controller/node/plan_policy.h"

#include <algorithm>
#include <cmath>

#include "controller/planner/objective.h"

namespace flowstitch::controller {
namespace {

constexpr double kGaplessCoverage = 1 - 1e-12;  // A gap of one hash, 2^-32, is below it.
constexpr double kNegligibleLoss = 1e-5;
// A rollout takes a tenth of an epoch or more, so a table is at risk well before it is full.
constexpr double kRiskUtilization = 0.85;
constexpr double kNextEpochRiskWeight = 0.1;  // A surge may be over by then.
constexpr double kMinRiskChange = 0.002;      // One table at 90%.
constexpr double kMinRelativeChange = 0.2;
constexpr double kMinLossReduction = 0.002;
constexpr double kMinScoreGain = 0.1;
constexpr double kImbalanceExponent = 8;
constexpr double kMinImbalance = 0.05;  // One table at 69%.
constexpr double kMaxImbalanceRatio = 0.5;

double compute_risk(double utilization) {
  return std::pow(std::max(utilization - kRiskUtilization, 0.0), 2);
}

bool is_clearly_less(double value, double reference, double min_difference) {
  return value < reference - std::max(min_difference, kMinRelativeChange * reference);
}

}  // namespace

PlanQuality::PlanQuality(const PlanInput& input, const PlanEvaluation& evaluation)
    : is_load_transient(input.is_load_transient),
      has_gaps(evaluation.min_coverage < kGaplessCoverage),
      min_coverage(evaluation.min_coverage / std::max(evaluation.peak_utilization, 1.0)),
      open_loss(input.remaining_epoch_share * (1 - evaluation.total_coverage)),
      steady_loss(1 - evaluation.total_coverage) {
  double flow_count = 1;
  for (const ContextLoad& load : input.loads) {
    if (load.context.previous == kNoRouter) flow_count += load.flow_count;
  }
  for (size_t router = 0; router < input.routers.size(); ++router) {
    const auto& [budget, used_count, mode] = input.routers[router];
    if (mode != RouterMode::kActive) continue;
    const double steady_count = evaluation.router_loads[router];
    const double open_count = used_count + input.remaining_epoch_share * steady_count;
    open_loss += std::max(open_count - budget, 0.0) / flow_count;
    steady_loss += std::max(steady_count - budget, 0.0) / flow_count;
    overflow_risk += compute_risk(open_count / budget) +
                     kNextEpochRiskWeight * compute_risk(steady_count / budget);
    imbalance += std::pow(steady_count / budget, kImbalanceExponent);
    if (open_count / budget <= peak_utilization) continue;
    peak_utilization = open_count / budget;
    fullest_router = static_cast<RouterId>(router);
  }
}

bool has_deteriorated(const PlanQuality& current, const PlanQuality& last_solved) {
  return is_clearly_less(last_solved.overflow_risk, current.overflow_risk, kMinRiskChange);
}

bool relieves_overload(const PlanQuality& candidate, const PlanQuality& current) {
  if (candidate.open_loss > current.open_loss + kNegligibleLoss) return false;
  // Where budgets do not suffice for full coverage, the limiting tables are meant to be full.
  if (current.has_gaps && current.steady_loss > kMinLossReduction) {
    return candidate.open_loss < current.open_loss - kMinLossReduction;
  }
  return is_clearly_less(candidate.overflow_risk, current.overflow_risk, kMinRiskChange);
}

bool improves_steady_state(const PlanQuality& candidate, const PlanQuality& current,
                           const PlannerOptions& options) {
  const double loss_reduction = current.steady_loss - candidate.steady_loss;
  const double rollout_loss = std::max(candidate.open_loss - current.open_loss, 0.0);
  // A certain loss now is not worth a gain at rates that may not last.
  if (candidate.is_load_transient && rollout_loss > kNegligibleLoss) return false;
  const double min_coverage_gain = std::min(candidate.min_coverage, options.min_coverage_cap) -
                                   std::min(current.min_coverage, options.min_coverage_cap);
  const double score_gain = kMinCoverageWeight * min_coverage_gain + loss_reduction - rollout_loss;
  if (score_gain > kMinScoreGain) return true;
  if (score_gain < -kNegligibleLoss) return false;
  return loss_reduction - rollout_loss > kMinLossReduction ||
         (current.has_gaps && !candidate.has_gaps) ||
         (current.imbalance > kMinImbalance &&
          candidate.imbalance < kMaxImbalanceRatio * current.imbalance);
}

}  // namespace flowstitch::controller
