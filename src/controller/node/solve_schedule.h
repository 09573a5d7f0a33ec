// Times the work that prepares the plan of the next epoch: two runs of the linear program, and then
// the decision whether to cut over to their result at the epoch boundary.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace flowstitch::controller {

class SolveSchedule {
 public:
  enum class Step : uint8_t { kNone, kLongSolve, kShortSolve, kDecision };

  struct DueStep {
    Step step = Step::kNone;
    int64_t duration_us = 0;  // The time limit of a solve.
  };

  explicit SolveSchedule(const Timing& timing) : timing_(timing) {}

  // Returns each step at most once per epoch, and skips the steps whose time has passed.
  DueStep take_due_step(int64_t now_us, int64_t delivery_us);
  // For a new leader, which has no solve's result to decide on.
  void skip_past_decision(int64_t now_us, int64_t delivery_us);

 private:
  Timing timing_;
  Epoch epoch_ = 0;
  Step last_step_ = Step::kNone;  // In epoch_.
};

// The time in the epoch of `now_us` at which the version for the next boundary must be planned.
int64_t compute_decision_us(const Timing& timing, int64_t now_us, int64_t delivery_us);

}  // namespace flowstitch::controller
