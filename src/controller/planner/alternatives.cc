#include "controller/planner/alternatives.h"

#include <algorithm>

namespace flowstitch::controller {

Alternatives solve_alternatives(const Planner& planner, const PlanInput& input, const Plan& plan,
                                const SolveTimer& start_timer) {
  const PlannerOptions& options = planner.get_options();
  const auto solve_with = [&](double min_coverage_cap, bool allow_overlap) {
    if (min_coverage_cap == options.min_coverage_cap && allow_overlap == options.allow_overlap) {
      return plan.evaluation;
    }
    if (const DeadlineCheck is_expired = start_timer(1); is_expired && is_expired()) {
      return plan.evaluation;
    }
    return planner.make_variant(min_coverage_cap, allow_overlap)
        .solve(input, start_timer, plan.assignment)
        .evaluation;
  };
  PlanEvaluation with_overlap = solve_with(options.min_coverage_cap, true);
  const PlanEvaluation with_cap_0 = solve_with(0, options.allow_overlap);
  // `plan` itself is valid under both options.
  if (compute_plan_score(with_overlap, options) < compute_plan_score(plan.evaluation, options)) {
    with_overlap = plan.evaluation;
  }
  return {plan.evaluation.total_coverage,
          std::max(with_cap_0.total_coverage, plan.evaluation.total_coverage),
          with_overlap.min_coverage, with_overlap.total_coverage};
}

}  // namespace flowstitch::controller
