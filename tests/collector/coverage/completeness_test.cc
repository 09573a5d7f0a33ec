#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

class CompletenessTest : public testing::Test, protected LineNetwork {
 protected:
  static constexpr EpochRange kBlock{kEpoch, kEpoch + kBlockEpochCount - 1};

  CompletenessTest() { now_us = kTiming.get_end_us(kEpoch + 1); }

  void stop_transit_router() {
    transit_manifest.mutable_periods(0)->set_end_us(inputs.start_us + kSecondUs);
    inputs.save_objects(store);
  }

  // The transit router records the next epoch from `begin_us` after its start.
  void save_next_manifest(int64_t begin_us) {
    EpochInputs next(kTiming, kEpoch + 1, topology);
    next.add_period(next.add_manifest(1), 1, begin_us, kTiming.epoch_us, {});
    next.save_objects(store);
  }

  CoverageTotals read_totals() { return periods.read_period(kBlock).sum_range({kEpoch, kEpoch}); }

  // Router a samples and records one flow that it forwards to b.
  void add_sampled_flow() {
    pb::AuditList& list = *add_counters({kNoRouter, 0, 1}, 0).mutable_audit_list();
    list.add_record_fingerprints(7);
    list.add_fingerprints(7);
    list.add_context_indexes(0);
    list.add_input_ports(0);
    list.add_ttls(64);
    list.add_levels(0);
    list.add_is_interior(true);
  }
};

TEST_F(CompletenessTest, AwaitsTheManifestOfARestartedProcess) {
  stop_transit_router();
  save_next_manifest(0);
  EXPECT_FALSE(read_totals().is_complete);
  EXPECT_FALSE(summaries.get_summary(kEpoch)->is_final());
  inputs.add_period(inputs.add_manifest(1), 1, 2 * kSecondUs, kTiming.epoch_us, {});
  inputs.save_objects(store);
  EXPECT_TRUE(read_totals().is_complete);
  EXPECT_TRUE(summaries.get_summary(kEpoch)->is_final());
}

TEST_F(CompletenessTest, TheNextEpochProvesThatNoProcessFollowedEvenForASavedBlock) {
  stop_transit_router();
  now_us = kTiming.get_end_us(kEpoch + 100);
  ASSERT_TRUE(periods.prepare_block(kEpoch));
  EXPECT_FALSE(read_totals().is_complete);
  const uint64_t revision = summaries.get_summary(kEpoch)->revision();
  save_next_manifest(kSecondUs);
  EXPECT_TRUE(read_totals().is_complete);
  EXPECT_NE(summaries.get_summary(kEpoch)->revision(), revision);
}

TEST_F(CompletenessTest, TheChainCompletesAnEpochOnlyWithTheManifestsOfItsSnapshot) {
  transit_manifest.mutable_link();
  stop_transit_router();
  const EpochSnapshot earlier_snapshot = inputs.make_snapshot();
  const auto link_manifest = [](pb::Manifest& manifest, uint64_t previous_incarnation) {
    manifest.mutable_link()->mutable_previous()->set_epoch(kEpoch);
    manifest.mutable_link()->mutable_previous()->set_incarnation(previous_incarnation);
  };
  EpochInputs next(kTiming, kEpoch + 1, topology);
  next.add_period(next.add_manifest(1), 1, kSecondUs, kTiming.epoch_us, {});
  link_manifest(next.manifests.begin()->second, 2);
  next.save_objects(store);
  EXPECT_FALSE(read_totals().is_complete);

  pb::Manifest& second = inputs.add_manifest(1);
  inputs.add_period(second, 1, 2 * kSecondUs, 3 * kSecondUs, {});
  link_manifest(second, 1);
  inputs.save_objects(store);
  EXPECT_TRUE(read_totals().is_complete);
  const std::array<uint32_t, 1> routers = {1};
  EXPECT_TRUE(periods.get_evidence().find_stopped_routers(earlier_snapshot, routers).empty());
}

TEST_F(CompletenessTest, PortReadingsDoNotCompleteAFencedEpoch) {
  transit_manifest.clear_periods();
  transit_manifest.clear_record_budget();
  transit_manifest.add_port_readings();
  inputs.save_objects(store);
  EXPECT_TRUE(read_totals().is_complete);
  store.write_quorum({{.epoch = kEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_FALSE(read_totals().is_complete);
}

TEST_F(CompletenessTest, ReportIsNotFinalBeforeAFencedRouterHasUploadedWhatNoFenceRefuses) {
  pb::Manifest replacement;
  replacement.set_format_version(transit_manifest.format_version());
  replacement.add_port_readings();
  inputs.manifests.erase(1);
  inputs.save_objects(store);
  store.write_quorum({{.epoch = kEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_FALSE(summaries.get_summary(kEpoch)->is_final());
  store.write_quorum(
      {{kEpoch, ObjectKind::kManifest, 1, 1, 1}, SharedBytes(replacement.SerializeAsString())});
  EXPECT_TRUE(summaries.get_summary(kEpoch)->is_final());
}

TEST_F(CompletenessTest, PortReadingsThatReplaceAManifestDoNotCompleteAnEpoch) {
  pb::Manifest replacement;
  replacement.set_format_version(transit_manifest.format_version());
  replacement.add_port_readings();
  inputs.manifests.erase(1);
  inputs.save_objects(store);
  store.write_quorum(
      {{kEpoch, ObjectKind::kManifest, 1, 1, 1}, SharedBytes(replacement.SerializeAsString())});
  EXPECT_FALSE(read_totals().is_complete);
}

TEST_F(CompletenessTest, TheLossOfABatchOutdatesTheCachedSummary) {
  transit_manifest.add_batches()->set_sequence(4);
  inputs.save_objects(store);
  store.write_quorum({{kEpoch, ObjectKind::kBatch, 1, 1, 4}});
  ASSERT_EQ(read_totals().get_min_coverage(), 1);
  store.remove_epoch(kEpoch);
  inputs.save_objects(store);
  EXPECT_EQ(read_totals().get_min_coverage(), 0.5);
  EXPECT_FALSE(read_totals().is_complete);
}

TEST_F(CompletenessTest, MeasuresNoFlowCoverageIfBothEndsOfALinkAreSilent) {
  add_sampled_flow();
  inputs.manifests.erase(1);
  inputs.manifests.erase(2);
  inputs.save_objects(store);
  EXPECT_FALSE(read_totals().flow_coverage.has_value());
  EXPECT_EQ(read_totals().flow_coverage_interval.value()[0], 0);
  EpochFigures measured{pb::CoverageSummary()};
  measured.record_count = 1;
  measured.flow_coverage = {.flow_count = 100, .coverage = 1, .lower_limit = 1};
  const std::array epochs{measured, EpochFigures(*summaries.get_summary(kEpoch))};
  EXPECT_FALSE(sum_figures(epochs, 2).flow_coverage.has_value());
}

TEST_F(CompletenessTest, AnEpochThatLacksAManifestWeighsAsMuchAsItsNeighbor) {
  add_sampled_flow();
  add_counters({0, 1, 2}, 0);
  inputs.manifests.erase(2);
  inputs.save_objects(store);
  ASSERT_EQ(read_totals().flow_coverage.value().coverage, 1);
  EpochFigures measured{pb::CoverageSummary()};
  measured.record_count = 1;
  measured.flow_coverage = {.flow_count = 100, .coverage = 1, .lower_limit = 1};
  const EpochFigures partial(*summaries.get_summary(kEpoch));
  for (const auto& epochs : {std::array{measured, partial}, std::array{partial, measured}}) {
    const FlowCoverageEstimate estimate = sum_figures(epochs, 2).flow_coverage.value();
    EXPECT_DOUBLE_EQ(estimate.coverage, 101.0 / 200);
    EXPECT_DOUBLE_EQ(estimate.upper_limit, 1);
  }
}

TEST_F(CompletenessTest, AManifestAfterALongDowntimeCompletesTheEpochOfTheStop) {
  stop_transit_router();
  now_us = kTiming.get_end_us(kEpoch + 1000);
  ASSERT_TRUE(periods.prepare_block(kEpoch));
  const auto save_manifests = [&](Epoch first, Epoch first_pending_epoch) {
    for (Epoch epoch = first; epoch < first + 50; ++epoch) {
      EpochInputs later(kTiming, epoch, topology);
      pb::Manifest& manifest = later.add_steady_manifest(1, {});
      manifest.set_recording_since_us(kTiming.get_start_us(kEpoch + 200));
      manifest.set_first_pending_epoch(first_pending_epoch);
      later.save_objects(store);
    }
  };
  save_manifests(kEpoch + 200, kEpoch);
  EXPECT_FALSE(read_totals().is_complete);
  save_manifests(kEpoch + 250, kEpoch + 250);
  EXPECT_TRUE(read_totals().is_complete);
}

TEST_F(CompletenessTest, ALaterManifestOfAProcessThatRecordedTheEpochCompletesNothing) {
  stop_transit_router();
  EpochInputs later(kTiming, kEpoch + 3, topology);
  later.add_steady_manifest(1, {}).set_recording_since_us(inputs.start_us + 2 * kSecondUs);
  later.save_objects(store);
  EXPECT_FALSE(read_totals().is_complete);
}

TEST_F(CompletenessTest, TheEarlierLocalFlowsOfASilentRouterCountAsMissing) {
  add_sampled_flow();
  add_counters({0, 1, 2}, 0);
  inputs.manifests.erase(2);
  inputs.save_objects(store);
  ASSERT_EQ(read_totals().flow_coverage.value().coverage, 1);
  for (Epoch epoch = kEpoch - 150; epoch < kEpoch - 100; ++epoch) {
    EpochInputs earlier(kTiming, epoch, topology);
    pb::Measurement& measurement = *earlier.add_steady_manifest(2, {}).mutable_measurement();
    measurement.set_begin_us(kTiming.get_start_us(epoch));
    measurement.set_end_us(kTiming.get_end_us(epoch));
    for (const RouterId next : {kNoRouter, RouterId{1}}) {
      measurement.add_contexts()->set_hops(pack_hops(kNoRouter, next));
    }
    pb::AuditList& list = *measurement.mutable_audit_list();
    for (int flow = 0; flow < 5; ++flow) {
      list.add_fingerprints(flow);
      list.add_context_indexes(flow < 3 ? 0 : 1);
      list.add_input_ports(0);
      list.add_ttls(64);
      list.add_levels(0);
      list.add_is_interior(true);
    }
    earlier.save_objects(store);
  }
  EXPECT_DOUBLE_EQ(read_totals().flow_coverage.value().coverage, 0.25);
  EXPECT_DOUBLE_EQ(summaries.get_summary(kEpoch)->flow_coverage().flow_count(), 4);
}

// A known issue: three flows begin to enter and leave at c while it is silent. No saved object
// differs from those of a network without them.
TEST_F(CompletenessTest, LocalFlowsThatBeginDuringASilenceCountAsMissing) {
  add_sampled_flow();
  add_counters({0, 1, 2}, 0);
  inputs.manifests.erase(2);
  inputs.save_objects(store);
  const double coverage = read_totals().flow_coverage.value().coverage;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(coverage, 0.25), "coverage");
}

TEST_F(CompletenessTest, IngressBytesAreUnknownWhileAnInactiveRouterForwards) {
  for (const Context& context : {Context{kNoRouter, 0, 1}, Context{2, 1, 0}}) {
    pb::Measurement& measurement = add_counters(context, 100);
    measurement.set_preceding_byte_count(0);
    measurement.set_following_byte_count(0);
  }
  inputs.manifests.erase(2);
  const auto has_byte_counts = [&] {
    const EpochSnapshot snapshot = inputs.make_snapshot();
    const CoverageConfig config{
        .timing = kTiming, .router_count = 3, .is_router_active = [](RouterId router, Epoch) {
          return router != 2;
        }};
    return EpochReport(config, snapshot, history_builder.build_history(snapshot))
        .get_summary()
        .has_byte_counts();
  };
  EXPECT_FALSE(has_byte_counts());
  transit_manifest.mutable_measurement()->clear_contexts();
  EXPECT_TRUE(has_byte_counts());
}

TEST_F(CompletenessTest, ReplacingARouterOrChangingAnEdgeOrABoundOutdatesASummary) {
  inputs.manifests.erase(2);
  inputs.save_objects(store);
  const auto compute_summary = [&](const CoverageConfig& config) {
    return ReportService(config, store, history_builder, get_time_us)
        .get_report(kEpoch)
        ->get_summary();
  };
  const CoverageConfig config{
      .timing = kTiming, .router_count = 3, .is_router_active = [](RouterId router, Epoch) {
        return router != 1;
      }};
  const pb::CoverageSummary summary = compute_summary(config);
  std::vector<CoverageConfig> changed(3, config);
  changed[0].is_router_active = [](RouterId router, Epoch) { return router != 2; };
  changed[1].is_edge_router = [](RouterId router, Epoch) { return router != 2; };
  changed[2].timing.clock_error_us /= 2;
  for (const CoverageConfig& other : changed) {
    EXPECT_FALSE(
        ReportService(other, store, history_builder, get_time_us).has_current_rules(summary));
    EXPECT_NE(compute_summary(other).revision(), summary.revision());
  }
  EXPECT_EQ(summary.path_count(), 4);
  EXPECT_EQ(compute_summary(changed[1]).path_count(), 1);
}

}  // namespace
}  // namespace flowstitch::collector
