// Runs the planner of `flowstitch plan` on measured loads, on a thread of its own, so that it never
// delays the answer to an event.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "common/base/task_executor.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Returns a check that expires `duration_us` after this call.
using DeadlineFactory = std::function<DeadlineCheck(int64_t duration_us)>;

struct SolveRequest {
  PlanInput network;
  RangeAssignment start;
  int64_t duration_us = 0;
};

// All methods are for the event loop. The executor must stop before this object is destroyed.
class BackgroundSolver {
 public:
  BackgroundSolver(const PlannerOptions& options, TaskExecutor& executor,
                   DeadlineFactory start_deadline);

  // Does nothing while an earlier solve runs.
  void start_solve(SolveRequest request);
  // Makes the running solve and all later ones return at once.
  void cancel_solves() { is_cancelled_ = true; }
  // Null before the first result.
  const std::shared_ptr<const RangeAssignment>& get_result() const { return result_; }

 private:
  DeadlineCheck start_deadline(int64_t duration_us) const;

  Planner planner_;  // For the tasks of executor_ only.
  TaskExecutor& executor_;
  DeadlineFactory start_deadline_;
  std::atomic<bool> is_cancelled_ = false;
  bool is_solving_ = false;
  std::shared_ptr<const RangeAssignment> result_;
};

}  // namespace flowstitch::controller
