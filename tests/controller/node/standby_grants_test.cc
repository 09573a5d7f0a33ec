#include "controller/node/standby_grants.h"

#include <gtest/gtest.h>

#include "tests/controller/model/model_cluster.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

// Epochs begin at multiples of 60 s.
class StandbyGrantsTest : public testing::Test {
 protected:
  // Makes `info_` the next version, and returns its grant_from_us in seconds.
  int64_t publish_version(int64_t commit_seconds, int64_t cutover_seconds) {
    info_.set_version(info_.version() + 1);
    info_.set_commit_us(commit_seconds * kSecondUs);
    info_.set_cutover_us(cutover_seconds * kSecondUs);
    info_.set_grant_from_us(choose_grant_from_us(config_, previous_, info_, earliest_grant_us_));
    previous_ = info_;
    return info_.grant_from_us() / kSecondUs;
  }

  ControllerConfig config_{.timing = {.epoch_us = 60 * kSecondUs}};
  pb::VersionInfo previous_;
  pb::VersionInfo info_;
  int64_t earliest_grant_us_ = 0;
};

TEST_F(StandbyGrantsTest, ARepairGrantsItsEpochAndAPlanForTheBoundaryOnlyTheNextOne) {
  EXPECT_EQ(publish_version(620, 625), 600);
  EXPECT_EQ(publish_version(657, 662), 600);
  EXPECT_EQ(publish_version(710, 720), 720);
  config_.uses_standby = false;
  EXPECT_EQ(publish_version(730, 735), 0);
}

TEST_F(StandbyGrantsTest, NoVersionGrantsAFencedShareForTheTimeBeforeItsCutover) {
  info_.add_fenced_routers(3);
  info_.add_takeover_versions(1);
  EXPECT_EQ(publish_version(620, 625), 625);
  EXPECT_EQ(publish_version(630, 635), 625);
  EXPECT_EQ(publish_version(670, 675), 660);
  info_.set_takeover_versions(0, info_.version() + 1);
  EXPECT_EQ(publish_version(680, 685), 685);
}

TEST_F(StandbyGrantsTest, NoVersionGrantsTheTimeOfUnknownRoutes) {
  earliest_grant_us_ = 610 * kSecondUs;
  EXPECT_EQ(publish_version(620, 625), 610);
  EXPECT_EQ(publish_version(670, 675), 660);
}

TEST_F(StandbyGrantsTest, IgnoresAPredecessorWhoseClockWasFarAhead) {
  EXPECT_EQ(publish_version(6020, 6025), 6000);
  EXPECT_EQ(publish_version(620, 625), 600);
}

// Returns how long after the start of the burst's epoch the grant of the next version begins.
int64_t measure_grant_offset_after_burst(size_t event_count) {
  const TestNetwork network = make_network({.site_count = 6, .chord_count = 3}, 2);
  const ControllerConfig config{
      .topology = network.topology,
      .record_budgets = std::vector<uint32_t>(network.topology.get_router_count(), 1'000'000),
      .edge_routers = list_edge_routers(network.demands)};
  ModelCluster cluster(config, network.demands);
  cluster.run_epochs(1.3);
  for (size_t event = 0; event < event_count; ++event)
    cluster.set_topology(fail_link(network, event).topology);
  cluster.run_epochs(0.1);
  const pb::VersionInfo newest = cluster.list_versions().back();
  EXPECT_EQ(newest.link_event_count(), event_count);
  return newest.grant_from_us() - config.timing.get_start_us(cluster.get_epoch());
}

TEST(StandbyGrants, OnlyALargeBurstOfLinkEventsLimitsTheGrant) {
  EXPECT_EQ(measure_grant_offset_after_burst(4), 0);
  EXPECT_GT(measure_grant_offset_after_burst(16), 0);
}

}  // namespace
}  // namespace flowstitch::controller
