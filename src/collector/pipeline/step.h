// A step keeps one kind of derived data current. See docs/internals/architecture.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>

#include "common/base/time.h"

namespace flowstitch::collector {

// Each worker runs one task at a time, so a step delays only the steps of its own worker.
enum class Worker {
  kReport,
  kMerge,
  kByteCount,  // This worker and the next wait for other shards.
  kRetention,
  kSummary,  // This worker and the later ones have a lower priority than queries.
  kTotals,
  kEpochIndex,
  kHourIndex,
  kLongTerm,
};

inline constexpr std::array kWorkers = {Worker::kReport,     Worker::kMerge,     Worker::kByteCount,
                                        Worker::kRetention,  Worker::kSummary,   Worker::kTotals,
                                        Worker::kEpochIndex, Worker::kHourIndex, Worker::kLongTerm};

// One run of a step, for the epochs [first, last]. They may have no objects.
struct StepTask {
  Epoch first = 0;
  Epoch last = 0;
  int64_t unchanged_us = 0;  // Since the last arrival in these epochs or in the preceding one.
  int64_t age_us = 0;        // Since the end of `last`, by the wall clock.
  std::stop_token stop;
};

enum class StepResult { kDone, kRetry };

struct Step {
  std::string name;  // Unique; a label of the metrics.
  Worker worker = Worker::kTotals;
  Epoch epoch_count = 1;    // Of a task. Its first epoch is a multiple of this.
  int64_t delay_us = 0;     // From the end of a task's last epoch until it is due.
  int64_t debounce_us = 0;  // The least StepTask::unchanged_us.
  // If set, the task is due debounce_us after the first arrival instead of the last.
  bool runs_during_arrivals = false;
  size_t startup_count = SIZE_MAX;  // So many of the newest stored epochs get tasks after a start.
  bool needs_request = false;       // If set, only Pipeline::request_task adds a task.
  // If positive, the step runs at this interval, without epochs, and ignores arrivals. This is for
  // inputs outside the local store: the clock and the other shards.
  int64_t interval_us = 0;
  // Must be cheap if its output is current. After kRetry or an exception, the task runs again with
  // exponential backoff, or after the next arrival.
  std::function<StepResult(const StepTask&)> run_task;
};

}  // namespace flowstitch::collector
