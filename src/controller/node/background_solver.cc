#include "controller/node/background_solver.h"

#include <utility>

#include "common/base/log.h"
#include "common/base/time.h"

namespace flowstitch::controller {

BackgroundSolver::BackgroundSolver(const PlannerOptions& options, TaskExecutor& executor,
                                   DeadlineFactory start_deadline)
    : planner_(options), executor_(executor), start_deadline_(std::move(start_deadline)) {}

DeadlineCheck BackgroundSolver::start_deadline(int64_t duration_us) const {
  return [this, is_expired = start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck()] {
    return is_cancelled_ || (is_expired && is_expired());
  };
}

void BackgroundSolver::start_solve(SolveRequest request) {
  if (std::exchange(is_solving_, true)) return;
  const auto plan = std::make_shared<Plan>();
  const double limit_seconds = convert_to_seconds(request.duration_us);
  executor_.submit_task(
      [this, plan, request = std::move(request)] {
        const DeadlineCheck is_half_expired = start_deadline(request.duration_us / 2);
        *plan = planner_.solve(request.network, is_half_expired,
                               start_deadline(request.duration_us), request.start);
      },
      [this, plan, limit_seconds](int64_t /*now_us*/) {
        is_solving_ = false;
        log_info("solved for the measured loads within {:.1f} s: coverage {:.4f} minimum and {:.5f} total",
                 limit_seconds, plan->evaluation.min_coverage, plan->evaluation.total_coverage);
        result_ = std::make_shared<const RangeAssignment>(std::move(plan->assignment));
      });
}

}  // namespace flowstitch::controller
