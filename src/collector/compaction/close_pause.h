#pragma once

#include <functional>

#include "common/base/background_pause.h"
#include "common/base/task_executor.h"
#include "common/base/time.h"

namespace flowstitch::collector {

// Pauses background work from the first object of an ended epoch until its report is complete, but
// only within the first quarter of the next epoch. Thread-safe.
class ClosePause {
 public:
  explicit ClosePause(const Timing& timing) : timing_(timing) {}

  BackgroundPause& get_pause() { return pause_; }

  void handle_arrival(int64_t now_us, Epoch epoch) {
    const int64_t remaining_us = timing_.get_end_us(epoch) + timing_.epoch_us / 4 - now_us;
    const std::scoped_lock lock(mutex_);
    if (epoch + 1 != timing_.get_epoch(now_us) || epoch <= last_epoch_ || remaining_us <= 0) return;
    last_epoch_ = epoch;
    pause_.set_duration(remaining_us);
  }

  // With kLastEpoch, no further pause begins.
  void handle_complete_report(Epoch epoch) {
    const std::scoped_lock lock(mutex_);
    if (epoch < last_epoch_) return;
    last_epoch_ = epoch;
    pause_.set_duration(0);
  }

 private:
  const Timing timing_;
  BackgroundPause pause_;
  std::mutex mutex_;
  Epoch last_epoch_ = 0;  // That has begun or ended a pause.
};

// Runs each task after the end of `pause`, and within its scope.
class PausableExecutor final : public TaskExecutor {
 public:
  PausableExecutor(TaskExecutor& executor, BackgroundPause& pause)
      : executor_(executor), pause_(pause) {}

  void submit_task(std::function<void()> task,
                   std::function<void(int64_t)> handle_completion) override {
    const auto run_task = [&pause = pause_, task = std::move(task)] {
      pause.wait_for_end();
      const PauseScope scope(&pause);
      task();
    };
    executor_.submit_task(run_task, std::move(handle_completion));
  }

 private:
  TaskExecutor& executor_;
  BackgroundPause& pause_;
};

}  // namespace flowstitch::collector
