#include <gtest/gtest.h>

#include "collector/history/history_builder.h"
#include "common/protocol/routing_history.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

// The chain a-b-c-d. The link a-b is in the backbone, and the others are in area 1.
class SeveralFeedsTest : public testing::Test {
 protected:
  // `begin_seconds` and `end_seconds` count from the epoch's start. The link c-d fails at 40 s.
  void add_history(AreaId area, uint64_t incarnation, int64_t begin_seconds, int64_t end_seconds) {
    Topology topology = area == 0
                            ? make_symmetric_topology(4, {{0, 1}})
                            : make_symmetric_topology(4, {{1, 2}, {2, 3, 1, begin_seconds < 40}});
    for (Link& link : topology.links) {
      if (link.source == 1) link.areas = {{area, 1, /*is_source_border=*/true}};
    }
    EpochInputs inputs({}, snapshot_.epoch, topology);
    if (area == 1 && begin_seconds < 40 && end_seconds >= 40) {
      inputs.add_link_event(40 * kSecondUs, {2, 3, 1, false});
    }
    inputs.history.set_begin_us(inputs.start_us + begin_seconds * kSecondUs);
    inputs.history.set_end_us(inputs.start_us + end_seconds * kSecondUs);
    inputs.history.set_time_error_us(kSecondUs);
    add_object(area, incarnation, inputs.history);
  }

  void add_retraction(AreaId area, uint64_t incarnation) {
    pb::RoutingHistory retraction;
    retraction.set_is_retraction(true);
    add_object(area, incarnation, retraction);
  }

  void add_object(AreaId area, uint64_t incarnation, pb::RoutingHistory history) {
    history.set_format_version(kAreaHistoryFormatVersion);
    history.set_area(area);
    snapshot_.objects.push_back({{snapshot_.epoch, ObjectKind::kRoutingHistory, 0, incarnation},
                                 SharedBytes(history.SerializeAsString())});
  }

  std::string get_reason() { return builder_.build_history(snapshot_)->incomplete_reason; }

  void expect_routes_until_the_failure() {
    const EpochHistoryPointer history = builder_.build_history(snapshot_);
    ASSERT_EQ(history->incomplete_reason, "");
    int64_t routed_until_us = 0;
    for (const RoutingPeriod& period : history->periods) {
      if (history->states[period.state_index]->get_routing().is_reachable(0, 3)) {
        routed_until_us = std::max(routed_until_us, period.end_us);
      }
    }
    EXPECT_EQ(routed_until_us, Timing().get_start_us(snapshot_.epoch) + 41 * kSecondUs);
    EXPECT_EQ(history->states.size(), 2);
    EXPECT_EQ(history->find_ingress_routers({2, 3, kNoRouter}), (std::vector<RouterId>{0, 1, 2}));
  }

  EpochSnapshot snapshot_{kFirstTimedEpoch};
  HistoryBuilder builder_{
      {}, make_symmetric_topology(4, {{0, 1}, {1, 2}, {2, 3}}), std::vector(4, true)};
};

TEST_F(SeveralFeedsTest, NeedsAFeedForEveryAreaOfABorderRouter) {
  add_history(0, 1, -5, 65);
  EXPECT_EQ(get_reason(), "no topology feed observes an area that borders area 0");
  add_history(1, 2, -5, 30);
  EXPECT_EQ(get_reason(), "the topology feed observed only part of the epoch in area 1");
  add_history(1, 3, -5, 65);
  expect_routes_until_the_failure();
}

TEST_F(SeveralFeedsTest, JoinsFeedsThatOverlapByTheirTimeErrors) {
  add_history(0, 1, -5, 65);
  add_history(1, 2, -5, 30);
  add_history(1, 3, 29, 65);
  EXPECT_NE(get_reason(), "");
  add_history(1, 4, 20, 35);
  expect_routes_until_the_failure();
}

TEST_F(SeveralFeedsTest, ARetractionConcernsOnlyItsOwnFeedAndArea) {
  add_history(0, 1, -5, 65);
  add_history(1, 1, -5, 65);
  add_history(1, 2, -5, 65);
  add_retraction(1, 1);
  expect_routes_until_the_failure();
  add_retraction(1, 2);
  EXPECT_EQ(get_reason(),
            "the topology feed found later that it may have missed a change in area 1");
}

// The feed may be cut off, have an outdated table of routers, or be in another area with this id.
TEST_F(SeveralFeedsTest, FeedsThatDisagreeLeaveAGapUntilOneRetracts) {
  for (const Topology& topology :
       {make_symmetric_topology(4, {{1, 2}, {2, 3}}), make_symmetric_topology(4, {{1, 2}}),
        make_symmetric_topology(4, {{1, 2, 5}, {2, 3, 1, false}})}) {
    snapshot_.objects.clear();
    EpochInputs inputs({}, snapshot_.epoch, topology);
    inputs.history.set_begin_us(inputs.start_us - 5 * kSecondUs);
    inputs.history.set_end_us(inputs.start_us + 65 * kSecondUs);
    inputs.history.set_time_error_us(kSecondUs);
    add_history(0, 1, -5, 65);
    add_object(1, 2, inputs.history);
    add_history(1, 3, -5, 65);
    EXPECT_EQ(get_reason(), "two topology feeds disagree about a link in area 1");
    add_retraction(1, 2);
    expect_routes_until_the_failure();
  }
}

TEST_F(SeveralFeedsTest, FeedsMayTimeAChangeDifferentlyByTheirTimeErrors) {
  add_history(0, 1, -5, 65);
  add_history(1, 2, -5, 65);
  for (const int64_t begin_seconds : {-5, 38}) {
    EpochInputs inputs({}, snapshot_.epoch, make_symmetric_topology(4, {{1, 2}, {2, 3}}));
    inputs.history.set_begin_us(inputs.start_us + begin_seconds * kSecondUs);
    inputs.history.set_end_us(inputs.start_us + 41'900'000);
    inputs.history.set_time_error_us(kSecondUs);
    add_object(1, 100 + begin_seconds, inputs.history);
  }
  expect_routes_until_the_failure();
}

}  // namespace
}  // namespace flowstitch::collector
