#include "collector/pipeline/step_schedule.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr int64_t kMinBackoffUs = 50 * kMillisecondUs;
constexpr int64_t kMaxBackoffEpochCount = 4;

}  // namespace

StepSchedule::StepSchedule(const Timing& timing, Step step)
    : timing_(timing), step_(std::move(step)) {
  if (step_.interval_us > 0) tasks_.try_emplace(0);
}

void StepSchedule::mark_outdated(int64_t now_us, Epoch epoch) {
  if (step_.interval_us > 0 || (step_.needs_request && !tasks_.contains(align_epoch(epoch))))
    return;
  const auto [entry, is_new] = tasks_.try_emplace(align_epoch(epoch));
  PendingTask& task = entry->second;
  int64_t due_us = now_us + step_.debounce_us;
  if (step_.runs_during_arrivals && !is_new && !task.is_started)
    due_us = std::min(due_us, task.due_us);
  task = {.change_us = now_us, .due_us = due_us, .is_requested = task.is_requested};
}

int64_t StepSchedule::request_task(int64_t now_us, Epoch epoch) {
  PendingTask& task = tasks_[align_epoch(epoch)];
  task.is_requested = true;
  if (!task.first_request_us) task.first_request_us = now_us;
  return *task.first_request_us;
}

bool StepSchedule::is_requested(Epoch epoch) const {
  const auto entry = tasks_.find(align_epoch(epoch));
  return entry != tasks_.end() && entry->second.is_requested;
}

std::optional<StepSchedule::NextTask> StepSchedule::find_next_task(const PipelineTime& now) const {
  std::optional<NextTask> next;
  for (const auto& [first, task] : tasks_) {
    const int64_t end_us = timing_.get_start_us(first + step_.epoch_count);
    const int64_t wait_us =
        std::max(task.due_us - now.monotonic_us, end_us - now.wall_us + step_.delay_us);
    if (wait_us <= 0 || task.is_requested) return NextTask{first, 0};
    if (!next || wait_us < next->wait_us) next = {first, wait_us};
  }
  return next;
}

StepTask StepSchedule::start_task(const PipelineTime& now, Epoch first) {
  PendingTask& task = tasks_.at(first);
  task.is_started = true;
  return {first, first + step_.epoch_count - 1, now.monotonic_us - task.change_us,
          now.wall_us - timing_.get_start_us(first + step_.epoch_count)};
}

void StepSchedule::finish_task(int64_t now_us, Epoch first, StepResult result) {
  PendingTask& task = tasks_.at(first);
  if (!std::exchange(task.is_started, false)) return;  // An object arrived during the run.
  task.is_requested = false;
  if (step_.interval_us > 0) {
    task.due_us = now_us + step_.interval_us;
  } else if (result == StepResult::kRetry) {
    task.backoff_us = std::min(std::max({2 * task.backoff_us, step_.debounce_us, kMinBackoffUs}),
                               kMaxBackoffEpochCount * timing_.epoch_us);
    task.due_us = now_us + task.backoff_us;
  } else {
    tasks_.erase(first);
  }
}

}  // namespace flowstitch::collector
