#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string_view>
#include <thread>
#include <vector>

#include "collector/pipeline/step_schedule.h"
#include "common/base/metrics.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Runs the steps that compute a replica's derived data. Thread-safe. It has no thread or clock of
// its own, so the simulation can drive it through run_due_task.
class Pipeline {
 public:
  using Clock = std::function<int64_t()>;  // Returns microseconds. Thread-safe.

  explicit Pipeline(
      const Timing& timing,
      Clock read_monotonic_us = [] { return read_clock_us(CLOCK_MONOTONIC); });

  // Sets the steps, and adds their tasks for the epochs in `store`. Call it once, before any worker
  // runs.
  void set_steps(std::vector<Step> steps, ObjectStore& store, Clock read_wall_us);

  // Call it when `epoch` has gained an object. It also outdates the next
  // epoch, whose merged flows depend on this one. Waits for no task.
  void mark_outdated(Epoch epoch);

  // Makes the task of `step_name` for `epoch` due at once, and waits for its run for `timeout_us`.
  // The wait also ends `shared_timeout_us` after the first request for the same inputs, so that a
  // slow task delays only the first callers.
  void request_task(std::string_view step_name, Epoch epoch, int64_t timeout_us,
                    int64_t shared_timeout_us);

  // Runs the newest due task of `worker` and returns 0, or returns the microseconds until the next
  // call is needed. Calls for one worker must not overlap.
  int64_t run_due_task(Worker worker, const std::stop_token& stop = {});
  // Runs the tasks of `worker` as they become due, until `stop` is requested.
  void run_worker(const std::stop_token& stop, Worker worker);

  void collect_metrics(Metrics& metrics) const;

 private:
  struct StepState {
    StepSchedule schedule;
    int64_t run_time_us = 0;
    uint64_t failure_count = 0;
    int64_t next_warning_us = 0;
  };

  struct Selection {
    StepState* state = nullptr;  // Null if no task is due.
    StepSchedule::NextTask task;
  };

  // The caller holds mutex_.
  Selection select_task(Worker worker, const PipelineTime& now);
  StepResult try_run_task(StepState& state, const StepTask& task);

  const Timing timing_;
  const Clock read_monotonic_us_;
  Clock read_wall_us_;

  mutable std::mutex mutex_;
  std::condition_variable_any change_condition_;
  std::condition_variable completion_condition_;
  uint64_t change_count_ = 0;
  std::vector<StepState> steps_;
};

// One thread for each worker of a pipeline, from construction to destruction.
class PipelineThreads {
 public:
  explicit PipelineThreads(Pipeline& pipeline);
  ~PipelineThreads();

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace flowstitch::collector
