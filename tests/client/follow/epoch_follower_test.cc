#include "client/follow/epoch_follower.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <regex>
#include <string>
#include <utility>
#include <vector>

#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

using Epochs = std::vector<Epoch>;
using Ids = std::vector<std::string>;

constexpr Epoch kLaunchEpoch = 30'000'000;

// Lists epochs as a collector does.
class EpochFollowerTest : public testing::Test, public EpochSource {
 protected:
  int64_t fetch_time_us() override { return now_us_; }
  bool is_complete(const EpochRange&) override { return false; }
  void read_flows(Epoch, const FlowRowHandler&) override {}
  void read_records(Epoch, const FlowRowHandler&) override {}

  EpochListing list_epochs(const ApiRequest& period) override {
    const EpochRange range = parse_epoch_range(period, timing_, now_us_, 3600 * kSecondUs);
    if (range.first < first_served_epoch_) throw UnavailableError("refusal {}", ++refusal_count_);
    EpochListing listing{.epoch_us = timing_.epoch_us};
    if (last_expired_epoch_ >= range.first) listing.last_expired_epoch = last_expired_epoch_;
    for (const auto& [epoch, record_count] : record_counts_) {
      if (epoch < range.first || epoch > range.last || epoch <= last_expired_epoch_) continue;
      const auto& ids = recording_ids_.try_emplace(epoch, Ids{"0-1", "1-1"}).first->second;
      const std::string revision = fmt::format("{} {}", fmt::join(ids, ","), record_count);
      listing.epochs.push_back({epoch, timing_.get_start_us(epoch), revision, record_count, ids});
    }
    return listing;
  }

  // Starts from the state on disk in the middle of `current_epoch`, and returns what is output.
  Epochs poll_during(Epoch current_epoch) {
    now_us_ = timing_.get_start_us(current_epoch) + timing_.epoch_us / 2;
    FollowState state(directory_.get_path());
    Epochs epochs;
    EpochFollower follower(*this, state, options_);
    // A continuous follower outputs an epoch once two polls agree on it.
    for (int index = 0; index <= options_.is_continuous; ++index) {
      follower.poll_epochs(now_us_ + local_clock_offset_us_,
                           [&](const EpochRevision& epoch) { epochs.push_back(epoch.epoch); });
    }
    return epochs;
  }

  // As after a reset of the clocks. The real records are as many as the deleted ones.
  void replace_recording(Epoch epoch) { recording_ids_[epoch] = {"0-2", "1-2"}; }

  TemporaryDirectory directory_;
  Timing timing_;
  FollowOptions options_;
  std::map<Epoch, uint64_t> record_counts_;
  std::map<Epoch, Ids> recording_ids_;
  int64_t now_us_ = 0;
  int64_t local_clock_offset_us_ = 0;
  Epoch first_served_epoch_ = 0;
  Epoch last_expired_epoch_ = 0;
  int refusal_count_ = 0;
};

TEST_F(EpochFollowerTest, FromNowStartsWithTheEpochOfTheLaunch) {
  options_.period.parameters.emplace("from", "now");
  record_counts_ = {{kLaunchEpoch - 1, 1}, {kLaunchEpoch, 1}, {kLaunchEpoch + 1, 1}};
  EXPECT_EQ(poll_during(kLaunchEpoch), Epochs{});
  EXPECT_EQ(poll_during(kLaunchEpoch + 2), (Epochs{kLaunchEpoch, kLaunchEpoch + 1}));
}

TEST_F(EpochFollowerTest, AnAgeRefersToTheLaunchAlthoughCollectorsAnswerLater) {
  options_.period.parameters.emplace("from", "1m");
  options_.launch_us -= 20 * timing_.epoch_us;
  record_counts_ = {{kLaunchEpoch - 2, 1}, {kLaunchEpoch - 1, 1}};
  EXPECT_EQ(poll_during(kLaunchEpoch + 20), Epochs{kLaunchEpoch - 1});
}

TEST_F(EpochFollowerTest, OutputsAnEpochThatIsSavedAfterALaterOne) {
  record_counts_[kLaunchEpoch - 1] = 1;
  EXPECT_EQ(poll_during(kLaunchEpoch), Epochs{kLaunchEpoch - 1});
  record_counts_[kLaunchEpoch - 3] = 1;
  EXPECT_EQ(poll_during(kLaunchEpoch), Epochs{kLaunchEpoch - 3});
  EXPECT_EQ(poll_during(kLaunchEpoch + 100), Epochs{});
  EXPECT_EQ(poll_during(kLaunchEpoch + 101), Epochs{});
}

TEST_F(EpochFollowerTest, TheRevisionWindowBeginsAtTheEndOfAnEpoch) {
  options_.revision_window_minutes = 1;
  for (const uint64_t record_count : {1, 2}) {
    record_counts_[kLaunchEpoch] = record_count;
    EXPECT_EQ(poll_during(kLaunchEpoch + 1), Epochs{kLaunchEpoch});
  }
}

TEST_F(EpochFollowerTest, AFastLocalClockDoesNotEndTheRevisionWindow) {
  local_clock_offset_us_ = 7200 * kSecondUs;
  for (const uint64_t record_count : {1, 2}) {
    record_counts_[kLaunchEpoch] = record_count;
    EXPECT_EQ(poll_during(kLaunchEpoch + 1), Epochs{kLaunchEpoch});
  }
}

TEST_F(EpochFollowerTest, OutputsServedEpochsAtOnceAndTheOthersWhenTheyReturn) {
  options_.is_continuous = true;
  record_counts_[kLaunchEpoch] = 1;
  EXPECT_EQ(poll_during(kLaunchEpoch + 1), Epochs{kLaunchEpoch});
  first_served_epoch_ = kLaunchEpoch + 4;
  record_counts_.insert({{kLaunchEpoch + 1, 1}, {kLaunchEpoch + 5, 1}, {kLaunchEpoch + 6, 1}});
  EXPECT_THROW(poll_during(kLaunchEpoch + 3), UnavailableError);
  refusal_count_ = 0;
  EXPECT_EQ(poll_during(kLaunchEpoch + 200), (Epochs{kLaunchEpoch + 5, kLaunchEpoch + 6}));
  EXPECT_EQ(refusal_count_, 2);  // Each takes seconds on real collectors.
  first_served_epoch_ = 0;
  EXPECT_EQ(poll_during(kLaunchEpoch + 201), Epochs{kLaunchEpoch + 1});
}

TEST_F(EpochFollowerTest, ReportsOnlyTheExpiredEpochsThatItHasNotOutput) {
  record_counts_ = {{kLaunchEpoch, 1}, {kLaunchEpoch + 1, 1}};
  poll_during(kLaunchEpoch + 1);
  for (const Epoch offset : {0, 1}) {
    last_expired_epoch_ = kLaunchEpoch + offset;
    testing::internal::CaptureStderr();
    poll_during(kLaunchEpoch + 1 + offset);
    const std::string period = format_time(timing_.get_start_us(kLaunchEpoch + 1)) + " to " +
                               format_time(timing_.get_start_us(kLaunchEpoch + 2)) + " expired";
    const std::string log = testing::internal::GetCapturedStderr();
    EXPECT_TRUE(offset == 0 ? log.empty() : log.find(period) != std::string::npos) << log;
  }
}

TEST_F(EpochFollowerTest, AnEarlierStartCountsUntilAnEpochIsOutput) {
  record_counts_ = {{kLaunchEpoch - 20, 1}, {kLaunchEpoch - 10, 1}, {kLaunchEpoch - 1, 1}};
  options_.period.parameters = {{"from", "5m"}};
  options_.is_continuous = true;
  now_us_ = timing_.get_start_us(kLaunchEpoch);
  {
    FollowState state(directory_.get_path());
    EpochFollower(*this, state, options_).poll_epochs(now_us_, nullptr);  // Only marks the epoch.
  }
  options_.period.parameters = {{"from", "15m"}};
  EXPECT_EQ(poll_during(kLaunchEpoch), (Epochs{kLaunchEpoch - 10, kLaunchEpoch - 1}));
  options_.period.parameters = {{"from", "25m"}};
  EXPECT_EQ(poll_during(kLaunchEpoch), Epochs{});
}

// Two epochs have been output while all clocks were ahead, and have left the revision window.
class MisdatedFollowerTest : public EpochFollowerTest {
 protected:
  static constexpr Epoch kFutureEpoch = kLaunchEpoch + 1000;

  MisdatedFollowerTest() {
    record_counts_ = {{kLaunchEpoch, 5}, {kFutureEpoch, 5}, {kFutureEpoch + 1, 5}};
    poll_during(kLaunchEpoch + 1);
    EXPECT_EQ(poll_during(kFutureEpoch + 100), (Epochs{kFutureEpoch, kFutureEpoch + 1}));
  }
};

TEST_F(MisdatedFollowerTest, OutputsTheRealRecordsOnce) {
  poll_during(kLaunchEpoch + 101);
  replace_recording(kFutureEpoch);
  EXPECT_EQ(poll_during(kFutureEpoch + 1), Epochs{kFutureEpoch});
  EXPECT_EQ(poll_during(kFutureEpoch + 2), Epochs{});
  EXPECT_EQ(poll_during(kFutureEpoch + 100), Epochs{});
}

TEST_F(MisdatedFollowerTest, CatchesUpAfterAStopThatSpansTheCorrection) {
  record_counts_[kLaunchEpoch + 500] = 5;
  replace_recording(kFutureEpoch);
  EXPECT_EQ(poll_during(kFutureEpoch + 200), (Epochs{kLaunchEpoch + 500, kFutureEpoch}));
  EXPECT_EQ(poll_during(kFutureEpoch + 201), Epochs{});
}

TEST_F(MisdatedFollowerTest, RepeatsNothingWhileTheOutputRecordingIsServed) {
  poll_during(kFutureEpoch - 5);
  recording_ids_[kFutureEpoch] = {"0-0", "0-1", "1-1"};
  record_counts_[kFutureEpoch] = 10;
  testing::internal::CaptureStderr();
  EXPECT_EQ(poll_during(kFutureEpoch + 101), Epochs{});
  EXPECT_NE(testing::internal::GetCapturedStderr().find("5 records of epoch"), std::string::npos);
}

TEST_F(MisdatedFollowerTest, RepeatsNothingIfARestoredBackupLacksTheOutputRecording) {
  recording_ids_[kFutureEpoch] = {"1-1"};
  EXPECT_EQ(poll_during(kFutureEpoch + 1), Epochs{});
  replace_recording(kFutureEpoch);
  EXPECT_EQ(poll_during(kFutureEpoch + 2), Epochs{kFutureEpoch});
}

TEST_F(MisdatedFollowerTest, ReadsTheRecordingsOfStateFormat3) {
  const std::string path = directory_.get_path() + "/state.json";
  const std::string state = std::regex_replace(read_file(path), std::regex(R"("revision":"[^"]*")"),
                                               R"("replaced_count":0,"stored_count":5)");
  write_file(path, std::regex_replace(state, std::regex(R"(version":4)"), R"(version":3)"));
  replace_recording(kFutureEpoch);
  EXPECT_EQ(poll_during(kFutureEpoch + 101), Epochs{kFutureEpoch});
}

TEST_F(EpochFollowerTest, OutputsThePeriodThatAShortStepHasSkipped) {
  options_.revision_window_minutes = 1;
  record_counts_ = {{kLaunchEpoch, 1}, {kLaunchEpoch + 30, 1}, {kLaunchEpoch + 31, 1}};
  poll_during(kLaunchEpoch + 1);
  poll_during(kLaunchEpoch + 35);
  record_counts_[kLaunchEpoch + 6] = 1;
  EXPECT_EQ(poll_during(kLaunchEpoch + 10), Epochs{kLaunchEpoch + 6});
  EXPECT_EQ(poll_during(kLaunchEpoch + 32), Epochs{});
}

}  // namespace
}  // namespace flowstitch::client
