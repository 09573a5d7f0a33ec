#include "controller/planner/alternatives.h"

#include <algorithm>

namespace flowstitch::controller {

Alternatives solve_alternatives(const PlanInput& input, const PlannerOptions& options,
                                const Plan& plan, const SolveTimer& start_timer) {
  const auto solve_with = [&](double min_coverage_cap, bool allow_overlap) {
    if (min_coverage_cap == options.min_coverage_cap && allow_overlap == options.allow_overlap) {
      return plan.evaluation;
    }
    return Planner({min_coverage_cap, allow_overlap, options.thread_count})
        .solve(input, start_timer(0.5), start_timer(1), plan.assignment)
        .evaluation;
  };
  const PlanEvaluation with_cap_0 = solve_with(0, options.allow_overlap);
  PlanEvaluation with_overlap = solve_with(options.min_coverage_cap, true);
  // `plan` itself is valid under both options.
  if (compute_plan_score(with_overlap, options) < compute_plan_score(plan.evaluation, options)) {
    with_overlap = plan.evaluation;
  }
  return {plan.evaluation.total_coverage,
          std::max(with_cap_0.total_coverage, plan.evaluation.total_coverage),
          with_overlap.min_coverage, with_overlap.total_coverage};
}

}  // namespace flowstitch::controller
