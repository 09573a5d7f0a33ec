#include "controller/rollout/clock_checker.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace flowstitch::controller {
namespace {

constexpr int64_t kClockBoundUs = Timing().clock_error_us;

class ClockCheckerTest : public testing::Test, public Transport {
 protected:
  struct TestRouter {
    int64_t offset_us = 0;
    int64_t probe_delay_us = kMillisecondUs;
    int64_t answer_delay_us = kMillisecondUs;
    int64_t known_error_us = kClockBoundUs;
    bool answers_probes = true;
    uint64_t incarnation = 1;
  };

  void send_message(NodeId destination, Message message) override {
    const RouterId router = destination.index;
    const TestRouter& state = routers_[router];
    if (!state.answers_probes) return;
    const pb::ClockProbe probe = parse_proto<pb::Assignment>(message.header.view()).clock_probe();
    if (probe.measured_error_us() != 0) errors_us_[router] = probe.measured_error_us();
    pb::ClockReading reading;
    reading.set_probe_us(probe.send_us());
    reading.set_time_us(now_us_ + state.probe_delay_us + state.offset_us);
    reading.set_error_us(state.known_error_us);
    answers_.insert({now_us_ + state.probe_delay_us + state.answer_delay_us, {router, reading}});
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }

  void run_for(int64_t duration_us) {
    if (!checker_) {
      config_.record_budgets.resize(routers_.size());
      checker_.emplace(config_, tracker_.emplace(config_), *this);
    }
    for (const int64_t end_us = now_us_ + duration_us; now_us_ < end_us; now_us_ += kSecondUs / 2) {
      while (!answers_.empty() && answers_.begin()->first <= now_us_) {
        const auto answer = answers_.extract(answers_.begin());
        checker_->handle_reading(answer.key() + leader_offset_us_, answer.mapped().first,
                                 answer.mapped().second);
      }
      for (RouterId router = 0; router < routers_.size(); ++router) {
        pb::RouterReport report;
        report.set_incarnation(routers_[router].incarnation);
        report.set_sequence(now_us_);
        tracker_->add_report(now_us_ + leader_offset_us_, router, report, 0);
      }
      checker_->handle_tick(now_us_ + leader_offset_us_);
    }
  }

  void expect_only_error(RouterId router) {
    ASSERT_EQ(errors_us_.size(), 1);
    const int64_t offset_us = std::max(routers_[router].offset_us, -routers_[router].offset_us);
    EXPECT_GE(errors_us_[router], offset_us);
    EXPECT_LE(errors_us_[router], offset_us + 3 * kClockBoundUs);
  }

  std::vector<TestRouter> routers_{5};
  int64_t now_us_ = 1'000'000 * kSecondUs;
  int64_t leader_offset_us_ = 0;
  std::map<RouterId, int64_t> errors_us_;  // The last one of each router that was told of any.

 private:
  ControllerConfig config_;
  std::optional<RouterTracker> tracker_;
  std::optional<ClockChecker> checker_;
  std::multimap<int64_t, std::pair<RouterId, pb::ClockReading>> answers_;  // By arrival time.
};

TEST_F(ClockCheckerTest, RouterIsToldOfItsErrorUntilItsClockIsCorrected) {
  for (const int64_t offset_us : {3 * kClockBoundUs, -3 * kClockBoundUs, -7200 * kSecondUs}) {
    routers_[1].offset_us = offset_us;
    run_for(15 * kSecondUs);
    expect_only_error(1);
  }
  routers_[1].offset_us = 0;
  run_for(5 * kSecondUs);
  errors_us_.clear();
  run_for(30 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

TEST_F(ClockCheckerTest, ProcessWithACorrectedClockIsNotToldOfTheErrorOfItsPredecessor) {
  routers_[1].offset_us = 3600 * kSecondUs;
  run_for(17 * kSecondUs);
  expect_only_error(1);
  errors_us_.clear();
  routers_[1] = {.incarnation = 2};
  run_for(30 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

TEST_F(ClockCheckerTest, LeaderDecidesBetweenTwoRouters) {
  routers_ = {{}, {.offset_us = kSecondUs}};
  run_for(15 * kSecondUs);
  expect_only_error(1);
}

TEST_F(ClockCheckerTest, DelaysInOneDirectionProveNoError) {
  routers_ = {{-kClockBoundUs, 0, 0},
              {-kClockBoundUs, 0, 0},
              {-kClockBoundUs, 0, 0},
              {-kClockBoundUs, 0, 0},
              {kClockBoundUs, 0, 0},
              {kClockBoundUs, 4 * kSecondUs, 0},
              {-kClockBoundUs, 0, 4 * kSecondUs}};
  leader_offset_us_ = -kClockBoundUs;
  run_for(60 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

TEST_F(ClockCheckerTest, WrongLeaderClockChangesNoResult) {
  leader_offset_us_ = 3600 * kSecondUs;
  routers_[1].offset_us = leader_offset_us_;
  run_for(15 * kSecondUs);
  expect_only_error(1);
}

TEST_F(ClockCheckerTest, WrongLeaderClockDoesNotOutvoteTheOnlyRouterThatAnswersInTime) {
  leader_offset_us_ = 3600 * kSecondUs;
  routers_ = {{}, {.answer_delay_us = 6 * kSecondUs}, {.answers_probes = false}};
  run_for(60 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

TEST_F(ClockCheckerTest, LeaderClockStepDuringARoundTripProvesNoError) {
  routers_[1].probe_delay_us = 3 * kSecondUs;
  run_for(11 * kSecondUs);
  leader_offset_us_ = -2 * kSecondUs;
  run_for(30 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

TEST_F(ClockCheckerTest, ClocksWithKnownErrorsContradictNoOther) {
  std::fill_n(routers_.begin(), 4, TestRouter{.offset_us = kSecondUs, .known_error_us = kSecondUs});
  run_for(30 * kSecondUs);
  EXPECT_TRUE(errors_us_.empty());
}

// A known issue: a right clock with other delays gives the same readings.
TEST_F(ClockCheckerTest, RouterIsToldOfAnErrorWithinTheRoundTripTime) {
  routers_[1] = {.offset_us = 4 * kClockBoundUs, .answer_delay_us = 4 * kClockBoundUs};
  run_for(30 * kSecondUs);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors_us_.size(), 1), "errors_us_");
}

}  // namespace
}  // namespace flowstitch::controller
