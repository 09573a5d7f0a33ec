#include "collector/versions/version_service.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "common/base/log.h"
#include "common/protocol/fence.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

// Version 2 fences router 0 from kCutoverEpoch on. Times are in epochs after that cutover.
class VersionServiceTest : public testing::Test, public Transport, public TaskExecutor {
 protected:
  static constexpr Epoch kCutoverEpoch = kFirstTimedEpoch + 10;

  VersionServiceTest() {
    set_log_level(LogLevel::kOff);
    start_service();
  }

  void send_message(NodeId /*destination*/, Message /*message*/) override {}
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
  void submit_task(std::function<void()> task,
                   std::function<void(int64_t)> handle_completion) override {
    task();
    handle_completion(now_us_ + clock_offset_us_);
  }

  void start_service() { service_.emplace(timing_, *this, store_, *this); }

  int64_t convert_to_time_us(double time) const {
    return timing_.get_start_us(kCutoverEpoch) +
           static_cast<int64_t>(time * static_cast<double>(timing_.epoch_us));
  }

  // Saves the next version, and makes it the only one in the leader's status.
  void save_version(double min_coverage, bool has_former_tables = true, bool is_fenced = true) {
    pb::StoredVersion stored;
    pb::VersionInfo& info = *stored.mutable_info();
    info.set_version(++version_);
    info.set_commit_us(now_us_);
    info.set_cutover_us(std::max(now_us_, convert_to_time_us(0)));
    info.set_min_coverage(min_coverage);
    if (is_fenced) info.add_fenced_routers(0);
    stored.set_oldest_version(version_ - 1);
    pb::RangeTables tables;
    if (has_former_tables) tables.add_former_tables();
    stored.set_compressed_tables(compress_tables(tables));
    store_.write_quorum(
        {{.epoch = timing_.get_epoch(now_us_), .kind = ObjectKind::kVersion, .sequence = version_},
         encode_version(stored, tables)->content});
    status_.clear_versions();
    *status_.add_versions() = info;
  }

  void run_until(double time, bool has_leader = true) {
    for (; now_us_ < convert_to_time_us(time); now_us_ += kSecondUs) {
      status_.set_time_us(now_us_);
      status_.set_sequence(status_.sequence() + 1);
      if (has_leader) {
        service_->handle_message(now_us_ + clock_offset_us_, {Role::kController, 0},
                                 make_message(Channel::kStatus, status_));
      }
      service_->handle_tick(now_us_ + clock_offset_us_);
    }
  }

  void set_quorum(bool has_quorum) {
    store_.set_first_shared_epoch(has_quorum ? kFirstTimedEpoch : kCutoverEpoch + 1000);
  }

  bool has_complete_fence(Epoch epoch_offset) {
    const Epoch epoch = kCutoverEpoch + epoch_offset;
    return std::ranges::count(store_.read_local(epoch)->objects,
                              make_fence_id(epoch, 0, FenceKind::kComplete), &StoredObject::id) > 0;
  }

  // The routers hold version 2 in time, and the leader states that.
  void start_fence(double min_coverage, bool has_former_tables = true) {
    save_version(min_coverage, has_former_tables);
    status_.set_deactivation_us(convert_to_time_us(0));
    now_us_ = convert_to_time_us(0);
  }

  const Timing timing_;
  int64_t now_us_ = convert_to_time_us(-0.1);
  int64_t clock_offset_us_ = 0;
  uint32_t version_ = 1;
  pb::ControllerStatus status_;
  MemoryObjectStore store_;
  std::optional<VersionService> service_;
};

TEST_F(VersionServiceTest, SlowClockDatesNoTakeoverBeforeTheEndOfALateRollout) {
  for (const bool has_deactivation_time : {true, false}) {
    SCOPED_TRACE(has_deactivation_time);
    start_service();
    for (Epoch epoch = kCutoverEpoch - 2; epoch < kCutoverEpoch + 5; ++epoch)
      store_.remove_epoch(epoch);
    now_us_ = convert_to_time_us(-0.1);
    save_version(/*min_coverage=*/1);
    now_us_ = convert_to_time_us(1.2);
    clock_offset_us_ = -timing_.epoch_us * 3 / 2;
    status_.set_deactivation_us(has_deactivation_time ? now_us_ : 0);
    run_until(4.2);
    EXPECT_FALSE(has_complete_fence(0));
    EXPECT_FALSE(has_complete_fence(1));
    EXPECT_TRUE(has_complete_fence(2));
  }
}

TEST_F(VersionServiceTest, VersionWithoutFormerTablesRefusesBatchesAtFullCoverage) {
  start_fence(/*min_coverage=*/1, /*has_former_tables=*/false);
  run_until(1);
  EXPECT_TRUE(has_complete_fence(0));
}

TEST_F(VersionServiceTest, VersionWithoutFormerTablesRefusesNoBatchesIfItExpectsALoss) {
  start_fence(/*min_coverage=*/0.5, /*has_former_tables=*/false);
  run_until(1);
  EXPECT_FALSE(has_complete_fence(0));
  save_version(/*min_coverage=*/0.5);
  status_.set_deactivation_us(now_us_);
  run_until(2);
  EXPECT_TRUE(has_complete_fence(1));
}

TEST_F(VersionServiceTest, SavesTheFencesOfEpochsWithoutAQuorumAfterwards) {
  start_fence(/*min_coverage=*/1);
  run_until(1.2);
  set_quorum(false);
  run_until(4.2);
  ASSERT_FALSE(has_complete_fence(1));
  set_quorum(true);
  run_until(4.3);
  for (Epoch epoch = 0; epoch < 4; ++epoch) EXPECT_TRUE(has_complete_fence(epoch)) << epoch;
}

TEST_F(VersionServiceTest, SavesNoLateFenceForAnEpochWithAVersionThatItHasMissed) {
  start_fence(/*min_coverage=*/1);
  run_until(1.2);
  set_quorum(false);
  save_version(/*min_coverage=*/1, /*has_former_tables=*/false, /*is_fenced=*/false);
  run_until(3.2, /*has_leader=*/false);
  save_version(/*min_coverage=*/1);
  status_.set_deactivation_us(now_us_);
  set_quorum(true);
  run_until(5);
  for (Epoch epoch = 1; epoch < 4; ++epoch) EXPECT_FALSE(has_complete_fence(epoch)) << epoch;
  EXPECT_TRUE(has_complete_fence(4));
}

// A known issue: no running process knows that the epoch has no fence.
TEST_F(VersionServiceTest, SavesTheFencesOfEpochsInWhichAllReplicasWereStopped) {
  start_fence(/*min_coverage=*/1);
  run_until(1.2);
  now_us_ = convert_to_time_us(2.2);
  start_service();
  run_until(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_complete_fence(1)), "has_complete_fence");
}

}  // namespace
}  // namespace flowstitch::collector
