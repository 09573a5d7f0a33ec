#include "collector/pipeline/pipeline.h"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

constexpr int kBackgroundNiceIncrement = 15;
constexpr int64_t kStepWarningIntervalUs = 60 * kSecondUs;

}  // namespace

Pipeline::Pipeline(const Timing& timing, Clock read_monotonic_us)
    : timing_(timing), read_monotonic_us_(std::move(read_monotonic_us)) {}

void Pipeline::set_steps(std::vector<Step> steps, ObjectStore& store, Clock read_wall_us) {
  std::unique_lock lock(mutex_);
  read_wall_us_ = std::move(read_wall_us);
  for (Step& step : steps) steps_.push_back({StepSchedule(timing_, std::move(step))});
  lock.unlock();
  // The steps already receive arrivals, so none is lost during this call.
  const std::vector<EpochDigest> epochs = store.list_local_epochs(kFirstTimedEpoch, INT64_MAX);
  lock.lock();
  const int64_t now_us = read_monotonic_us_();
  for (StepState& state : steps_) {
    const size_t count = std::min(epochs.size(), state.schedule.get_step().startup_count);
    for (const EpochDigest& stored : std::span(epochs).last(count)) {
      state.schedule.mark_outdated(now_us, stored.epoch);
    }
  }
}

void Pipeline::mark_outdated(Epoch epoch) {
  if (epoch < kFirstTimedEpoch) return;
  const std::lock_guard lock(mutex_);
  const int64_t now_us = read_monotonic_us_();
  for (StepState& state : steps_) {
    for (const Epoch outdated : {epoch, epoch + 1}) state.schedule.mark_outdated(now_us, outdated);
  }
  ++change_count_;
  change_condition_.notify_all();
}

void Pipeline::request_task(std::string_view step_name, Epoch epoch, int64_t timeout_us,
                            int64_t shared_timeout_us) {
  std::unique_lock lock(mutex_);
  const auto state = std::ranges::find_if(steps_, [&](const StepState& candidate) {
    return candidate.schedule.get_step().name == step_name;
  });
  if (state == steps_.end()) return;
  const int64_t now_us = read_monotonic_us_();
  const int64_t waited_us = now_us - state->schedule.request_task(now_us, epoch);
  ++change_count_;
  change_condition_.notify_all();
  const std::chrono::microseconds timeout(std::min(timeout_us, shared_timeout_us - waited_us));
  completion_condition_.wait_for(lock, timeout,
                                 [&] { return !state->schedule.is_requested(epoch); });
}

Pipeline::Selection Pipeline::select_task(Worker worker, const PipelineTime& now) {
  // The wall clock may step, so no wait is longer than an epoch.
  Selection selection{.task = {.wait_us = timing_.epoch_us}};
  Epoch selected_end = 0;
  for (StepState& state : steps_) {
    const Step& step = state.schedule.get_step();
    if (step.worker != worker) continue;
    const auto task = state.schedule.find_next_task(now);
    if (!task) continue;
    selection.task.wait_us = std::min(selection.task.wait_us, task->wait_us);
    const Epoch end = step.interval_us > 0 ? UINT64_MAX : task->first + step.epoch_count;
    if (task->wait_us > 0 || end <= selected_end) continue;
    selection = {&state, *task};
    selected_end = end;
  }
  return selection;
}

int64_t Pipeline::run_due_task(Worker worker, const std::stop_token& stop) {
  const int64_t wall_us = read_wall_us_();
  std::unique_lock lock(mutex_);
  const int64_t start_us = read_monotonic_us_();
  const auto [state, next] = select_task(worker, {start_us, wall_us});
  if (state == nullptr) return next.wait_us;
  StepTask task = state->schedule.start_task({start_us, wall_us}, next.first);
  task.stop = stop;
  lock.unlock();
  const StepResult result = try_run_task(*state, task);
  lock.lock();
  const int64_t end_us = read_monotonic_us_();
  state->schedule.finish_task(end_us, task.first, result);
  state->run_time_us += end_us - start_us;
  completion_condition_.notify_all();
  return 0;
}

StepResult Pipeline::try_run_task(StepState& state, const StepTask& task) {
  const Step& step = state.schedule.get_step();
  try {
    return step.run_task(task);
  } catch (const std::exception& error) {
    if (task.stop.stop_requested()) return StepResult::kRetry;
    // /v1/status shows the loss of a quorum.
    const bool is_unavailable = dynamic_cast<const UnavailableError*>(&error) != nullptr;
    if (const int64_t now_us = read_monotonic_us_();
        !is_unavailable && now_us >= state.next_warning_us) {
      state.next_warning_us = now_us + kStepWarningIntervalUs;
      log_warning("step {} failed{} and will be retried: {}", step.name,
                  step.interval_us > 0 ? "" : fmt::format(" for epoch {}", task.first),
                  error.what());
    }
    const std::lock_guard lock(mutex_);
    ++state.failure_count;
    return StepResult::kRetry;
  }
}

void Pipeline::run_worker(const std::stop_token& stop, Worker worker) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const uint64_t seen_count = change_count_;
    lock.unlock();
    const std::chrono::microseconds timeout(run_due_task(worker, stop));
    lock.lock();
    if (timeout.count() == 0) continue;
    change_condition_.wait_for(lock, stop, timeout, [&] { return change_count_ != seen_count; });
  }
}

void Pipeline::collect_metrics(Metrics& metrics) const {
  const std::lock_guard lock(mutex_);
  for (const StepState& state : steps_) {
    const auto add_metric = [&](const char* name, const char* help, double value) {
      metrics.push_back({name, help, value, {{"step", state.schedule.get_step().name}}});
    };
    add_metric("pipeline_pending_tasks", "Tasks of a step that are waiting or running",
               static_cast<double>(state.schedule.get_pending_count()));
    add_metric("pipeline_seconds_total", "Time spent in a step",
               convert_to_seconds(state.run_time_us));
    add_metric("pipeline_failures_total", "Failed runs of a step",
               static_cast<double>(state.failure_count));
  }
}

PipelineThreads::PipelineThreads(Pipeline& pipeline) {
  for (const Worker worker : kWorkers) {
    threads_.emplace_back([&pipeline, worker](const std::stop_token& stop) {
      if (worker >= Worker::kSummary) lower_thread_priority(kBackgroundNiceIncrement);
      pipeline.run_worker(stop, worker);
    });
  }
}

// All tasks are cancelled before the first thread is joined.
PipelineThreads::~PipelineThreads() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

}  // namespace flowstitch::collector
