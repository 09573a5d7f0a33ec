#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "collector/pipeline/step.h"

namespace flowstitch::collector {

struct PipelineTime {
  int64_t monotonic_us = 0;
  int64_t wall_us = 0;  // Decides only whether an epoch has ended.
};

// The pending tasks of one step. A state machine; times in microseconds are monotonic.
class StepSchedule {
 public:
  struct NextTask {
    Epoch first = 0;
    int64_t wait_us = 0;  // 0 if the task is due.
  };

  StepSchedule(const Timing& timing, Step step);

  const Step& get_step() const { return step_; }
  size_t get_pending_count() const { return tasks_.size(); }

  // Adds the task that contains `epoch`, or restarts its debounce interval.
  void mark_outdated(int64_t now_us, Epoch epoch);
  // Makes that task due at once. Returns the time of the first request since its inputs changed.
  int64_t request_task(int64_t now_us, Epoch epoch);
  // True from request_task until a run with the current inputs has ended.
  bool is_requested(Epoch epoch) const;

  // The newest task that is due, or else the one that is due soonest.
  std::optional<NextTask> find_next_task(const PipelineTime& now) const;
  StepTask start_task(const PipelineTime& now, Epoch first);
  void finish_task(int64_t now_us, Epoch first, StepResult result);

 private:
  struct PendingTask {
    int64_t change_us = 0;
    int64_t due_us = 0;
    int64_t backoff_us = 0;
    bool is_started = false;  // With the current inputs.
    bool is_requested = false;
    std::optional<int64_t> first_request_us;
  };

  Epoch align_epoch(Epoch epoch) const { return epoch - epoch % step_.epoch_count; }

  Timing timing_;
  Step step_;
  std::map<Epoch, PendingTask, std::greater<>> tasks_;  // By first epoch.
};

}  // namespace flowstitch::collector
