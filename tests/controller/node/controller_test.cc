#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "common/base/log.h"
#include "common/protocol/fence.h"
#include "common/protocol/range_table.h"
#include "controller/rollout/version_limits.h"
#include "tests/controller/model/model_cluster.h"

namespace flowstitch::controller {
namespace {

constexpr RouterId kCoreCount = 4;
constexpr RouterId kRouterCount = 12;
constexpr RouterId kSource = kCoreCount;
constexpr RouterId kTarget = kCoreCount + 1;
constexpr RouterId kCore = 0;
constexpr NodeId kCoreNode{Role::kRouter, kCore};

// Every edge router links to every core router. The demands fill half of all tables.
ControllerConfig make_config() {
  set_log_level(LogLevel::kOff);
  ControllerConfig config{.record_budgets = std::vector<uint32_t>(kRouterCount, 100'000)};
  for (RouterId router = 0; router < kRouterCount; ++router) {
    config.topology.router_names.push_back(std::to_string(router));
    if (router >= kCoreCount) config.edge_routers.push_back(router);
  }
  for (const RouterId edge : config.edge_routers) {
    for (RouterId core = 0; core < kCoreCount; ++core) {
      config.topology.set_link({edge, core});
      config.topology.set_link({core, edge});
    }
    for (const RouterId target : config.edge_routers) {
      if (target != edge) config.demands.push_back({edge, target, 10'000});
    }
  }
  return config;
}

PlanEvaluation solve_offline(const ControllerConfig& config, std::span<const Demand> demands) {
  Planner planner(config.planner);
  PlanInput input{config.topology, config.edge_routers,
                  planner.compute_context_loads(config.topology, demands)};
  for (const double budget : config.record_budgets) input.routers.push_back({budget});
  return planner.solve(input).evaluation;
}

class ControllerTest : public testing::Test {
 protected:
  void start_cluster(const ControllerConfig& config) {
    cluster_ = std::make_unique<ModelCluster>(config, config.demands);
    cluster_->run_epochs(2);
  }
  void SetUp() override { start_cluster(make_config()); }

  double compute_min_coverage() const {
    double coverage = 1;
    for (RouterId core = 0; core < kCoreCount; ++core) {
      for (RouterId edge = kTarget; edge < kRouterCount; ++edge) {
        coverage = std::min({coverage, cluster_->compute_coverage({kSource, core, edge}),
                             cluster_->compute_coverage({edge, core, kSource})});
      }
    }
    return coverage;
  }

  // Returns the least share of hashes that a path of kSource had.
  double run_and_measure_coverage(double epoch_count) {
    double coverage = 1;
    cluster_->run_epochs(epoch_count,
                         [&] { coverage = std::min(coverage, compute_min_coverage()); });
    return coverage;
  }

  void run_without_gaps(double epoch_count) { EXPECT_EQ(run_and_measure_coverage(epoch_count), 1); }

  std::optional<pb::VersionInfo> find_version(std::string_view cause) const {
    const std::vector<pb::VersionInfo> versions = cluster_->list_versions();
    const auto version = std::ranges::find(versions, cause, &pb::VersionInfo::cause);
    return version == versions.end() ? std::nullopt : std::optional(*version);
  }

  bool is_core_fenced(Epoch epoch) const {
    return std::ranges::any_of(
        cluster_->get_store().read_local(epoch)->objects,
        [](const StoredObject& object) { return is_fence_for_router(object.id, kCore); });
  }

  bool are_batches_refused(Epoch epoch, RouterId router = kCore) const {
    return std::ranges::any_of(
        cluster_->get_store().read_local(epoch)->objects, [&](const StoredObject& object) {
          return is_fence_for_router(object.id, router) && is_complete_fence(object.id);
        });
  }

  HashRanges get_refused_ranges(Epoch epoch, const Context& context) const {
    HashRanges refused;
    const EpochSnapshotPointer snapshot = cluster_->get_store().read_local(epoch);
    for (const auto& [id, content] : snapshot->objects) {
      if (!is_fence_for_router(id, context.router)) continue;
      if (is_complete_fence(id)) return get_all_hashes();
      if (!is_partial_fence(id)) continue;
      const auto moved = decode_range_table(context.router, decode_partial_fence(content.view()));
      refused = unite_ranges(refused, find_context_ranges(moved, context));
    }
    return refused;
  }

  // Runs one epoch. On each path, the records that the collectors accept must then have each hash
  // once. Returns the mean share of a path that `silent_routers` keep.
  double run_epoch_and_check_paths(const std::set<RouterId>& silent_routers) {
    cluster_->run_epochs(0.75);
    const std::vector<Demand> demands = make_config().demands;
    double kept_share = 0;
    for (const auto& [source, target, flow_count] : demands) {
      for (RouterId core = 0; core < kCoreCount; ++core) {
        HashRanges covered;
        uint64_t hash_count = 0;
        for (const Context& context : {Context{kNoRouter, source, core},
                                       {source, core, target},
                                       {core, target, kNoRouter}}) {
          const HashRanges accepted =
              subtract_ranges(cluster_->get_router(context.router).get_ranges(context),
                              get_refused_ranges(cluster_->get_epoch(), context));
          covered = unite_ranges(covered, accepted);
          hash_count += count_hashes(accepted);
          if (silent_routers.contains(context.router)) kept_share += compute_hash_share(accepted);
        }
        EXPECT_EQ(covered, get_all_hashes()) << source << ", " << core << ", " << target;
        EXPECT_EQ(hash_count, kHashSpaceSize) << source << ", " << core << ", " << target;
      }
    }
    cluster_->run_epochs(0.25);
    return kept_share / static_cast<double>(kCoreCount * demands.size());
  }

  void partition_routers(const std::set<RouterId>& routers, bool is_partitioned) {
    for (const RouterId router : routers)
      cluster_->set_partitioned({Role::kRouter, router}, is_partitioned);
  }

  void fence_core() {
    cluster_->set_partitioned(kCoreNode, true);
    cluster_->run_epochs(6);
    ASSERT_TRUE(are_batches_refused(cluster_->get_epoch() - 1));
  }

  // Runs one epoch, and returns whether kCore's batches of it are refused. Its share must then be
  // with the edge routers entirely, and otherwise not at all.
  bool run_epoch_and_check_core_share() {
    cluster_->run_epochs(0.75);
    const bool is_refused = are_batches_refused(cluster_->get_epoch());
    const auto get_ranges = [&](const Context& context) {
      return cluster_->get_router(context.router).get_ranges(context);
    };
    for (const Demand& demand : make_config().demands) {
      const HashRanges share = get_ranges({demand.source, kCore, demand.target});
      const HashRanges others = unite_ranges(get_ranges({kNoRouter, demand.source, kCore}),
                                             get_ranges({kCore, demand.target, kNoRouter}));
      EXPECT_EQ(count_hashes(intersect_ranges(share, others)), is_refused ? count_hashes(share) : 0)
          << "from " << demand.source << " to " << demand.target;
    }
    cluster_->run_epochs(0.25);
    return is_refused;
  }

  void partition_role(Role role, bool is_partitioned) {
    for (uint16_t index = 0; index < 3; ++index) {
      cluster_->set_partitioned({role, index}, is_partitioned);
    }
  }

  void start_surge() { cluster_->set_surge({{kSource, kTarget, 250'000}}); }

  std::unique_ptr<ModelCluster> cluster_;
};

TEST_F(ControllerTest, SteadyTrafficCausesNoVersion) {
  run_without_gaps(20);
  EXPECT_EQ(cluster_->list_versions().size(), 1);
  EXPECT_EQ(cluster_->sum_shed_counts(), 0);
  EXPECT_FALSE(cluster_->get_status().has_alternatives());
}

TEST_F(ControllerTest, AnswersLinkEventWithinOneSecond) {
  const int64_t event_us = cluster_->get_time_us();
  Topology topology = make_config().topology;
  topology.set_link({.source = kSource, .target = kCore, .is_up = false});
  cluster_->set_topology(topology);
  cluster_->run_epochs(0.5);
  const pb::VersionInfo version = find_version("topology").value();
  EXPECT_EQ(version.link_event_count(), 1);
  EXPECT_EQ(version.cause_us(), event_us);
  EXPECT_GT(version.send_us(), event_us);
  EXPECT_LT(version.send_us(), event_us + kSecondUs);
}

TEST_F(ControllerTest, TimesThePhasesOfEachVersion) {
  const int64_t event_us = cluster_->get_time_us();
  cluster_->set_topology(make_config().topology);
  std::map<RouterId, int64_t> receipts_us;
  cluster_->run_epochs(0.5, [&] {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      if (cluster_->get_router(router).get_newest_version() < 2) continue;
      receipts_us.try_emplace(router, cluster_->get_time_us());
    }
  });
  // After two further versions, only a stored version holds the timeline of version 2.
  for (int index = 0; index < 2; ++index) {
    cluster_->set_topology(make_config().topology);
    cluster_->run_epochs(0.5);
  }
  EXPECT_GT(cluster_->get_status().timelines(0).version(), 2);
  const pb::VersionTimeline timeline = cluster_->list_versions().at(1).timeline();
  std::vector<int64_t> times_us;
  for (const auto& [router, time_us] : receipts_us) times_us.push_back(time_us);
  std::ranges::sort(times_us);
  constexpr double kStepUs = 50 * kMillisecondUs;  // Each message takes one step of the model.
  EXPECT_NEAR(timeline.detected_us(), event_us, kStepUs);
  EXPECT_GT(timeline.solved_us(), timeline.detected_us());
  EXPECT_GT(timeline.committed_us(), timeline.solved_us());
  EXPECT_GT(timeline.sent_us(), timeline.committed_us());
  EXPECT_NEAR(timeline.delivered_p50_us(), times_us.at(5), kStepUs);
  EXPECT_NEAR(timeline.delivered_p90_us(), times_us.at(10), kStepUs);
  EXPECT_NEAR(timeline.delivered_max_us(), times_us.at(11), kStepUs);
  EXPECT_EQ(receipts_us[timeline.slowest_router()], times_us.back());
  EXPECT_EQ(find_last_timeline(cluster_->get_status())->version(), 4);
}

TEST_F(ControllerTest, VersionIsSentDuringItsCommitIfAllControllersSkipItsNumber) {
  for (const bool has_former_controller : {false, true}) {
    ControllerConfig config = make_config();
    config.controller_count += has_former_controller ? 1 : 0;  // The fourth writes no key.
    start_cluster(config);
    cluster_->set_etcd_write_delay(5 * kSecondUs);
    cluster_->set_topology(config.topology);
    cluster_->run_epochs(0.5);
    const pb::VersionTimeline timeline = cluster_->list_versions().at(1).timeline();
    EXPECT_GE(timeline.committed_us(), timeline.solved_us() + 5 * kSecondUs);
    EXPECT_EQ(timeline.sent_us() > timeline.committed_us(), has_former_controller);
  }
}

TEST_F(ControllerTest, NextLeaderSkipsTheOneNumberThatAStalledLeaderMaySend) {
  for (const bool has_sent_version : {false, true}) {
    start_cluster(make_config());
    const NodeId leader = cluster_->get_leader();
    cluster_->set_etcd_write_delay(kSecondUs * 3600);
    for (int event = 0; has_sent_version && event < 2; ++event) {
      cluster_->set_topology(make_config().topology);
      run_without_gaps(0.2);
      EXPECT_EQ(cluster_->get_router(kSource).get_newest_version(), 2);
      EXPECT_EQ(cluster_->list_versions().back().version(), 2);
    }
    cluster_->set_etcd_write_delay(0);
    cluster_->set_partitioned(leader, true);
    cluster_->set_topology(make_config().topology);
    run_without_gaps(0.5);
    // The next leader cannot tell an unused number from one whose version is still on its way.
    EXPECT_EQ(cluster_->get_router(kSource).get_newest_version(), has_sent_version ? 4 : 3);
    EXPECT_EQ(cluster_->get_status().versions_size(), 1);
  }
}

TEST_F(ControllerTest, RoutersWithALaterNumberDoNotProveThatAnOwnVersionIsSaved) {
  const NodeId leader = cluster_->get_leader();
  cluster_->set_etcd_write_delay(3600 * kSecondUs);
  cluster_->set_shard_quorum(0, false);
  cluster_->set_topology(make_config().topology);
  cluster_->run_epochs(0.2);
  for (NodeId router{Role::kRouter, kCoreCount}; router.index < kRouterCount; ++router.index) {
    cluster_->set_partitioned(router, true);
    pb::RouterReport report = cluster_->get_router(router.index).make_report(false);
    report.set_newest_version(3);  // As from the next leader.
    cluster_->deliver_message(router, leader, make_message(Channel::kControl, report));
  }
  cluster_->run_epochs(0.2);
  EXPECT_EQ(cluster_->get_router(kCore).get_newest_version(), 1);
  cluster_->set_shard_quorum(0, true);
  cluster_->run_epochs(0.2);
  EXPECT_EQ(cluster_->get_router(kCore).get_newest_version(), 2);
}

TEST_F(ControllerTest, NewLeaderSupersedesUnknownVersionsBeforeAKeyRotation) {
  cluster_->set_partitioned(cluster_->get_leader(), true);
  cluster_->run_epochs(0.2);
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 0; router < kRouterCount; ++router)
    cluster_->get_router(router).add_hash_key(2);
  run_without_gaps(1);
  const pb::VersionInfo restore = find_version("restore").value();
  EXPECT_EQ(restore.hash_keys().next_key_id(), 0);
  EXPECT_GT(find_version("key_rotation").value().version(), restore.version());
}

TEST_F(ControllerTest, TimelineNamesRouterThatNeverAcknowledges) {
  cluster_->set_partitioned({Role::kRouter, kTarget}, true);
  cluster_->set_topology(make_config().topology);
  cluster_->run_epochs(0.6);
  const pb::VersionTimeline timeline = cluster_->list_versions().at(1).timeline();
  EXPECT_NE(timeline.delivered_p90_us(), 0);
  EXPECT_EQ(timeline.delivered_max_us(), 0);
  EXPECT_EQ(timeline.slowest_router(), kTarget);
}

TEST_F(ControllerTest, AnswersSurgeBeforeAnyTableOverflows) {
  const int64_t surge_us = cluster_->get_time_us();
  start_surge();
  run_without_gaps(3);
  EXPECT_LT(find_version("load").value().send_us(), surge_us + 3 * kSecondUs);
  EXPECT_EQ(cluster_->sum_shed_counts(), 0);
  EXPECT_EQ(cluster_->get_status().versions_size(), 1);
}

TEST_F(ControllerTest, BoundaryVersionsLetTheSameSurgeOverflow) {
  ControllerConfig config = make_config();
  config.cuts_over_at_epoch_boundaries = true;
  start_cluster(config);
  start_surge();
  run_without_gaps(3);
  EXPECT_GT(cluster_->sum_shed_counts(), 0);
  EXPECT_EQ(cluster_->list_versions().at(1).cutover_us() % config.timing.epoch_us, 0);
}

TEST_F(ControllerTest, LearnsSkewedLoadWithoutPrior) {
  ControllerConfig config = make_config();
  std::vector<Demand> demands = std::exchange(config.demands, {});
  demands[0].flow_count = 250'000;
  cluster_ = std::make_unique<ModelCluster>(config, demands);
  run_without_gaps(1);
  const double first_epoch_count = cluster_->sum_shed_counts();
  run_without_gaps(4);
  EXPECT_GT(cluster_->list_versions().size(), 1);
  EXPECT_EQ(cluster_->sum_shed_counts(), first_epoch_count);
}

TEST_F(ControllerTest, ReportsNoUtilizationAndNoAdviceWithoutDemandsAndTraffic) {
  ControllerConfig config = make_config();
  config.demands.clear();
  config.record_budgets[kSource] = 100;
  start_cluster(config);
  const pb::ControllerStatus status = cluster_->get_status();
  EXPECT_EQ(status.versions(0).peak_utilization(), 0);
  for (const pb::RouterStatus& router : status.routers()) {
    EXPECT_EQ(router.expected_utilization(), 0);
    EXPECT_EQ(router.needed_budget(), 0);
  }
  EXPECT_EQ(compute_min_coverage(), 1);
}

TEST_F(ControllerTest, DeliveriesOfTwentySecondsLeaveRoutersReachable) {
  const ControllerConfig config = make_config();
  cluster_ = std::make_unique<ModelCluster>(
      config, config.demands,
      ModelOptions{.min_delivery_us = 15 * kSecondUs, .max_delivery_us = 20 * kSecondUs});
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(1.5);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
  EXPECT_FALSE(find_version("restore"));
}

TEST_F(ControllerTest, RolloutsDoNotWaitForRetiredRouter) {
  ControllerConfig config = make_config();
  config.retired_routers = {kCore};
  start_cluster(config);
  cluster_->set_partitioned(kCoreNode, true);
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 1; router < kRouterCount; ++router)
    cluster_->get_router(router).add_hash_key(2);
  cluster_->run_epochs(1);
  EXPECT_TRUE(find_version("key_rotation"));
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
}

TEST_F(ControllerTest, RetirementEndsADrainRequest) {
  ControllerConfig config = make_config();
  config.retired_routers = {kCore};
  start_cluster(config);
  for (const RouterId router : {kCore, kSource}) request_drain(cluster_->get_etcd(), router, true);
  cluster_->run_epochs(0.1);
  EXPECT_EQ(read_requests(cluster_->get_etcd()).drained_routers, std::set{kSource});
}

TEST_F(ControllerTest, RouterWithoutRemainingBudgetStaysActive) {
  cluster_->get_router(kCore).exhaust_budget();
  run_without_gaps(0.5);
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "active");
}

TEST_F(ControllerTest, FollowsFeedWhoseIncarnationFalls) {
  cluster_->restart_feed(1000);
  cluster_->run_epochs(0.1);
  cluster_->restart_feed(10);
  cluster_->set_topology(make_config().topology);
  cluster_->run_epochs(0.3);
  EXPECT_EQ(find_version("topology").value().feed_incarnation(), 10);
}

TEST_F(ControllerTest, CutoverFromClockThatWasAheadBlocksNoDeactivation) {
  cluster_->set_controller_clock_offset(kSecondUs * 86'400 * 20);
  cluster_->run_epochs(0.2);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  cluster_->run_epochs(0.03);
  cluster_->set_controller_clock_offset(0);
  cluster_->run_epochs(1);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
}

TEST_F(ControllerTest, DrainsAndReturnsRouterWithoutGap) {
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(0.5);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "drained");

  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/false);
  run_without_gaps(0.5);
  EXPECT_TRUE(find_version("return"));
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "active");
}

TEST_F(ControllerTest, RestoresRangesOfRouterThatMissesVersion) {
  const NodeId source_node{Role::kRouter, kSource};
  cluster_->set_partitioned(source_node, true);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  cluster_->run_epochs(0.03);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/false);
  start_surge();
  run_without_gaps(1);
  const pb::ControllerStatus status = cluster_->get_status();
  EXPECT_EQ(status.routers(kSource).state(), "unreachable");
  ASSERT_EQ(status.versions_size(), 1);
  EXPECT_GT(status.versions(0).version(), 2);
  EXPECT_EQ(cluster_->get_router(kSource).get_newest_version(), 1);

  cluster_->set_partitioned(source_node, false);
  run_without_gaps(1);
  EXPECT_EQ(cluster_->get_status().routers(kSource).state(), "active");
}

TEST_F(ControllerTest, MovesRangesOfSilentRouterOnlyInFencedEpochs) {
  cluster_->set_partitioned(kCoreNode, true);
  run_without_gaps(6);
  const pb::VersionInfo fence = find_version("fence").value();
  EXPECT_EQ(fence.version(), 2);
  const Epoch first_epoch = Timing().get_epoch(fence.cutover_us());
  EXPECT_EQ(fence.cutover_us(), Timing().get_start_us(first_epoch));
  EXPECT_FALSE(is_core_fenced(first_epoch - 1));
  ASSERT_LT(first_epoch, cluster_->get_epoch());
  for (Epoch epoch = first_epoch; epoch < cluster_->get_epoch(); ++epoch) {
    EXPECT_TRUE(are_batches_refused(epoch));
  }
  cluster_->restart_router(kCore);
  EXPECT_EQ(compute_min_coverage(), 1);

  cluster_->set_partitioned(kCoreNode, false);
  run_without_gaps(4);
  EXPECT_FALSE(is_core_fenced(Timing().get_epoch(find_version("return").value().cutover_us())));
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "active");
}

TEST_F(ControllerTest, SlowLeaderClockRefusesNoBatchesOfTheEpochInWhichTheRangesMoved) {
  cluster_->set_controller_clock_offset(-Timing().epoch_us * 6 / 10);
  cluster_->set_partitioned(kCoreNode, true);
  cluster_->run_epochs(7);
  const Epoch first_epoch = Timing().get_epoch(find_version("fence").value().cutover_us());
  EXPECT_FALSE(are_batches_refused(first_epoch));
  EXPECT_TRUE(are_batches_refused(first_epoch + 1));
}

// The routers get the version only in the epoch after that of its cutover.
TEST_F(ControllerTest, LeaderClockOverAnEpochBehindRefusesNoBatchesBeforeTheRangesMoved) {
  cluster_->set_controller_clock_offset(-Timing().epoch_us * 16 / 10);
  cluster_->set_partitioned(kCoreNode, true);
  cluster_->run_epochs(8);
  const Epoch first_epoch = Timing().get_epoch(find_version("fence").value().cutover_us());
  EXPECT_FALSE(are_batches_refused(first_epoch + 1));
  cluster_->run_epochs(2);
  EXPECT_TRUE(are_batches_refused(first_epoch + 2));
}

TEST_F(ControllerTest, FenceAfterAKeyRotationRefusesBatchesOnlyWhileAllPathsAreCovered) {
  fence_core();
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 1; router < kRouterCount; ++router)
    cluster_->get_router(router).add_hash_key(2);
  cluster_->run_epochs(4);
  ASSERT_TRUE(find_version("key_rotation"));
  EXPECT_TRUE(are_batches_refused(cluster_->get_epoch() - 1));

  for (const RouterId router : {kSource, kTarget})
    request_drain(cluster_->get_etcd(), router, true);
  for (int index = 0; index < 6; ++index) {
    cluster_->run_epochs(1);
    EXPECT_FALSE(are_batches_refused(cluster_->get_epoch() - 1));
    EXPECT_TRUE(is_core_fenced(cluster_->get_epoch() - 1));
  }

  for (const RouterId router : {kSource, kTarget})
    request_drain(cluster_->get_etcd(), router, false);
  cluster_->run_epochs(1);
  EXPECT_FALSE(are_batches_refused(cluster_->get_epoch() - 1));
  cluster_->run_epochs(2);
  EXPECT_TRUE(are_batches_refused(cluster_->get_epoch() - 1));
}

TEST_F(ControllerTest, FenceLastsWithoutLeader) {
  fence_core();
  partition_role(Role::kController, true);
  for (int index = 0; index < 5; ++index) {
    cluster_->run_epochs(1);
    EXPECT_TRUE(are_batches_refused(cluster_->get_epoch() - 1));
  }
}

TEST_F(ControllerTest, FenceEndsAlthoughTheLeaderChangesInEveryEpoch) {
  fence_core();
  cluster_->set_partitioned(kCoreNode, false);
  for (int index = 0; index < 3; ++index) {
    const NodeId leader = cluster_->get_leader();
    cluster_->set_partitioned(leader, true);
    run_without_gaps(0.5);
    cluster_->set_partitioned(leader, false);
    run_without_gaps(0.5);
  }
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "active");
  EXPECT_FALSE(is_core_fenced(cluster_->get_epoch() - 1));
}

TEST_F(ControllerTest, RefusesNoBatchesWhileAShardPreventsTheRangesFromMoving) {
  ControllerConfig config = make_config();
  config.shards = ShardLayout(2);
  start_cluster(config);
  for (const uint16_t index : {4, 5}) cluster_->set_partitioned({Role::kCollector, index}, true);
  cluster_->set_partitioned(kCoreNode, true);
  for (int index = 0; index < 7; ++index) {
    cluster_->run_epochs(1);
    EXPECT_FALSE(are_batches_refused(cluster_->get_epoch() - 1));
  }
}

TEST_F(ControllerTest, FenceMovesOnlyTheRangesThatGainAnOwnerOnEveryPath) {
  const std::set<RouterId> routers = {kCore, kSource, kTarget};
  partition_routers(routers, true);
  const double former_share = run_epoch_and_check_paths(routers);
  cluster_->run_epochs(5);
  for (int index = 0; index < 8; ++index)
    EXPECT_LT(run_epoch_and_check_paths(routers), 0.6 * former_share);
  EXPECT_EQ(compute_min_coverage(), 1);
  const Epoch epoch = cluster_->get_epoch() - 1;
  EXPECT_TRUE(get_refused_ranges(epoch, {kSource, kCore, kTarget}).empty());
  EXPECT_FALSE(get_refused_ranges(epoch, {kTarget + 1, kCore, kTarget + 2}).empty());

  partition_routers(routers, false);
  run_without_gaps(3);
  EXPECT_FALSE(is_core_fenced(cluster_->get_epoch() - 1));
}

TEST_F(ControllerTest, RouterOfTheFormerReleaseKeepsAllOrNoneOfItsRanges) {
  const std::set<RouterId> routers = {kCore, kSource, kTarget};
  cluster_->set_former_release(kCoreNode);
  partition_routers(routers, true);
  cluster_->run_epochs(6);
  run_epoch_and_check_paths(routers);
  EXPECT_FALSE(run_epoch_and_check_core_share());
  EXPECT_TRUE(is_core_fenced(cluster_->get_epoch() - 1));
}

TEST_F(ControllerTest, PartlyFencedRouterDelaysAKeyRotation) {
  partition_routers({kCore, kSource, kTarget}, true);
  cluster_->run_epochs(6);
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 0; router < kRouterCount; ++router)
    cluster_->get_router(router).add_hash_key(2);
  cluster_->run_epochs(3);
  EXPECT_FALSE(find_version("key_rotation"));
}

// Their hashes are those of the former key, which no moved range describes.
TEST_F(ControllerTest, NoPartialFenceCutsTheRecordsOfRoutersThatMissedAKeyRotation) {
  for (RouterId router = 0; router < kRouterCount; ++router)
    cluster_->get_router(router).add_hash_key(2);
  cluster_->run_epochs(0.1);
  partition_routers({kCore, kSource, kTarget}, true);
  request_hash_key(cluster_->get_etcd(), 2);
  cluster_->run_epochs(3);
  for (int index = 0; index < 8; ++index) {
    cluster_->run_epochs(1);
    const Epoch epoch = cluster_->get_epoch() - 1;
    ASSERT_EQ(get_hash_key_id(cluster_->get_router(kCore).get_hash_keys(), epoch), 1);
    ASSERT_EQ(get_hash_key_id(cluster_->get_router(kCore + 1).get_hash_keys(), epoch), 2);
    const EpochSnapshotPointer snapshot = cluster_->get_store().read_local(epoch);
    for (const auto& [id, content] : snapshot->objects)
      EXPECT_FALSE(id.kind == ObjectKind::kFence && is_partial_fence(id)) << "epoch " << index;
  }
}

TEST_F(ControllerTest, AllRangesOfStoppedProcessesMove) {
  for (const RouterId router : {kCore, kSource, kTarget})
    cluster_->stop_node({Role::kRouter, router});
  cluster_->run_epochs(6);
  for (const RouterId router : {kCore, kSource, kTarget}) {
    EXPECT_TRUE(are_batches_refused(cluster_->get_epoch() - 1, router));
    cluster_->restart_router(router);
  }
  EXPECT_EQ(cluster_->compute_coverage({kTarget + 1, kCore, kTarget + 2}), 1);
  EXPECT_EQ(cluster_->compute_coverage({kSource, kCore + 1, kTarget}), 1);
}

// A known issue: the model's routers keep recording, as processes do that resume after a crash.
TEST_F(ControllerTest, ResumedProcessKeepsTheRangesThatGainNoOwner) {
  for (const RouterId router : {kCore, kSource, kTarget})
    cluster_->stop_node({Role::kRouter, router});
  cluster_->run_epochs(6);
  const HashRanges refused =
      get_refused_ranges(cluster_->get_epoch() - 1, {kSource, kCore, kTarget});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(refused.empty()), "refused");
}

// The successors reach only the collectors, and later no server.
TEST_F(ControllerTest, SuccessorThatHasSavedAManifestCountsAsSilent) {
  const std::set<RouterId> routers = {kCore, kSource, kTarget};
  for (const RouterId router : routers) cluster_->stop_node({Role::kRouter, router});
  cluster_->run_epochs(2);
  for (const RouterId router : routers) {
    cluster_->get_store().write_quorum(
        {{cluster_->get_epoch() - 1, ObjectKind::kManifest, router}, {}});
  }
  cluster_->run_epochs(6);
  EXPECT_TRUE(find_version("fence"));
  EXPECT_GT(run_epoch_and_check_paths(routers), 0);
}

TEST_F(ControllerTest, ProcessThatEndsDuringAPartitionCountsAsSilent) {
  const std::set<RouterId> routers = {kCore, kSource, kTarget};
  partition_routers(routers, true);
  cluster_->run_epochs(1);
  for (const RouterId router : routers) cluster_->stop_node({Role::kRouter, router});
  cluster_->run_epochs(5);
  EXPECT_GT(run_epoch_and_check_paths(routers), 0);
}

TEST_F(ControllerTest, ShareMovesWholeAlthoughItOverflowsTheOtherTables) {
  ControllerConfig config = make_config();
  for (RouterId router = 0; router < kRouterCount; ++router)
    config.record_budgets[router] = router < kCoreCount ? 130'000 : 15'000;
  start_cluster(config);
  cluster_->set_partitioned(kCoreNode, true);
  cluster_->run_epochs(4);
  EXPECT_TRUE(run_epoch_and_check_core_share());
  EXPECT_LT(find_version("fence").value().min_coverage(), 1);
}

TEST_F(ControllerTest, FencedRouterRegainsThePartOfItsShareThatNoOtherRouterCanOwn) {
  const Context context{kSource, kCore, kTarget};
  const HashRanges share = cluster_->get_router(kCore).get_ranges(context);
  ASSERT_FALSE(share.empty());
  fence_core();
  for (const RouterId router : {kSource, kTarget})
    request_drain(cluster_->get_etcd(), router, true);
  for (int index = 0; index < 5; ++index) {
    cluster_->run_epochs(0.75);
    // The collectors refuse exactly the part of the share that the edge routers record.
    for (const auto& [source, target, flow_count] : make_config().demands) {
      const Context transit{source, kCore, target};
      const HashRanges held = cluster_->get_router(kCore).get_ranges(transit);
      const HashRanges others =
          unite_ranges(cluster_->get_router(source).get_ranges({kNoRouter, source, kCore}),
                       cluster_->get_router(target).get_ranges({kCore, target, kNoRouter}));
      EXPECT_EQ(intersect_ranges(held, others),
                intersect_ranges(held, get_refused_ranges(cluster_->get_epoch(), transit)))
          << "from " << source << " to " << target << " in epoch " << index;
    }
    EXPECT_TRUE(get_refused_ranges(cluster_->get_epoch(), context).empty());
    cluster_->run_epochs(0.25);
  }
  for (const RouterId router : {kSource, kTarget})
    request_drain(cluster_->get_etcd(), router, false);
  cluster_->run_epochs(4);
  EXPECT_TRUE(run_epoch_and_check_core_share());
}

TEST_F(ControllerTest, RangesStayWithTheOtherRoutersIfAReturnIsSavedInAFencedEpoch) {
  fence_core();
  cluster_->set_partitioned(kCoreNode, false);
  cluster_->run_epochs(0.6);
  for (const uint16_t index : {1, 2}) cluster_->set_partitioned({Role::kCollector, index}, true);
  const auto has_fenced_version = [&] {
    return cluster_->get_status().versions(0).fenced_routers_size() == 1;
  };
  cluster_->run_epochs(0.5);
  partition_role(Role::kCollector, false);
  cluster_->run_epochs(0.85);
  EXPECT_TRUE(has_fenced_version());
  cluster_->run_epochs(0.5);
  EXPECT_FALSE(has_fenced_version());
}

TEST_F(ControllerTest, DoesNotFenceRouterWhoseManifestsArrive) {
  cluster_->set_partitioned(kCoreNode, true);
  for (int index = 0; index < 8; ++index) {
    cluster_->get_store().write_quorum({{cluster_->get_epoch() - 1, ObjectKind::kManifest, kCore}});
    cluster_->run_epochs(1);
    EXPECT_FALSE(is_core_fenced(cluster_->get_epoch() - 1));
    EXPECT_FALSE(find_version("fence"));
  }
}

TEST_F(ControllerTest, FencesNoRouterWhileMostAreUnreachableOrReconnecting) {
  const auto run_without_fences = [&](double epoch_count) {
    const Epoch first_epoch = cluster_->get_epoch();
    cluster_->run_epochs(epoch_count);
    for (Epoch epoch = first_epoch; epoch <= cluster_->get_epoch() + 2; ++epoch) {
      EXPECT_FALSE(is_core_fenced(epoch));
    }
    EXPECT_FALSE(find_version("fence"));
  };
  const auto partition_first_routers = [&](RouterId count) {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      cluster_->set_partitioned({Role::kRouter, router}, router < count);
    }
  };
  partition_first_routers(kRouterCount);
  run_without_fences(5);
  partition_first_routers(kRouterCount - 2);
  run_without_fences(4);
  partition_first_routers(1);
  run_without_fences(2);
  cluster_->run_epochs(2);
  EXPECT_TRUE(find_version("fence"));
  cluster_->run_epochs(1);
  EXPECT_TRUE(is_core_fenced(cluster_->get_epoch() - 1));
}

TEST_F(ControllerTest, NewLeaderFinishesRollout) {
  const NodeId former_leader = cluster_->get_leader();
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(0.03);
  ASSERT_EQ(cluster_->get_status().versions_size(), 2);
  cluster_->set_partitioned(former_leader, true);
  run_without_gaps(0.5);
  EXPECT_NE(cluster_->get_leader(), former_leader);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
  EXPECT_EQ(cluster_->list_versions().size(), 2);
}

TEST_F(ControllerTest, NewLeaderMovesAlmostNothingUnderUnchangedLoad) {
  // The configured demands lack this load, so each leader must measure it. The larger flow count
  // exceeds the tables on its paths.
  for (const double flow_count : {250'000, 700'000}) {
    SCOPED_TRACE(flow_count);
    const ControllerConfig config = make_config();
    std::vector<Demand> demands = config.demands;
    demands[0].flow_count = flow_count;
    cluster_ = std::make_unique<ModelCluster>(config, demands);
    cluster_->run_epochs(2);
    const double planned_coverage =
        flow_count < 500'000 ? 1 : solve_offline(config, demands).min_coverage - 0.03;
    double min_coverage = planned_coverage;
    const auto measure_shed_count_per_epoch = [&](double epoch_count) {
      const double initial_count = cluster_->sum_shed_counts();
      const double coverage = run_and_measure_coverage(epoch_count);
      EXPECT_GE(coverage, std::exchange(min_coverage, std::max(min_coverage, coverage)));
      return (cluster_->sum_shed_counts() - initial_count) / epoch_count;
    };
    const double former_shed_count = measure_shed_count_per_epoch(1);
    const size_t former_version_count = cluster_->list_versions().size();
    ASSERT_GT(former_version_count, 1);

    const NodeId former_leader = cluster_->get_leader();
    cluster_->set_partitioned(former_leader, true);
    EXPECT_LT(measure_shed_count_per_epoch(2), former_shed_count + 0.005 * flow_count);
    ASSERT_NE(cluster_->get_leader(), former_leader);
    double moved_share = 0;
    for (const pb::VersionInfo& version : cluster_->list_versions()) {
      if (version.version() > former_version_count) moved_share += version.moved_share();
    }
    EXPECT_LT(moved_share, 0.02);
  }
}

TEST_F(ControllerTest, SteadyOverloadReachesTheOfflinePlanAndMovesOnlyAtBoundaries) {
  ControllerConfig config = make_config();
  std::vector<Demand> demands = config.demands;
  demands[0].flow_count = 700'000;
  const PlanEvaluation offline = solve_offline(config, demands);
  cluster_ = std::make_unique<ModelCluster>(config, demands, ModelOptions{.controller_count = 1});
  cluster_->run_epochs(2);
  const int64_t settled_us = cluster_->get_time_us();
  EXPECT_NEAR(run_and_measure_coverage(2), offline.min_coverage, 0.03);
  for (const pb::VersionInfo& version : cluster_->list_versions()) {
    if (version.commit_us() < settled_us) continue;
    EXPECT_EQ(version.cutover_us() % config.timing.epoch_us, 0);
  }
  const pb::PlanAlternatives alternatives = cluster_->get_status().alternatives();
  EXPECT_NEAR(alternatives.total_coverage(), offline.total_coverage, 0.02);
  EXPECT_GE(alternatives.total_coverage_with_cap_0(), alternatives.total_coverage());
}

// The surge exceeds the tables on its paths, and ends after the decision for the next epoch.
TEST_F(ControllerTest, PlanForASurgeEndsWithIt) {
  for (const double surge_epoch_count : {0.63, 2.63}) {
    SCOPED_TRACE(surge_epoch_count);
    start_cluster(make_config());
    cluster_->run_epochs(1.0 / 3);
    cluster_->set_surge({{kSource, kTarget, 900'000}, {kSource, kTarget + 1, 900'000}});
    cluster_->run_epochs(surge_epoch_count);
    const bool has_gap = compute_min_coverage() < 1;
    EXPECT_EQ(has_gap, surge_epoch_count > 1);
    cluster_->set_surge({});
    cluster_->run_epochs(0.04);  // Until the next epoch has begun.
    if (has_gap) {
      // These routers hold no standby entries, so the gaps last until the next version arrives.
      // surge_end_test has tables with such entries.
      EXPECT_NONFATAL_FAILURE(run_without_gaps(0.21), "run_and_measure_coverage");
    } else {
      run_without_gaps(0.21);
    }
    run_without_gaps(1);
  }
}

TEST_F(ControllerTest, TakesOverAndAnswersLinkEventBeforeTheLeaseExpires) {
  const int64_t first_send_us = cluster_->list_versions().at(0).send_us();
  const int64_t loss_us = cluster_->get_time_us();
  cluster_->set_partitioned(cluster_->get_leader(), true);
  cluster_->set_topology(make_config().topology);
  run_without_gaps(0.2);
  EXPECT_LT(find_version("topology").value().send_us(),
            loss_us + make_config().get_lease_seconds() * kSecondUs);
  EXPECT_EQ(cluster_->list_versions().at(0).send_us(), first_send_us);
}

TEST_F(ControllerTest, RestartedControllersContinueTheRepairWhileRoutersReconnect) {
  start_surge();
  while (!find_version("load")) cluster_->run_step();
  cluster_->run_epochs(0.01);
  for (uint16_t index = 0; index < 3; ++index) cluster_->restart_controller(index);
  for (RouterId router = 0; router < kRouterCount; router += 2) {
    cluster_->set_partitioned({Role::kRouter, router}, true);
  }
  cluster_->run_epochs(0.07);
  for (RouterId router = 0; router < kRouterCount; ++router) {
    cluster_->set_partitioned({Role::kRouter, router}, false);
  }
  run_without_gaps(1);
  EXPECT_FALSE(find_version("restore"));
  EXPECT_EQ(cluster_->sum_shed_counts(), 0);
}

// Each event takes a version that keeps the ranges, and waits behind the drain's version.
TEST_F(ControllerTest, AnswersSurgeAtOnceBesideAFlappingLink) {
  std::vector<int64_t> event_times_us;
  const auto flap_link = [&](int event_count) {
    for (int index = 0; index < event_count; ++index) {
      event_times_us.push_back(cluster_->get_time_us());
      cluster_->set_topology(make_config().topology);
      run_without_gaps(0.25 / 60);
    }
  };
  request_drain(cluster_->get_etcd(), kRouterCount - 1, /*is_drained=*/true);
  flap_link(12);
  const int64_t surge_us = cluster_->get_time_us();
  start_surge();
  flap_link(80);
  cluster_->run_epochs(0.1);
  EXPECT_LT(find_version("load").value().send_us(), surge_us + 3 * kSecondUs);
  size_t event_count = 0;
  for (const pb::VersionInfo& version : cluster_->list_versions()) {
    for (; event_count < version.link_event_count(); ++event_count) {
      EXPECT_LT(version.send_us(), event_times_us[event_count] + 2 * kSecondUs) << event_count;
    }
  }
  EXPECT_EQ(event_count, event_times_us.size());
}

// kCore keeps reporting, but never acknowledges the version that takes its ranges.
TEST_F(ControllerTest, ActiveVersionsStayWithinTheLimitWhileARolloutIsBlocked) {
  cluster_->get_router(kCore).set_ignores_assignments(true);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  size_t max_active_count = 0;
  for (int index = 0; index < 80; ++index) {
    request_drain(cluster_->get_etcd(), kCore + 1, /*is_drained=*/index / 2 % 2 == 0);
    cluster_->set_topology(make_config().topology);
    cluster_->run_epochs(0.5 / 60, [&] {
      EXPECT_EQ(compute_min_coverage(), 1);
      max_active_count =
          std::max(max_active_count, read_active_versions(cluster_->get_etcd()).size());
    });
  }
  EXPECT_LE(max_active_count, kMaxActiveVersionCount);
  EXPECT_TRUE(
      std::ranges::any_of(cluster_->list_versions(), &pb::VersionInfo::only_removes_ranges));
  run_without_gaps(0.5);
  EXPECT_EQ(cluster_->get_status().versions_size(), 1);
  EXPECT_EQ(cluster_->get_status().versions(0).link_event_count(), 80);
}

class TwoShardControllerTest : public ControllerTest {
 protected:
  void SetUp() override {
    ControllerConfig config = make_config();
    config.shards = ShardLayout(2);
    start_cluster(config);
  }

  // The numbers that the shard has saved, each with all of its contents.
  std::map<uint32_t, std::set<std::string>> list_contents(uint16_t shard) const {
    std::map<uint32_t, std::set<std::string>> contents;
    for (const auto& snapshot : cluster_->get_store(shard).select_epochs(0, UINT64_MAX)) {
      for (const StoredObject& object : snapshot->objects) {
        if (object.id.kind != ObjectKind::kVersion) continue;
        contents[object.id.sequence].emplace(object.content.view());
      }
    }
    return contents;
  }
};

TEST_F(TwoShardControllerTest, ShardWithoutAQuorumDelaysNoRepairAndCatchesUp) {
  cluster_->set_shard_quorum(1, false);
  const int64_t surge_us = cluster_->get_time_us();
  start_surge();
  run_without_gaps(4);
  EXPECT_LT(find_version("load").value().send_us(), surge_us + 3 * kSecondUs);
  EXPECT_EQ(cluster_->sum_shed_counts(), 0);
  EXPECT_EQ(list_contents(1).size(), 1);
  cluster_->set_shard_quorum(1, true);
  cluster_->run_epochs(0.1);
  EXPECT_EQ(list_contents(1), list_contents(0));
}

TEST_F(TwoShardControllerTest, FenceWaitsForEveryShardAndBlocksNoRepair) {
  cluster_->set_shard_quorum(1, false);
  cluster_->set_partitioned(kCoreNode, true);
  cluster_->run_epochs(6);
  start_surge();
  cluster_->run_epochs(0.1);
  EXPECT_NE(find_version("load").value().send_us(), 0);
  EXPECT_FALSE(find_version("fence"));
  cluster_->set_surge({});
  cluster_->set_shard_quorum(1, true);
  cluster_->run_epochs(3);
  EXPECT_TRUE(are_batches_refused(cluster_->get_epoch() - 1));
}

// The shard fails too shortly before the fence for the leader to notice.
TEST_F(TwoShardControllerTest, FenceThatIsPlannedAsAShardFailsBlocksNoRepair) {
  // The model is deterministic, so a first run gives the time of the fence.
  cluster_->set_partitioned(kCoreNode, true);
  cluster_->run_epochs(6);
  const int64_t fence_us = find_version("fence").value().commit_us();
  SetUp();
  cluster_->set_partitioned(kCoreNode, true);
  while (cluster_->get_time_us() < fence_us - kSecondUs) cluster_->run_step();
  cluster_->set_shard_quorum(1, false);
  cluster_->run_epochs(1);
  cluster_->set_topology(make_config().topology);
  run_without_gaps(0.1);
  EXPECT_EQ(cluster_->get_status().versions().rbegin()->link_event_count(), 1);
  // No router has received the fence's version, and no leader sends it later.
  for (uint16_t index = 0; index < 3; ++index) cluster_->restart_controller(index);
  cluster_->run_epochs(1);
  EXPECT_FALSE(run_epoch_and_check_core_share());
  cluster_->set_shard_quorum(1, true);
  cluster_->run_epochs(5);
  EXPECT_TRUE(run_epoch_and_check_core_share());
}

// The next leader must know both.
TEST_F(TwoShardControllerTest, FenceAndItsWithdrawalWaitForTheirCommits) {
  const auto start_outage = [&] {
    cluster_->set_etcd_write_delay(2 * kSecondUs);
    cluster_->set_partitioned(kCoreNode, true);
  };
  const auto expect_send_after_commit = [](const pb::VersionInfo& info) {
    EXPECT_GT(info.timeline().committed_us(), 0);
    EXPECT_GT(info.timeline().sent_us(), info.timeline().committed_us());
  };
  start_outage();
  cluster_->run_epochs(6);
  const pb::VersionInfo fence = find_version("fence").value();
  expect_send_after_commit(fence);
  SetUp();
  start_outage();
  while (cluster_->get_time_us() < fence.commit_us() - kSecondUs) cluster_->run_step();
  cluster_->set_shard_quorum(1, false);
  cluster_->run_epochs(1);
  const pb::VersionInfo withdrawal = cluster_->list_versions().back();
  EXPECT_EQ(withdrawal.withdrawn_version(), fence.version());
  expect_send_after_commit(withdrawal);
}

TEST_F(TwoShardControllerTest, ReturnThatIsPlannedAsAShardFailsBlocksNoRepair) {
  const auto start_return = [&] {
    fence_core();
    cluster_->set_partitioned(kCoreNode, false);
  };
  start_return();
  cluster_->run_epochs(2);
  const int64_t return_us = find_version("return").value().commit_us();
  SetUp();
  start_return();
  while (cluster_->get_time_us() < return_us - kSecondUs) cluster_->run_step();
  cluster_->set_shard_quorum(1, false);
  cluster_->set_topology(make_config().topology);
  run_without_gaps(1);
  cluster_->set_topology(make_config().topology);
  run_without_gaps(0.1);
  EXPECT_EQ(cluster_->get_status().versions().rbegin()->link_event_count(), 2);
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "fenced");
  cluster_->set_shard_quorum(1, true);
  run_without_gaps(3);
  EXPECT_EQ(cluster_->get_status().routers(kCore).state(), "active");
}

TEST_F(TwoShardControllerTest, ReturningShardConfirmsOnlyTheCurrentVersionWithoutALeader) {
  cluster_->set_shard_quorum(0, false);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(0.5);
  ASSERT_EQ(cluster_->get_router(kCore).get_oldest_version(), 2);
  partition_role(Role::kController, true);
  cluster_->set_shard_quorum(1, false);
  cluster_->set_shard_quorum(0, true);
  cluster_->restart_router(kCore);
  cluster_->run_epochs(1);
  EXPECT_EQ(cluster_->get_router(kCore).get_newest_version(), 0);
  cluster_->set_shard_quorum(1, true);
  cluster_->run_epochs(0.1);
  EXPECT_EQ(cluster_->get_router(kCore).get_newest_version(), 2);
}

// Only shard 1 has version 2, no router has received it, and etcd returns to the time before it.
TEST_F(TwoShardControllerTest, NoNumberHasTwoContentsAfterARestoreBesideASilentShard) {
  EtcdClient& etcd = cluster_->get_etcd();
  cluster_->set_shard_quorum(0, false);
  cluster_->set_topology(make_config().topology);
  while (!list_contents(1).contains(2)) cluster_->run_step();
  for (uint16_t index = 0; index < 3; ++index) cluster_->restart_controller(index);
  etcd.run_transaction({.deletions = {make_prefix_range("/flowstitch/v1/versions/0000000002")}});
  cluster_->set_shard_quorum(1, false);
  cluster_->set_shard_quorum(0, true);
  request_drain(etcd, kCore, /*is_drained=*/true);
  run_without_gaps(1);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
  cluster_->set_shard_quorum(1, true);
  cluster_->run_epochs(1);
  for (const auto& [number, contents] : list_contents(1)) EXPECT_EQ(contents.size(), 1) << number;
}

TEST_F(ControllerTest, SendsNoVersionBeforeCollectorsSaveIt) {
  partition_role(Role::kCollector, true);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  cluster_->run_epochs(4);
  EXPECT_EQ(cluster_->get_router(kCore).get_newest_version(), 1);
  partition_role(Role::kCollector, false);
  run_without_gaps(1);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
}

TEST_F(ControllerTest, RestartedRouterConfirmsVersionWithLeaderAlone) {
  partition_role(Role::kCollector, true);
  cluster_->restart_router(kSource);
  EXPECT_LT(compute_min_coverage(), 1);
  cluster_->run_epochs(0.2);
  EXPECT_EQ(compute_min_coverage(), 1);
}

TEST_F(ControllerTest, VersionOutlivesRetentionWithoutLeader) {
  partition_role(Role::kController, true);
  for (int index = 0; index < 6; ++index) {
    cluster_->run_epochs(1);
    for (Epoch age = 2; age < 8; ++age) {
      cluster_->get_store().remove_epoch(cluster_->get_epoch() - age);
    }
  }
  cluster_->restart_router(kSource);
  cluster_->run_epochs(0.05);
  EXPECT_EQ(compute_min_coverage(), 1);
}

TEST_F(ControllerTest, LeaderSavesVersionAgainAfterShardLostIt) {
  for (Epoch age = 0; age < 8; ++age) {
    cluster_->get_store().remove_epoch(cluster_->get_epoch() - age);
  }
  ASSERT_TRUE(cluster_->list_versions().empty());
  cluster_->run_epochs(1);
  EXPECT_EQ(cluster_->list_versions().size(), 1);
}

TEST_F(ControllerTest, RotatesKeyOnlyOnceEveryRouterHoldsIt) {
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 1; router < kRouterCount; ++router) {
    cluster_->get_router(router).add_hash_key(2);
  }
  cluster_->run_epochs(2);
  EXPECT_FALSE(find_version("key_rotation"));
  EXPECT_EQ(cluster_->get_status().requested_hash_key_id(), 2);

  cluster_->get_router(0).add_hash_key(2);
  run_without_gaps(0.5);
  for (RouterId router = 0; router < kRouterCount; ++router) {
    const pb::HashKeySchedule& schedule = cluster_->get_router(router).get_hash_keys();
    EXPECT_EQ(get_hash_key_id(schedule, cluster_->get_epoch() + 1), 1);
    EXPECT_EQ(get_hash_key_id(schedule, cluster_->get_epoch() + 2), 2);
  }
  EXPECT_EQ(find_version("key_rotation").value().next_key_version(),
            find_version("next_key").value().version());
}

TEST_F(ControllerTest, RotationWaitsForTheEndOfARolloutAndMovesNoRange) {
  for (RouterId router = 0; router < kRouterCount; ++router) {
    cluster_->get_router(router).add_hash_key(2);
  }
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(0.03);
  ASSERT_EQ(cluster_->get_status().versions_size(), 2);
  request_hash_key(cluster_->get_etcd(), 2);
  cluster_->run_epochs(1, [&] {
    const pb::ControllerStatus status = cluster_->get_status();
    if (status.versions(0).version() == 1) {
      EXPECT_EQ(status.versions().rbegin()->hash_keys().next_key_id(), 0);
    }
  });
  EXPECT_EQ(find_version("key_rotation").value().moved_share(), 0);
}

TEST_F(ControllerTest, RecoversVersionsFromCollectorsAfterEtcdLostThem) {
  request_hash_key(cluster_->get_etcd(), 2);
  for (RouterId router = 0; router < kRouterCount; ++router) {
    cluster_->get_router(router).add_hash_key(2);
  }
  cluster_->run_epochs(4);
  cluster_->get_etcd().run_transaction({.deletions = {make_prefix_range("/")}});
  run_without_gaps(1);
  request_drain(cluster_->get_etcd(), kCore, /*is_drained=*/true);
  run_without_gaps(1);
  EXPECT_FALSE(cluster_->get_router(kCore).has_ranges());
  EXPECT_EQ(find_version("drain").value().version(),
            find_version("key_rotation").value().version() + 2);
  EXPECT_EQ(get_hash_key_id(cluster_->get_router(kCore).get_hash_keys(), cluster_->get_epoch()), 2);
}

}  // namespace
}  // namespace flowstitch::controller
