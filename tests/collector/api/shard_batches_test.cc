// The coverage that shard 0 states, depending on what shard 1 holds.
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

#include "collector/api/coverage_peers.h"
#include "collector/api/coverage_routes.h"
#include "collector/api/shard_batches.h"
#include "collector/api/shard_retention.h"
#include "collector/coverage/coverage_steps.h"
#include "common/base/error.h"
#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

class ShardBatchesTest : public testing::Test, protected LineNetwork {
 protected:
  ShardBatchesTest() {
    transit_manifest.add_batches()->set_shard(1);
    inputs.save_objects(store);
    save_remote_batch();
  }

  void save_remote_batch() { remote_.store.write_quorum({{kEpoch, ObjectKind::kBatch, 1, 1}}); }

  void call_remote_shard(uint16_t /*shard*/, const ApiRequest& request, const ByteSink& sink) {
    if (refuses_requests_ && (request.get_flag("quorum") || request.get_flag("batch_counts"))) {
      throw InputError("unknown parameter");
    }
    if (request.path != "/v1/replica") {
      return sink(
          std::ranges::find(remote_routes_, request.path, &ApiRoute::path)->handle(request).body);
    }
    // The nearest replica is cut off, so it answers only requests that need no quorum.
    const Epoch first = request.get_flag("quorum") ? remote_.store.get_first_served_epoch() : 0;
    sink(
        nlohmann::json{{"first_continuous_epoch", first}, {"oldest_us", oldest_remote_us_}}.dump());
  }

  double read_min_coverage() const {
    return coverage_.get_period_coverage({kEpoch, kEpoch}).min_coverage;
  }

  Deployment deployment_{.routers = {{"a"}, {"b"}, {"c"}},
                         .collectors = std::vector<CollectorConfig>(size_t{2} * kReplicaCount)};
  LineNetwork remote_;
  ApiContext remote_context_{deployment_, kReplicaCount, remote_.store, history_builder,
                             get_time_us};
  MergeService remote_merges_{kTiming, remote_.store, history_builder};
  ApiRoutes remote_routes_ =
      make_coverage_peer_routes(remote_context_, remote_merges_, remote_.periods);
  ApiContext context_{deployment_, 0,
                      store,       history_builder,
                      get_time_us, std::bind_front(&ShardBatchesTest::call_remote_shard, this)};
  ClusterCoverage coverage_{context_, periods};
  int64_t oldest_remote_us_ = kTiming.get_start_us(kFirstTimedEpoch);
  bool refuses_requests_ = false;
};

TEST_F(ShardBatchesTest, AQueryClaimsNoBatchThatAnotherShardLacks) {
  EXPECT_EQ(read_min_coverage(), 1);
  remote_.store.remove_epoch(kEpoch);
  EXPECT_EQ(read_min_coverage(), 0.5);
  EXPECT_EQ(summaries.get_summary(kEpoch)->gaps().size(), 1);
  save_remote_batch();
  EXPECT_EQ(read_min_coverage(), 1);
}

TEST_F(ShardBatchesTest, ThePeriodicCheckRevisesReportsAndSavedBlocks) {
  now_us = kTiming.get_end_us(kEpoch + 100);
  ASSERT_TRUE(periods.prepare_block(kEpoch));
  remote_.store.remove_epoch(kEpoch);
  const RetentionMonitor retention(context_);
  make_batch_check_step(context_, periods, retention).run_task({});
  const CoveragePeriod period = periods.read_period({kEpoch, kEpoch + kBlockEpochCount - 1});
  EXPECT_FALSE(period.sum_range({kEpoch, kEpoch}).is_complete);
  EXPECT_EQ(reports.get_report(kEpoch)->get_summary().gaps().at(0).reason(),
            pb::Gap::MISSING_BATCH);
}

TEST_F(ShardBatchesTest, ARestartedCollectorKnowsOfTheLossWithoutAskingTheOtherShard) {
  const auto read_after_restart = [&] {
    CoverageSteps steps(reports, summaries, periods);
    for (const Step& step : steps.make_steps()) {
      if (step.name == std::string("summary_file")) step.run_task({});
    }
    ReportService restarted({kTiming, 3}, store, history_builder, get_time_us);
    return get_min_coverage(restarted.get_report(kEpoch)->get_summary());
  };
  remote_.store.remove_epoch(kEpoch);
  ASSERT_EQ(read_min_coverage(), 0.5);
  EXPECT_EQ(read_after_restart(), 0.5);
  save_remote_batch();
  ASSERT_EQ(read_min_coverage(), 1);
  EXPECT_EQ(read_after_restart(), 1);
}

TEST_F(ShardBatchesTest, DoesNotTrustTheManifestsIfAShardRefusesTheCheck) {
  refuses_requests_ = true;
  now_us = kTiming.get_end_us(kEpoch + 100);
  EXPECT_THROW(read_min_coverage(), InputError);
}

TEST_F(ShardBatchesTest, LearnsAnExpiryOnlyFromAReplicaWithAQuorum) {
  now_us = kTiming.get_end_us(kEpoch + 100);
  remote_.store.set_first_served_epoch(kEpoch + 1);
  EXPECT_EQ(find_first_retained_epoch(context_, kEpoch), kEpoch + 1);
}

TEST_F(ShardBatchesTest, TheEmptyFirstEpochsOfAnAddedShardHaveNotExpired) {
  now_us = kTiming.get_end_us(kEpoch + 100);
  deployment_.collectors[kReplicaCount].first_epoch = kEpoch + 5;
  oldest_remote_us_ = kTiming.get_start_us(kEpoch + 7);
  remote_routes_.push_back({.path = "/v1/epochs", .handle = [](const ApiRequest&) {
                              return ApiResponse{R"({"epochs":[]})"};
                            }});
  EXPECT_EQ(find_first_retained_epoch(context_, kEpoch), kEpoch);
}

TEST_F(ShardBatchesTest, AnAddedShardRefusesADefaultPeriodThatBeginsBeforeIt) {
  deployment_.collectors[kReplicaCount].first_epoch = kEpoch + 5;
  const ApiContext added{deployment_,     kReplicaCount, remote_.store,
                         history_builder, get_time_us,   context_.call_shard};
  const ApiRoutes routes = refuse_epochs_before_shard(
      added, {{.path = "/v1/links", .handle = [](const ApiRequest&) { return ApiResponse{}; }}},
      /*default_epoch_count=*/15);
  now_us = kTiming.get_start_us(kEpoch + 7);
  EXPECT_THROW(routes[0].handle({}), UnavailableError);
  now_us = kTiming.get_start_us(kEpoch + 20);
  EXPECT_NO_THROW(routes[0].handle({}));
}

}  // namespace
}  // namespace flowstitch::collector
