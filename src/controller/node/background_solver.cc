#include "controller/node/background_solver.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>
#include <utility>

#include "common/base/log.h"
#include "common/base/time.h"

namespace flowstitch::controller {

BackgroundSolver::BackgroundSolver(const PlannerOptions& options, TaskExecutor& executor,
                                   DeadlineFactory start_deadline)
    : options_(options),
      planner_(options),
      executor_(executor),
      start_deadline_(std::move(start_deadline)) {}

DeadlineCheck BackgroundSolver::start_deadline(int64_t duration_us) const {
  return [this, is_expired = start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck()] {
    has_urgent_task_.wait(true);
    return is_cancelled_ || (is_expired && is_expired());
  };
}

void BackgroundSolver::run_urgent_task(const std::function<void()>& task) {
  has_urgent_task_ = true;
  const absl::Cleanup resume_solver = [this] {
    has_urgent_task_ = false;
    has_urgent_task_.notify_all();
  };
  task();
}

SolveTimer BackgroundSolver::make_timer(int64_t duration_us) const {
  return [this, duration_us](double share) {
    return start_deadline(std::llround(share * static_cast<double>(duration_us)));
  };
}

void BackgroundSolver::start_solve(SolveRequest request) {
  if (std::exchange(is_solving_, true)) return;
  const auto input = std::make_shared<const SolveRequest>(std::move(request));
  const auto plan = std::make_shared<Plan>();
  executor_.submit_task(
      [this, input, plan] {
        *plan = planner_.solve(input->network, make_timer(input->duration_us), input->start);
      },
      [this, input, plan](int64_t /*now_us*/) {
        is_solving_ = false;
        log_info(
            "solved for the measured loads within {:.1f} s: coverage {:.4f} minimum and {:.5f} "
            "total",
            convert_to_seconds(input->duration_us), plan->evaluation.min_coverage,
            plan->evaluation.total_coverage);
        result_ = {plan, &plan->assignment};
        if (input->compares_alternatives && take_due_comparison(*plan))
          start_alternatives(input, plan);
      });
}

void BackgroundSolver::start_budget_advice(PlanInput network, int64_t duration_us) {
  const auto budgets = std::make_shared<std::vector<double>>();
  executor_.submit_task(
      [this, budgets, network = std::move(network), duration_us] {
        *budgets =
            Planner(options_).compute_full_coverage_budgets(network, start_deadline(duration_us));
      },
      [this, budgets](int64_t /*now_us*/) { needed_budgets_ = std::move(*budgets); });
}

// The alternatives only inform the operator, and take a third of the solver's time.
bool BackgroundSolver::take_due_comparison(const Plan& plan) {
  constexpr int kMaxSkippedComparisonCount = 15;
  constexpr double kMaxCoverageChange = 0.02;
  const bool is_due =
      !alternatives_ || ++skipped_comparison_count_ > kMaxSkippedComparisonCount ||
      std::abs(plan.evaluation.total_coverage - alternatives_->total_coverage) > kMaxCoverageChange;
  if (is_due) skipped_comparison_count_ = 0;
  return is_due;
}

void BackgroundSolver::start_alternatives(std::shared_ptr<const SolveRequest> request,
                                          std::shared_ptr<const Plan> plan) {
  const auto result = std::make_shared<Alternatives>();
  executor_.submit_task(
      [this, result, request = std::move(request), plan = std::move(plan)] {
        *result =
            solve_alternatives(planner_, request->network, *plan, make_timer(request->duration_us));
      },
      [this, result](int64_t /*now_us*/) { alternatives_ = *result; });
}

}  // namespace flowstitch::controller
