#include "controller/node/solve_schedule.h"

#include <algorithm>
#include <utility>

#include "common/protocol/control.h"

namespace flowstitch::controller {
namespace {

// The decision itself, its commit and its upload take up to this many report intervals.
constexpr int64_t kDecisionIntervalCount = 3;
// The solves start these parts of an epoch before the decision. The short one adapts the result of
// the long one to the latest routes and loads.
constexpr int64_t kLongSolveDivisor = 3;
constexpr int64_t kShortSolveDivisor = 12;

}  // namespace

int64_t compute_decision_us(const Timing& timing, int64_t now_us, int64_t delivery_us) {
  const int64_t lead_us = delivery_us + kDecisionIntervalCount * get_report_interval_us(timing);
  return timing.get_end_us(timing.get_epoch(now_us)) - std::min(lead_us, timing.epoch_us / 2);
}

void SolveSchedule::skip_past_decision(int64_t now_us, int64_t delivery_us) {
  if (now_us >= compute_decision_us(timing_, now_us, delivery_us))
    take_due_step(now_us, delivery_us);
}

SolveSchedule::DueStep SolveSchedule::take_due_step(int64_t now_us, int64_t delivery_us) {
  const Epoch epoch = timing_.get_epoch(now_us);
  if (std::exchange(epoch_, epoch) != epoch) last_step_ = Step::kNone;
  const int64_t remaining_us = compute_decision_us(timing_, now_us, delivery_us) - now_us;
  const int64_t short_lead_us = timing_.epoch_us / kShortSolveDivisor;
  // A solve lays out and evaluates its result after its time limit.
  const int64_t margin_us = short_lead_us / 5;
  DueStep due;
  if (remaining_us <= 0) {
    due = {Step::kDecision};
  } else if (remaining_us <= short_lead_us) {
    due = {Step::kShortSolve, remaining_us - margin_us};
  } else if (remaining_us <= timing_.epoch_us / kLongSolveDivisor) {
    due = {Step::kLongSolve, remaining_us - short_lead_us - margin_us};
  }
  if (due.step <= last_step_) return {};
  last_step_ = due.step;
  return due;
}

}  // namespace flowstitch::controller
