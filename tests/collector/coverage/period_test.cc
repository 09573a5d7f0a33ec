#include <gtest/gtest.h>

#include <latch>

#include "collector/coverage/coverage_steps.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

pb::CoverageSummaryList fetch_no_summaries(const EpochRange& /*range*/, SummaryUnit /*unit*/) {
  return {};
}

// The services of another process.
struct RestartedServices {
  RestartedServices(LineNetwork& network, ObjectStore& store, PeerSummaryFunction fetch_summaries)
      : reports({LineNetwork::kTiming, 3}, store, network.history_builder, network.get_time_us),
        summaries(reports, store, network.pipeline, {}),
        periods(reports, summaries, store, std::move(fetch_summaries)) {}

  ReportService reports;
  SummaryService summaries;
  PeriodService periods;
};

class PeriodTest : public testing::Test, public LineNetwork {
 protected:
  static constexpr Epoch kEpochCount = 150;
  static constexpr EpochRange kRange{kEpoch - kEpochCount, kEpoch - 1};

  void save_epochs_without_manifests(ObjectStore& destination) const {
    for (Epoch epoch = kRange.first; epoch <= kRange.last; ++epoch) {
      EpochInputs(kTiming, epoch, topology).save_objects(destination);
    }
  }

  void save_late_manifest(Epoch epoch, ObjectStore& destination) const {
    EpochInputs late_inputs(kTiming, epoch, topology);
    late_inputs.add_steady_manifest(0, {}).add_batches()->set_record_count(5);
    late_inputs.save_objects(destination);
  }

  // 400 bytes enter at each edge router, and 100 more in the margins.
  void save_ingress_counters() {
    for (const RouterId edge : {0, 2}) {
      pb::Measurement& measurement = add_counters({kNoRouter, edge, 1}, 400);
      measurement.set_preceding_byte_count(70);
      measurement.set_following_byte_count(30);
    }
    inputs.save_objects(store);
    pipeline.set_steps({summaries.make_byte_count_step()}, store, get_time_us);
    threads.emplace(pipeline);
  }

  std::optional<double> read_byte_coverage(const MergeWait& wait = {std::chrono::minutes(1)}) {
    return sum_figures(periods.read_period({kEpoch, kEpoch}, wait).get_epochs(), 1).byte_coverage;
  }

  static uint64_t read_record_count(PeriodService& service) {
    return sum_figures(service.read_period(kRange).get_epochs(), kEpochCount).record_count;
  }

  std::optional<PipelineThreads> threads;
};

TEST_F(PeriodTest, SumsGapsOverCachedBlocksAndNoticesLateManifests) {
  save_epochs_without_manifests(store);
  EXPECT_EQ(read_record_count(periods), 0);
  save_late_manifest(kEpoch - 100, store);
  EXPECT_EQ(read_record_count(periods), 5);
  EXPECT_EQ(get_report_count(reports), kEpochCount + 1);
  std::vector<uint64_t> epoch_counts(3);
  for (const PeriodGap& gap : periods.read_period({kEpoch - 120, kEpoch}).rank_gaps()) {
    if (gap.total.reason() == pb::Gap::NO_MANIFEST)
      epoch_counts[gap.total.router()] = gap.epoch_count;
  }
  EXPECT_EQ(epoch_counts, (std::vector<uint64_t>{119, 120, 120}));
}

TEST_F(PeriodTest, PreparesOldEpochsAheadOfRequests) {
  for (const Epoch age : {500, 900}) save_late_manifest(kEpoch - age, store);
  CoverageSteps steps(reports, summaries, periods);
  std::vector<Step> undelayed_steps = steps.make_steps();
  for (Step& step : undelayed_steps) step.debounce_us = 0;
  pipeline.set_steps(undelayed_steps, store, get_time_us);
  while (pipeline.run_due_task(Worker::kReport) == 0) continue;
  EXPECT_EQ(get_report_count(reports), 0);
  while (pipeline.run_due_task(Worker::kSummary) == 0) continue;
  EXPECT_EQ(get_report_count(reports), 2);
  EXPECT_EQ(
      periods.list_cached_summaries({kEpoch - 1000, kEpoch}, SummaryUnit::kBlock).blocks_size(), 2);
}

TEST_F(PeriodTest, RecomputesOnlyCorruptAndOutdatedSummariesAfterARestart) {
  constexpr EpochRange kSavedRange{kEpoch - 8, kEpoch - 1};
  save_epochs_without_manifests(store);
  periods.read_period(kSavedRange);
  summaries.get_cache().save_summaries();
  const std::string path = store.get_cache_directory(kEpoch - 2) + "/coverage-summary";
  std::string content = read_file(path);
  content.back() ^= 1;
  write_file(path, content);
  save_late_manifest(kEpoch - 3, store);
  store.remove_epoch(kSavedRange.first);

  RestartedServices restarted(*this, store, fetch_no_summaries);
  const CoveragePeriod period = restarted.periods.read_period(kSavedRange);
  ASSERT_EQ(period.get_epochs().size(), 7);
  for (const EpochFigures& epoch : period.get_epochs()) {
    EXPECT_EQ(epoch.record_count, epoch.epoch == kEpoch - 3 ? 5 : 0);
  }
  EXPECT_EQ(get_report_count(restarted.reports), 2);
}

TEST_F(PeriodTest, AReplacedReplicaCopiesTheSummariesThatMatchItsObjects) {
  save_epochs_without_manifests(store);
  periods.read_period(kRange);
  MemoryObjectStore restored_store;
  save_epochs_without_manifests(restored_store);
  save_late_manifest(kEpoch - 100, restored_store);
  std::atomic<int> fetch_count = 0;
  RestartedServices replaced(*this, restored_store, [&](const EpochRange& range, SummaryUnit unit) {
    ++fetch_count;
    return periods.list_cached_summaries(range, unit);
  });
  EXPECT_EQ(read_record_count(replaced.periods), 5);
  EXPECT_EQ(get_report_count(replaced.reports), 1);
  EXPECT_EQ(fetch_count, 4);  // The blocks, which have not been saved, and the summaries of each.
}

TEST_F(PeriodTest, SavedBlocksReplaceTheSummariesUntilAnEpochChanges) {
  constexpr EpochRange kBlock{kEpoch - 128, kEpoch - 65};
  save_epochs_without_manifests(store);
  periods.read_period(kRange);
  ASSERT_TRUE(periods.prepare_block(kBlock.first));
  const auto list_gaps = [&](PeriodService& service) {
    std::vector<std::pair<std::string, uint64_t>> gaps;
    for (const auto& [total, epoch_count] : service.read_period(kBlock).rank_gaps()) {
      gaps.emplace_back(total.SerializeAsString(), epoch_count);
    }
    return gaps;
  };
  // No summary has a file, and the peer offers only its blocks.
  const auto fetch_blocks = [&](const EpochRange& range, SummaryUnit /*unit*/) {
    return periods.list_cached_summaries(range, SummaryUnit::kBlock);
  };
  MemoryObjectStore restored_store;
  save_epochs_without_manifests(restored_store);
  RestartedServices restarted(*this, store, fetch_no_summaries);
  RestartedServices replaced(*this, restored_store, fetch_blocks);
  ASSERT_FALSE(list_gaps(periods).empty());
  for (RestartedServices* services : {&restarted, &replaced}) {
    EXPECT_EQ(list_gaps(services->periods), list_gaps(periods));
    EXPECT_EQ(get_report_count(services->reports), 0);
  }
  for (ObjectStore* changed : {&store, &restored_store}) save_late_manifest(kEpoch - 100, *changed);
  for (RestartedServices* services : {&restarted, &replaced}) {
    EXPECT_EQ(services->periods.read_period(kBlock).sum_range(kBlock).record_count, 5);
  }
}

TEST_F(PeriodTest, ALongPeriodCountsTheReportsThatItHasNoTimeForAsPending) {
  constexpr EpochRange kLongRange{kEpoch - 1200, kEpoch - 100};
  for (Epoch epoch = kLongRange.first; epoch <= kLongRange.last; ++epoch) {
    store.write_quorum({{epoch, ObjectKind::kBatch}});
  }
  get_time_us = [this] { return now_us += 100 * kMillisecondUs; };
  RestartedServices restored(*this, store, fetch_no_summaries);
  const CoveragePeriod period = restored.periods.read_period(kLongRange);
  EXPECT_GT(period.get_pending_epoch_count(), 1000);
  EXPECT_FALSE(period.is_final(kLongRange));
  EXPECT_EQ(period.get_epochs().size() + period.get_pending_epoch_count(),
            kLongRange.get_epoch_count());
  EXPECT_LT(restored.periods.read_period(kLongRange).get_pending_epoch_count(),
            period.get_pending_epoch_count());
  EXPECT_EQ(restored.periods.read_period({kEpoch - 200, kEpoch}).get_pending_epoch_count(), 0);
}

TEST_F(PeriodTest, TellsEpochsBeforeTheDeploymentFromLostAndDeletedOnes) {
  const auto count_early_epochs = [&](const EpochRange& range) {
    CoveragePeriod period = periods.read_period(range);
    periods.mark_deployment_start(range.first, period);
    return period.count_pre_deployment_epochs(range);
  };
  inputs.save_objects(store);
  save_late_manifest(kEpoch - 5, store);
  EpochInputs(kTiming, kEpoch - 7, topology).save_objects(store);  // Only the feed was running.
  EXPECT_EQ(count_early_epochs({kEpoch - 8, kEpoch}), 3);
  EXPECT_EQ(count_early_epochs({kEpoch - 3, kEpoch}), 0);
  store.set_first_served_epoch(kEpoch - 4);
  EXPECT_EQ(count_early_epochs({kEpoch - 8, kEpoch}), 0);
}

TEST_F(PeriodTest, BecomesFinalAlthoughManifestsOrWholeEpochsNeverArrive) {
  const auto is_final = [&](const EpochRange& range) {
    CoveragePeriod period = periods.read_period(range);
    periods.mark_deployment_start(range.first, period);
    return period.is_final(range);
  };
  inputs.save_objects(store);
  EXPECT_TRUE(is_final({kEpoch - 3, kEpoch}));
  save_late_manifest(kEpoch - 1, store);
  now_us = kTiming.get_end_us(kEpoch + 1);
  EXPECT_FALSE(is_final({kEpoch - 3, kEpoch}));
  EXPECT_FALSE(is_final({kEpoch, kEpoch + 1}));
  EXPECT_FALSE(summaries.get_summary(kEpoch - 1)->is_final());
  now_us = kTiming.get_end_us(kEpoch + 11);
  EXPECT_TRUE(is_final({kEpoch - 3, kEpoch + 1}));
  EXPECT_TRUE(summaries.get_summary(kEpoch - 1)->is_final());
}

// After an outage of the collectors, routers upload their newest epoch first.
TEST_F(PeriodTest, AwaitsAnEmptyEpochThatPrecedesAFinalOne) {
  const auto save_manifests = [&](Epoch epoch) {
    EpochInputs epoch_inputs(kTiming, epoch, topology);
    for (const RouterId router : {0, 1, 2}) epoch_inputs.add_steady_manifest(router, {});
    epoch_inputs.save_objects(store);
  };
  constexpr EpochRange kRange{kEpoch - 2, kEpoch};
  save_manifests(kEpoch - 2);
  save_manifests(kEpoch);
  EXPECT_FALSE(periods.read_period(kRange).is_final(kRange));
  EXPECT_FALSE(periods.read_period(kRange).is_final({kEpoch - 1, kEpoch - 1}));
  EXPECT_TRUE(periods.read_period(kRange).is_final({kEpoch, kEpoch}));
  EXPECT_TRUE(periods.read_period({kEpoch, kEpoch}).is_final(kRange));  // The others have expired.
  now_us = kTiming.get_end_us(kEpoch + 10);
  EXPECT_TRUE(periods.read_period(kRange).is_final(kRange));
  now_us = kTiming.get_end_us(kEpoch + 1);
  save_manifests(kEpoch - 1);
  EXPECT_TRUE(periods.read_period(kRange).is_final(kRange));
}

TEST_F(PeriodTest, AnIncompleteEpochIsFinalOnlyAfterTenEpochs) {
  constexpr EpochRange kRange{kEpoch, kEpoch};
  save_late_manifest(kEpoch, store);
  for (const Epoch age : {2, 10, 11}) {
    now_us = kTiming.get_start_us(kEpoch + age);
    EXPECT_EQ(summaries.get_summary(kEpoch)->is_final(), age > kAwaitedEpochCount);
    EXPECT_EQ(periods.read_period(kRange).is_final(kRange), age > kAwaitedEpochCount);
  }
}

TEST_F(PeriodTest, AddsByteCoverageOnceTheEpochIsMerged) {
  save_ingress_counters();
  std::latch merge_completion(1);
  count_merged_bytes = [&] {
    merge_completion.wait();
    return 750;
  };
  EXPECT_EQ(read_byte_coverage({}), std::nullopt);
  merge_completion.count_down();
  EXPECT_EQ(read_byte_coverage(), 0.75);
}

TEST_F(PeriodTest, CountsBytesAgainAfterAFailureAndAfterAChangeOfThePreviousEpoch) {
  save_ingress_counters();
  count_merged_bytes = []() -> uint64_t { throw UnavailableError("shard 1 has no quorum"); };
  EXPECT_EQ(read_byte_coverage(), std::nullopt);
  count_merged_bytes = [] { return 750; };
  EXPECT_EQ(read_byte_coverage(), 0.75);
  count_merged_bytes = [] { return 500; };
  EXPECT_EQ(read_byte_coverage(), 0.75);
  store.write_quorum({{kEpoch - 1, ObjectKind::kBatch}});
  EXPECT_EQ(read_byte_coverage(), 0.5);
}

TEST_F(PeriodTest, IsCompleteOnlyWithAllManifestsEvenInSavedBlocks) {
  constexpr EpochRange kBlock{kEpoch, kEpoch + 63};
  inputs.save_objects(store);
  save_late_manifest(kEpoch + 1, store);
  store.write_quorum({{kEpoch + 1, ObjectKind::kMisdatedList}});
  now_us = kTiming.get_end_us(kEpoch + 100);
  ASSERT_TRUE(periods.prepare_block(kBlock.first));
  RestartedServices restarted(*this, store, fetch_no_summaries);
  const CoveragePeriod period = restarted.periods.read_period(kBlock);
  EXPECT_TRUE(period.is_final(kBlock));
  EXPECT_TRUE(period.sum_range({kEpoch, kEpoch}).is_complete);
  EXPECT_FALSE(period.sum_range({kEpoch, kEpoch}).has_misdated_records);
  EXPECT_FALSE(period.sum_range({kEpoch, kEpoch + 1}).is_complete);
  EXPECT_TRUE(period.sum_range({kEpoch, kEpoch + 1}).has_misdated_records);
}

TEST_F(PeriodTest, PortReadingsAloneGiveANotRecordingGap) {
  transit_manifest.clear_periods();
  transit_manifest.clear_record_budget();
  transit_manifest.set_hash_key_id(transit_manifest.hash_key_id() + 1);
  transit_manifest.add_port_readings();
  inputs.save_objects(store);
  const CoverageSummaryPointer summary = summaries.get_summary(kEpoch);
  ASSERT_EQ(summary->gaps_size(), 1);
  EXPECT_EQ(summary->gaps(0).reason(), pb::Gap::NOT_RECORDING);
  EXPECT_EQ(summary->gaps(0).duration_us(), kTiming.epoch_us);
}

TEST(CoverageTotals, CountsEpochsInWhichNoRouterRecordedAsMissing) {
  std::vector<EpochFigures> epochs(8, EpochFigures(pb::CoverageSummary()));
  for (EpochFigures& epoch : std::span(epochs).first(5)) {
    epoch.flow_coverage = {.flow_count = 100, .coverage = 1, .lower_limit = 0.9};
    epoch.expected_coverage = 1;
  }
  const CoverageTotals totals = sum_figures(epochs, 8);
  EXPECT_FALSE(totals.flow_coverage.has_value());
  EXPECT_EQ(totals.missing_epoch_count, 3);
  for (EpochFigures& epoch : epochs) epoch.expected_coverage = 1;  // Idle, but recording.
  EXPECT_EQ(sum_figures(epochs, 8).flow_coverage->coverage, 1);
  EXPECT_EQ(sum_figures(epochs, 8).missing_epoch_count, 0);
}

TEST(CoverageTotals, TheWorstEpochHasTheLowestBoundIfMeasuredCoverageTies) {
  std::vector<EpochFigures> epochs(3, EpochFigures(pb::CoverageSummary()));
  for (Epoch index = 0; index < epochs.size(); ++index) {
    EpochFigures& epoch = epochs[index];
    epoch.epoch = index;
    epoch.flow_coverage = {.flow_count = 100, .coverage = 1};
    epoch.min_listed_coverage = epoch.unlisted_path_coverage = epoch.expected_coverage = 1;
  }
  epochs[0].min_listed_coverage = epochs[0].expected_coverage = 0.9;
  epochs[1].min_listed_coverage = 0.5;
  EXPECT_EQ(sum_figures(epochs, 3).worst_epoch, 1);
  epochs[2].unlisted_path_coverage = 0.4;
  EXPECT_EQ(sum_figures(epochs, 3).worst_epoch, 2);
  epochs[0].flow_coverage = {.flow_count = 100, .coverage = 0.99};
  EXPECT_EQ(sum_figures(epochs, 3).worst_epoch, 0);
}

TEST(CoverageTotals, WeightsEpochsByFlowsAndCountsUnreportedOnesAsMissing) {
  std::vector<EpochFigures> epochs(2, EpochFigures(pb::CoverageSummary()));
  epochs[0].flow_coverage = {.flow_count = 300, .coverage = 1, .lower_limit = 0.9};
  epochs[1].flow_coverage = {.flow_count = 100, .coverage = 0.6, .lower_limit = 0.5};
  for (EpochFigures& epoch : epochs) {
    epoch.record_count = 60;
    epoch.ingress_bytes = {90, 15, 5};
    epoch.merged_byte_count = 80;
  }
  EXPECT_DOUBLE_EQ(sum_figures(epochs, 2).flow_coverage->coverage, 0.9);
  EXPECT_DOUBLE_EQ(sum_figures(epochs, 2).flow_coverage->lower_limit, 0.8);
  EXPECT_EQ(sum_figures(epochs, 2).byte_coverage, 0.8);
  EXPECT_FALSE(sum_figures(epochs, 3).flow_coverage.has_value());
  EXPECT_DOUBLE_EQ(sum_figures(epochs, 9, 7).flow_coverage->coverage, 0.9);
  EXPECT_EQ(sum_figures(epochs, 3).byte_coverage, std::nullopt);
}

}  // namespace
}  // namespace flowstitch::collector
