#include "collector/timeline/timeline.h"

#include <gtest/gtest.h>

namespace flowstitch::collector {
namespace {

constexpr Epoch kEpoch = 1000;
constexpr NodeId kCollector{Role::kCollector, 2};

class TimelineTest : public testing::Test {
 protected:
  PhaseTimer make_timer(NodeId node, Epoch start_epoch = kEpoch) {
    return {timing_, timing_.get_start_us(start_epoch), [this, node](const Message& message) {
              if (!is_partitioned_) timeline_.handle_message(now_us_, node, message);
            }};
  }

  void record_phase(PhaseTimer& timer, Phase phase, int64_t delay_seconds, bool is_complete = true,
                    Epoch epoch = kEpoch) {
    now_us_ = timing_.get_end_us(epoch) + delay_seconds * kSecondUs;
    timer.record_phase(now_us_, epoch, phase, is_complete);
  }

  PhaseSummary get_summary(Phase phase) const {
    return timeline_.list_epochs(kEpoch, kEpoch).at(0).phases[phase].value_or(PhaseSummary{});
  }

  Timing timing_;
  Timeline timeline_{timing_};
  int64_t now_us_ = 0;
  bool is_partitioned_ = false;
};

TEST_F(TimelineTest, GivesPercentilesAndTheSlowestNode) {
  for (uint16_t router = 0; router < 20; ++router) {
    PhaseTimer timer = make_timer({Role::kRouter, router});
    record_phase(timer, pb::PhaseTime::SAVED, (router + 12) % 20 + 1);
  }
  const PhaseSummary saved = get_summary(pb::PhaseTime::SAVED);
  EXPECT_EQ(saved.p50_us, 10 * kSecondUs);
  EXPECT_EQ(saved.p90_us, 18 * kSecondUs);
  EXPECT_EQ(saved.max_us, 20 * kSecondUs);
  EXPECT_EQ(saved.slowest_node, (NodeId{Role::kRouter, 7}));
  EXPECT_EQ(saved.node_count, 20);
  EXPECT_EQ(get_summary(pb::PhaseTime::ENCODED).node_count, 0);
  EXPECT_FALSE(timeline_.find_latest_epoch());
}

TEST_F(TimelineTest, CountsRepeatsUntilOneIsCompleteOrTheNextEpochEnds) {
  PhaseTimer timer = make_timer(kCollector);
  record_phase(timer, pb::PhaseTime::REPORTED, 1, /*is_complete=*/false);
  record_phase(timer, pb::PhaseTime::REPORTED, 4);
  record_phase(timer, pb::PhaseTime::REPORTED, 12);
  for (const int delay_seconds : {2, 9, 61}) {
    record_phase(timer, pb::PhaseTime::MERGED, delay_seconds, /*is_complete=*/false);
  }
  EXPECT_EQ(get_summary(pb::PhaseTime::REPORTED).max_us, 4 * kSecondUs);
  EXPECT_EQ(get_summary(pb::PhaseTime::MERGED).max_us, 9 * kSecondUs);
  EXPECT_EQ(timeline_.find_latest_epoch().value_or(EpochTimeline{}).epoch, kEpoch);
}

TEST_F(TimelineTest, ALaterMessageReplacesALostOne) {
  PhaseTimer timer = make_timer({Role::kRouter, 0});
  is_partitioned_ = true;
  record_phase(timer, pb::PhaseTime::ENCODED, 3);
  is_partitioned_ = false;
  record_phase(timer, pb::PhaseTime::ENCODED, 1, true, kEpoch + 5);
  EXPECT_EQ(get_summary(pb::PhaseTime::ENCODED).max_us, 3 * kSecondUs);
}

TEST_F(TimelineTest, ARestartedNodeDoesNotTimeEarlierEpochs) {
  PhaseTimer timer = make_timer(kCollector, kEpoch + 1);
  record_phase(timer, pb::PhaseTime::REPORTED, 30);
  EXPECT_TRUE(timeline_.list_epochs(0, 2 * kEpoch).empty());
}

TEST_F(TimelineTest, KeepsOnlyTheLastEpochs) {
  PhaseTimer timer = make_timer(kCollector);
  for (Epoch epoch = kEpoch; epoch < kEpoch + 100; ++epoch) {
    record_phase(timer, pb::PhaseTime::REPORTED, 1, true, epoch);
    timeline_.handle_tick(now_us_);
  }
  const auto epochs = timeline_.list_epochs(0, 2 * kEpoch);
  EXPECT_EQ(epochs.size(), kTimelineEpochCount);
  EXPECT_EQ(epochs.back().epoch, kEpoch + 99);
}

TEST_F(TimelineTest, RefusesAPhaseOfAnotherRole) {
  PhaseTimer timer = make_timer({Role::kRouter, 0});
  EXPECT_THROW(record_phase(timer, pb::PhaseTime::MERGED, 1), InputError);
}

}  // namespace
}  // namespace flowstitch::collector
