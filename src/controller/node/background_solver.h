// Runs the planner of `flowstitch plan` on measured loads, on a thread of its own, so that it never
// delays the answer to an event.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "common/base/task_executor.h"
#include "controller/planner/alternatives.h"

namespace flowstitch::controller {

// Returns a check that expires `duration_us` after this call.
using DeadlineFactory = std::function<DeadlineCheck(int64_t duration_us)>;

struct SolveRequest {
  PlanInput network;
  RangeAssignment start;
  int64_t duration_us = 0;
  bool compares_alternatives = false;  // Two further solves of the same duration may follow.
};

// Methods are for the event loop unless they say otherwise. The executor must stop before this
// object is destroyed.
class BackgroundSolver {
 public:
  BackgroundSolver(const PlannerOptions& options, TaskExecutor& executor,
                   DeadlineFactory start_deadline);

  // Does nothing while an earlier solve runs.
  void start_solve(SolveRequest request);
  // Computes the budgets for full coverage, after any running solve.
  void start_budget_advice(PlanInput network, int64_t duration_us);
  // Makes the running solve and all later ones return at once.
  void cancel_solves() { is_cancelled_ = true; }
  // Runs `task` on the calling thread, which may be any one, while the solver's threads wait. Their
  // low priority does not suffice: the kernel wakes no thread on a core that one of them occupies.
  void run_urgent_task(const std::function<void()>& task);
  // Null before the first result.
  const std::shared_ptr<const RangeAssignment>& get_result() const { return result_; }
  // Of a recent request that asked for them.
  const std::optional<Alternatives>& get_alternatives() const { return alternatives_; }
  // Of the last advice, indexed by RouterId; may be empty.
  const std::vector<double>& get_needed_budgets() const { return needed_budgets_; }

 private:
  DeadlineCheck start_deadline(int64_t duration_us) const;
  SolveTimer make_timer(int64_t duration_us) const;
  bool take_due_comparison(const Plan& plan);
  void start_alternatives(std::shared_ptr<const SolveRequest> request,
                          std::shared_ptr<const Plan> plan);

  PlannerOptions options_;
  Planner planner_;  // For the tasks of executor_ only.
  TaskExecutor& executor_;
  DeadlineFactory start_deadline_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> has_urgent_task_ = false;
  bool is_solving_ = false;
  std::shared_ptr<const RangeAssignment> result_;
  std::optional<Alternatives> alternatives_;
  int skipped_comparison_count_ = 0;
  std::vector<double> needed_budgets_;
};

}  // namespace flowstitch::controller
