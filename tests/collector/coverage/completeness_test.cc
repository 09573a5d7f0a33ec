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

TEST_F(CompletenessTest, PortReadingsDoNotCompleteAFencedEpoch) {
  transit_manifest.clear_periods();
  transit_manifest.clear_record_budget();
  transit_manifest.add_port_readings();
  inputs.save_objects(store);
  EXPECT_TRUE(read_totals().is_complete);
  store.write_quorum({{.epoch = kEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_FALSE(read_totals().is_complete);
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

}  // namespace
}  // namespace flowstitch::collector
