// The coverage that a query states in a network whose reports take long.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "collector/api/coverage_routes.h"
#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

class AvailableCoverageTest : public testing::Test, protected LineNetwork {
 protected:
  AvailableCoverageTest() {
    now_us += 2 * kSecondUs;
    pipeline.set_steps({summaries.make_requested_report_step()}, store, get_time_us);
  }

  // Checks that the call computes no report.
  nlohmann::json read_coverage(const EpochRange& range = {kEpoch, kEpoch}) {
    const double report_count = get_report_count(reports);
    const std::string text = coverage_.get_available_coverage(range).json;
    EXPECT_EQ(get_report_count(reports), report_count);
    return nlohmann::json::parse(text);
  }

  void run_requested_reports() {
    while (pipeline.run_due_task(Worker::kReport) == 0) {
    }
  }

  // Returns the bound that a query states between the arrival of `id` and the next report.
  double read_bound_after(const ObjectId& id) {
    inputs.save_objects(store);
    EXPECT_EQ(get_min_coverage(*summaries.get_summary(kEpoch)), 1);
    store.write_quorum({id});
    return read_coverage()["min_coverage"];
  }

  Deployment deployment_{.routers = std::vector<RouterConfig>(kMaxInlineReportRouterCount + 1),
                         .collectors = std::vector<CollectorConfig>(kReplicaCount)};
  ApiContext context_{deployment_, 0, store, history_builder, get_time_us};
  ClusterCoverage coverage_{context_, periods};
};

TEST_F(AvailableCoverageTest, IsZeroUntilThePipelineHasComputedAReport) {
  inputs.save_objects(store);
  const nlohmann::json pending = read_coverage();
  EXPECT_EQ(pending["min_coverage"], 0);
  EXPECT_EQ(pending["pending_epoch_count"], 1);
  EXPECT_EQ(pending["is_final"], false);
  run_requested_reports();
  EXPECT_EQ(read_coverage()["min_coverage"], 1);
  EXPECT_EQ(read_coverage()["is_final"], true);
}

TEST_F(AvailableCoverageTest, KeepsTheEarlierBoundUntilALateManifestIsReported) {
  auto late_manifest = inputs.manifests.extract(1);
  inputs.save_objects(store);
  summaries.get_summary(kEpoch);
  inputs.manifests.insert(std::move(late_manifest));
  inputs.save_objects(store);
  EXPECT_EQ(read_coverage()["min_listed_coverage"], 0.5);
  EXPECT_EQ(read_coverage()["is_final"], false);
  run_requested_reports();
  EXPECT_EQ(read_coverage()["min_listed_coverage"], 1);
}

TEST_F(AvailableCoverageTest, CachesNoBlockWithAnEarlierBound) {
  const Epoch first = kEpoch / kBlockEpochCount * kBlockEpochCount;
  const EpochRange block{first, first + kBlockEpochCount - 1};
  now_us = kTiming.get_end_us(block.last + 1);
  auto late_manifest = inputs.manifests.extract(1);
  inputs.save_objects(store);
  summaries.get_summary(kEpoch);
  inputs.manifests.insert(std::move(late_manifest));
  inputs.save_objects(store);
  EXPECT_EQ(read_coverage(block)["gap_count"], 1);
  run_requested_reports();
  EXPECT_EQ(read_coverage(block)["gap_count"], 0);
}

TEST_F(AvailableCoverageTest, AnUnreportedManifestRevokesCompleteness) {
  EXPECT_EQ(read_bound_after({kEpoch, ObjectKind::kManifest, 1, /*incarnation=*/99}), 1);
  EXPECT_EQ(read_coverage()["is_complete"], false);
  EXPECT_EQ(read_coverage()["is_final"], false);
}

TEST_F(AvailableCoverageTest, DropsTheBoundWhenAnotherShardHasLostRecords) {
  inputs.save_objects(store);
  summaries.get_summary(kEpoch);
  EXPECT_NE(summaries.find_summary(kEpoch), nullptr);
  periods.get_evidence().set_shard_incomplete(kEpoch, 1, true);
  EXPECT_EQ(summaries.find_summary(kEpoch), nullptr);
}

TEST_F(AvailableCoverageTest, ReplacesTheSummaryOfAnEarlierRelease) {
  inputs.save_objects(store);
  const auto summary = std::make_shared<pb::CoverageSummary>(*summaries.get_summary(kEpoch));
  summary->set_format_version(kCoverageSummaryFormatVersion - 1);
  summaries.get_cache().add_summary(summary);
  const nlohmann::json provisional = read_coverage();
  EXPECT_EQ(provisional["min_coverage"], 1);
  EXPECT_EQ(provisional["is_complete"], false);
  run_requested_reports();
  EXPECT_EQ(read_coverage()["is_complete"], true);
}

TEST_F(AvailableCoverageTest, IgnoresAReportOfObjectsThatTheSnapshotLacks) {
  inputs.save_objects(store);
  summaries.get_summary(kEpoch);
  store.remove_epoch(kEpoch);
  inputs.manifests.erase(1);
  inputs.save_objects(store);
  EXPECT_EQ(read_coverage()["min_listed_coverage"], 0);
}

TEST_F(AvailableCoverageTest, KeepsTheBoundWhenTheRoutingHistoryArrives) {
  inputs.has_history = false;
  EXPECT_EQ(read_bound_after({kEpoch, ObjectKind::kRoutingHistory}), 1);
  EXPECT_EQ(read_coverage()["is_complete"], true);
}

TEST_F(AvailableCoverageTest, DropsTheBoundWhenRecordsBecomeMisdated) {
  EXPECT_EQ(read_bound_after({kEpoch, ObjectKind::kMisdatedList}), 0);
}

TEST_F(AvailableCoverageTest, DropsTheBoundWhenARouterIsFenced) {
  EXPECT_EQ(read_bound_after({.epoch = kEpoch, .kind = ObjectKind::kFence, .sequence = 1}), 0);
}

TEST_F(AvailableCoverageTest, IsComputedAtOnceInASmallNetwork) {
  deployment_.routers.pop_back();
  inputs.save_objects(store);
  EXPECT_EQ(coverage_.get_available_coverage({kEpoch, kEpoch}).min_coverage, 1);
}

}  // namespace
}  // namespace flowstitch::collector
