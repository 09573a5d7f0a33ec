#include "collector/index/index_steps.h"

#include <gtest/gtest.h>

#include <chrono>
#include <condition_variable>
#include <set>

#include "collector/merge/epoch_merger.h"
#include "collector/pipeline/pipeline.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

// The index files of one builder are only recorded. That of kHourBegin's hour takes until the
// test's end, and the hour after it has not ended.
class IndexStepsTest : public testing::Test {
 protected:
  static constexpr Timing kStepTiming{100 * kMillisecondUs, kMillisecondUs, 0};
  static constexpr Epoch kHourBegin = 300'000'000 * kEpochsPerHour;
  static constexpr Epoch kNewEpoch = kHourBegin + kEpochsPerHour + 1;
  static constexpr IndexKind kKind{.name = "test", .version = 1, .is_derived_from_runs = true};

  IndexStepsTest() {
    const auto open_epoch = [this](const EpochIdentity& identity) {
      const MergeInput input{store_.read_local(identity.epoch),
                             store_.read_local(identity.epoch - 1)};
      return std::make_shared<const MergedEpoch>(input,
                                                 SharedBytes(merge_epoch(input, kStepTiming, {})));
    };
    const IndexBuilder builder{store_, kKind, kStepTiming.epoch_us,
                               std::bind_front(&IndexStepsTest::write_file, this), 0};
    steps_ = make_index_steps(store_, kStepTiming, [](const EpochSnapshot&) { return true; },
                              {builder}, {store_, kStepTiming, open_epoch, {}});
    save_epoch(kHourBegin);
    pipeline_.set_steps(steps_, store_, [] { return kStepTiming.get_end_us(kNewEpoch); });
    threads_.emplace(pipeline_);
  }

  void save_epoch(Epoch epoch) {
    const int64_t time_us = kStepTiming.get_start_us(epoch);
    FlowRecord record{.key = make_flow_key(1), .context = {.router = 0}};
    record.parts[0] = {{1, 40, time_us, time_us}, {60, 60}};
    save_batches(store_, {.epoch = epoch}, {record});
  }

  void write_file(const IndexMetadata& /*metadata*/, const std::string& path,
                  const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    paths_.insert(path);
    condition_.notify_all();
    condition_.wait(lock, stop, [&] { return !path.ends_with("hour.test"); });
  }

  bool wait_for_file(const IndexLocation& location) {
    const std::string path = location.get_path(store_);
    std::unique_lock lock(mutex_);
    return condition_.wait_for(lock, std::chrono::seconds(60),
                               [&] { return paths_.contains(path); });
  }

  MemoryObjectStore store_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::set<std::string> paths_;
  std::vector<Step> steps_;
  Pipeline pipeline_{kStepTiming};
  std::optional<PipelineThreads> threads_;
};

TEST_F(IndexStepsTest, ANewEpochGetsItsRunWhileAnHourIsWritten) {
  ASSERT_TRUE(wait_for_file(locate_hour_file(kKind, kHourBegin)));
  save_epoch(kNewEpoch);
  pipeline_.mark_outdated(kNewEpoch);
  ASSERT_TRUE(wait_for_file(locate_epoch_file(kKind, kNewEpoch)));
  EXPECT_TRUE(std::filesystem::exists(locate_epoch_run(kNewEpoch).get_path(store_)));
}

// Both steps would use the same temporary files.
TEST_F(IndexStepsTest, ALateEpochWaitsWhileItsHourIsWritten) {
  ASSERT_TRUE(wait_for_file(locate_hour_file(kKind, kHourBegin)));
  constexpr Epoch kLateEpoch = kHourBegin + 5;
  save_epoch(kLateEpoch);
  const StepTask task{.first = kLateEpoch, .last = kLateEpoch, .unchanged_us = kSecondUs};
  const std::string run_path = locate_epoch_run(kLateEpoch).get_path(store_);
  EXPECT_EQ(steps_[0].run_task(task), StepResult::kRetry);
  EXPECT_FALSE(std::filesystem::exists(run_path));
  threads_.reset();
  EXPECT_EQ(steps_[0].run_task(task), StepResult::kDone);
  EXPECT_TRUE(std::filesystem::exists(run_path));
}

}  // namespace
}  // namespace flowstitch::collector
