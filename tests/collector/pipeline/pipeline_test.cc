#include "collector/pipeline/pipeline.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "common/base/error.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

class PipelineTest : public testing::Test {
 protected:
  static constexpr Timing kTiming{};
  static constexpr Epoch kEpoch = 30'000'000;  // A multiple of 60.
  using Epochs = std::vector<Epoch>;

  void set_step(Step step) {
    step.name = "test";
    step.run_task = [this](const StepTask& task) {
      started_epochs_.push_back(task.first);
      return handle_task_();
    };
    pipeline_.set_steps({step}, store_, [this] { return kTiming.get_start_us(kEpoch) + now_us_; });
  }

  // Advances the clocks, and returns the first epochs of the tasks that then run.
  Epochs run_after(int64_t duration_us) {
    now_us_ += duration_us;
    while (pipeline_.run_due_task(Worker::kTotals) == 0) continue;
    return std::exchange(started_epochs_, {});
  }

  std::atomic<int64_t> now_us_ = 0;
  MemoryObjectStore store_;
  Pipeline pipeline_{kTiming, [this] { return now_us_.load(); }};
  std::function<StepResult()> handle_task_ = [] { return StepResult::kDone; };
  Epochs started_epochs_;
};

TEST_F(PipelineTest, DebouncesArrivalsAndRevisesTheNextEpochFirst) {
  set_step({.debounce_us = 100});
  pipeline_.mark_outdated(kEpoch - 5);
  EXPECT_EQ(run_after(99), Epochs{});
  pipeline_.mark_outdated(kEpoch - 5);
  EXPECT_EQ(pipeline_.run_due_task(Worker::kTotals), 100);
  EXPECT_EQ(run_after(100), (Epochs{kEpoch - 4, kEpoch - 5}));
  EXPECT_EQ(run_after(100 * kTiming.epoch_us), Epochs{});
}

TEST_F(PipelineTest, ArrivalsDoNotPostponeAStepThatRunsDuringThem) {
  set_step({.debounce_us = 100, .runs_during_arrivals = true});
  pipeline_.mark_outdated(kEpoch - 1);
  EXPECT_EQ(run_after(99), Epochs{});
  pipeline_.mark_outdated(kEpoch - 1);
  handle_task_ = [&] {
    pipeline_.mark_outdated(kEpoch - 1);
    return StepResult::kDone;
  };
  EXPECT_EQ(run_after(1), Epochs{kEpoch - 1});
  EXPECT_EQ(pipeline_.run_due_task(Worker::kTotals), 100);
}

TEST_F(PipelineTest, RunsOneTaskPerRangeAfterItsEndAndDelay) {
  set_step({.epoch_count = 60, .delay_us = 7});
  for (const Epoch offset : {3, 40}) pipeline_.mark_outdated(kEpoch + offset);
  EXPECT_EQ(run_after(60 * kTiming.epoch_us + 6), Epochs{});
  EXPECT_EQ(run_after(1), Epochs{kEpoch});
}

TEST_F(PipelineTest, StartsWithTheNewestStoredEpochs) {
  for (const Epoch age : {2, 4, 9}) store_.write_quorum({{kEpoch - age, ObjectKind::kBatch}});
  set_step({.startup_count = 2});
  EXPECT_EQ(run_after(0), (Epochs{kEpoch - 2, kEpoch - 4}));
}

TEST_F(PipelineTest, RepeatsATaskWhoseInputsChangedDuringItsRun) {
  set_step({});
  handle_task_ = [&] {
    if (started_epochs_.size() == 1) pipeline_.mark_outdated(kEpoch - 1);
    return StepResult::kDone;
  };
  pipeline_.mark_outdated(kEpoch - 1);
  EXPECT_EQ(run_after(0), (Epochs{kEpoch - 1, kEpoch - 1}));
}

TEST_F(PipelineTest, RetriesAFailedTaskWithBackoffWithoutBlockingOlderOnes) {
  set_step({});
  handle_task_ = [&] {
    if (started_epochs_.back() == kEpoch - 1) throw UnavailableError("no quorum");
    return StepResult::kDone;
  };
  pipeline_.mark_outdated(kEpoch - 2);
  EXPECT_EQ(run_after(0), (Epochs{kEpoch - 1, kEpoch - 2}));
  const int64_t backoff_us = pipeline_.run_due_task(Worker::kTotals);
  EXPECT_EQ(run_after(backoff_us), Epochs{kEpoch - 1});
  EXPECT_EQ(pipeline_.run_due_task(Worker::kTotals), 2 * backoff_us);
  Metrics metrics;
  pipeline_.collect_metrics(metrics);
  EXPECT_EQ(std::ranges::find(metrics, "pipeline_failures_total", &Metric::name)->value, 2);
}

TEST_F(PipelineTest, APeriodicStepIgnoresArrivals) {
  set_step({.interval_us = 100});
  EXPECT_EQ(run_after(0).size(), 1);
  pipeline_.mark_outdated(kEpoch - 2);
  EXPECT_EQ(run_after(99).size(), 0);
  EXPECT_EQ(run_after(1).size(), 1);
}

TEST_F(PipelineTest, AnArrivalAddsNoTaskToAStepThatNeedsARequestButRepeatsARunningOne) {
  set_step({.needs_request = true});
  handle_task_ = [&] {
    if (started_epochs_.size() == 1) pipeline_.mark_outdated(kEpoch - 2);
    return StepResult::kDone;
  };
  pipeline_.mark_outdated(kEpoch - 2);
  EXPECT_EQ(run_after(0), Epochs{});
  pipeline_.request_task("test", kEpoch - 2, 0, 0);
  EXPECT_EQ(run_after(0), (Epochs{kEpoch - 2, kEpoch - 2}));
}

TEST_F(PipelineTest, ARequestSkipsTheDebounceAndOnlyTheFirstCallersWait) {
  constexpr int64_t kLongTimeoutUs = 600 * kSecondUs;
  set_step({.debounce_us = kLongTimeoutUs});
  std::latch completion(1);
  std::atomic<bool> is_done = false;
  handle_task_ = [&] {
    completion.wait();
    is_done = true;
    return StepResult::kDone;
  };
  const PipelineThreads threads(pipeline_);
  pipeline_.request_task("test", kEpoch - 1, kLongTimeoutUs, 10);
  now_us_ += kLongTimeoutUs;
  pipeline_.request_task("test", kEpoch - 1, kLongTimeoutUs, kLongTimeoutUs);
  EXPECT_FALSE(is_done);
  completion.count_down();
  pipeline_.request_task("test", kEpoch - 1, kLongTimeoutUs, 2 * kLongTimeoutUs);
  EXPECT_TRUE(is_done);
}

}  // namespace
}  // namespace flowstitch::collector
