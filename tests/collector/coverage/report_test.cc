#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "tests/collector/coverage/line_network.h"

// This program has no replicated store, which defines the real one.
class flowstitch::PinnedSnapshot {};

namespace flowstitch::collector {
namespace {

constexpr int64_t kAfterTimeoutUs = 2 * kSecondUs;

class ReportTest : public testing::Test, protected LineNetwork {
 protected:
  pb::CoverageSummary publish_summary() {
    inputs.save_objects(store);
    now_us += kAfterTimeoutUs;
    return reports.get_report(kEpoch)->get_summary();
  }

  // Two of the four pairs cross the transit router. `expected_coverage` is that of their paths.
  pb::Gap expect_gap(RouterId router, pb::Gap::Reason reason, double expected_coverage = 0.5) {
    const pb::CoverageSummary summary = publish_summary();
    EXPECT_EQ(summary.min_listed_coverage(), expected_coverage);
    EXPECT_EQ(summary.gaps_size(), 1);
    const pb::Gap& gap = summary.gaps().at(0);
    EXPECT_EQ(gap.router(), router);
    EXPECT_EQ(gap.reason(), reason);
    EXPECT_EQ(gap.expected_loss(), (1 - expected_coverage) / 2);
    return gap;
  }

  // The edge routers take over the upper half in the middle of the epoch.
  void move_upper_half(int64_t overlap_us) {
    const int64_t receipt_us = kTiming.epoch_us / 2;
    const int64_t deactivation_us = receipt_us + overlap_us;
    transit_manifest.mutable_periods(0)->set_end_us(inputs.start_us + deactivation_us);
    inputs.add_period(transit_manifest, 2, receipt_us, kTiming.epoch_us, {});
    for (const RouterId edge : {0, 2}) {
      inputs.add_period(inputs.manifests.find(edge)->second, 2, receipt_us, kTiming.epoch_us,
                        {{{kNoRouter, edge, 1}, {{0, kHashSpaceSize}}}});
    }
  }
};

TEST_F(ReportTest, ClaimsExactlyOneIfAMoveOverlapsByTheGuardInterval) {
  move_upper_half(kTiming.get_guard_us());
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(get_min_coverage(summary), 1);
  EXPECT_EQ(summary.expected_coverage(), 1);
  EXPECT_EQ(summary.full_path_count(), 4);
  EXPECT_TRUE(summary.gaps().empty() && summary.is_final());
}

TEST_F(ReportTest, ReportsAShorterOverlapAsUnassigned) {
  move_upper_half(kTiming.get_guard_us() - 1);
  expect_gap(kNoRouter, pb::Gap::UNASSIGNED);
}

TEST_F(ReportTest, WeightsRangesByTheRetainedShare) {
  transit_manifest.set_retained_share(0.5);
  transit_manifest.set_refused_flow_count(7);
  EXPECT_EQ(expect_gap(1, pb::Gap::OVERFLOW, 0.75).refused_flow_count(), 7);
}

TEST_F(ReportTest, ReportsThePacketsForWhichARecordHadNoPart) {
  transit_manifest.set_uncounted_packet_count(7);
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summary.min_listed_coverage(), 1);
  ASSERT_EQ(summary.gaps_size(), 1);
  EXPECT_EQ(summary.gaps(0).reason(), pb::Gap::OVERFLOW);
  EXPECT_EQ(summary.gaps(0).packet_count(), 7);
}

TEST_F(ReportTest, ChargesAnEvictedRangeToTheOverflow) {
  transit_manifest.set_refused_flow_count(7);
  transit_manifest.set_refused_packet_count(7);
  transit_manifest.mutable_periods(0)->set_end_us(inputs.start_us);
  inputs.add_period(transit_manifest, 1, 0, kTiming.epoch_us, {});
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summary.min_listed_coverage(), 0.5);
  const pb::Gap& gap = summary.gaps().at(0);
  EXPECT_EQ(gap.reason(), pb::Gap::OVERFLOW);
  EXPECT_EQ(gap.expected_loss(), 0.25);
  EXPECT_EQ(gap.refused_flow_count(), 7);
}

TEST_F(ReportTest, ReportsARestart) {
  transit_manifest.mutable_periods(0)->set_begin_us(inputs.start_us + 5);
  EXPECT_EQ(expect_gap(1, pb::Gap::NOT_RECORDING).duration_us(), 5);
}

TEST_F(ReportTest, ReportsCaptureDrops) {
  inputs.add_drop(transit_manifest, 10, 30);
  EXPECT_EQ(expect_gap(1, pb::Gap::CAPTURE_DROP).duration_us(), 20);
  EXPECT_EQ(publish_summary().unlisted_path_coverage(), 0);
}

TEST_F(ReportTest, ReportsRewrittenAddresses) {
  inputs.add_drop(transit_manifest, 10, 30);
  transit_manifest.mutable_drops(0)->set_is_address_rewrite(true);
  EXPECT_EQ(expect_gap(1, pb::Gap::ADDRESS_REWRITE).packet_count(), 1);
}

TEST_F(ReportTest, ListsTheGapOfARouterThatOwnedNothingAtTheTime) {
  move_upper_half(kSecondUs);
  inputs.add_drop(transit_manifest, 50 * kSecondUs, 55 * kSecondUs);
  expect_gap(1, pb::Gap::CAPTURE_DROP, 1);
}

TEST_F(ReportTest, ExcludesAClockOutsideItsBound) {
  transit_manifest.set_clock_error_us(kTiming.clock_error_us + 1);
  expect_gap(1, pb::Gap::CLOCK_ERROR);
}

TEST_F(ReportTest, ExcludesARouterThatRecordedAPeriodTwice) {
  inputs.add_period(inputs.add_manifest(1), 1, 10, 11, {});
  expect_gap(1, pb::Gap::CLOCK_ERROR);
}

TEST_F(ReportTest, ClaimsNothingForAnEpochThatAllRoutersRecordedTwice) {
  inputs.manifests.merge(std::multimap(inputs.manifests));
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(get_min_coverage(summary), 0);
  EXPECT_EQ(summary.expected_coverage(), 0);
  EXPECT_EQ(summary.gaps_size(), 3);
  for (const pb::Gap& gap : summary.gaps()) EXPECT_EQ(gap.reason(), pb::Gap::CLOCK_ERROR);
}

TEST_F(ReportTest, NeverAddsRangesOfDifferentHashKeys) {
  transit_manifest.set_hash_key_id(2);
  expect_gap(1, pb::Gap::HASH_KEY);
}

TEST_F(ReportTest, ExcludesAManifestOfAnUnknownFormat) {
  transit_manifest.set_format_version(99);
  expect_gap(1, pb::Gap::INVALID_MANIFEST);
}

TEST_F(ReportTest, CountsAManifestOnlyWithItsBatches) {
  transit_manifest.add_batches()->set_sequence(4);
  expect_gap(1, pb::Gap::MISSING_BATCH);
  store.write_quorum({{kEpoch, ObjectKind::kBatch, 1, 1, 4}});
  EXPECT_EQ(get_min_coverage(publish_summary()), 1);
}

TEST_F(ReportTest, DoesNotWaitForAFencedRouter) {
  inputs.manifests.erase(1);
  inputs.save_objects(store);
  store.write_quorum({{.epoch = kEpoch, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_NE(reports.get_report(kEpoch), nullptr);
  expect_gap(1, pb::Gap::FENCED);
}

TEST_F(ReportTest, IsFinalAndKeepsItsBoundWithoutARoutingHistory) {
  inputs.has_history = false;
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(get_min_coverage(summary), 1);
  EXPECT_TRUE(summary.is_final());
  EXPECT_EQ(summary.full_path_count(), 4);
  EXPECT_EQ(summary.gaps().at(0).reason(), pb::Gap::INCOMPLETE_HISTORY);
}

TEST_F(ReportTest, RouterOfAnEarlierReleaseBoundsNoUnlistedPathWhateverTheFeedSays) {
  transit_manifest.clear_measurement();
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summary.min_listed_coverage(), 1);
  EXPECT_EQ(summary.unlisted_path_coverage(), 0);
  EXPECT_EQ(summary.gaps().rbegin()->reason(), pb::Gap::DISCARD);
}

TEST_F(ReportTest, EpochWithAnEarlierReleaseAwaitsItsRoutingHistory) {
  transit_manifest.clear_measurement();
  inputs.has_history = false;
  EXPECT_FALSE(publish_summary().is_final());
}

TEST_F(ReportTest, ReportsTheUnownedRemainderOfDiscardedTraffic) {
  add_traffic({0, 1}, kDiscardHop);
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summary.min_listed_coverage(), 1);
  EXPECT_EQ(summary.unlisted_path_coverage(), 0.5);
  ASSERT_EQ(summary.gaps_size(), 2);
  EXPECT_EQ(summary.gaps(0).reason(), pb::Gap::UNASSIGNED);
  EXPECT_EQ(summary.gaps(1).reason(), pb::Gap::DISCARD);
  EXPECT_EQ(*reports.get_report(kEpoch)->get_pair_bounds(),
            (std::vector<std::vector<double>>{{0.5, 0.5}, {1, 1}}));
}

TEST_F(ReportTest, ClaimsOneIfADiscardContextOwnsTheRemainder) {
  add_traffic({0, 1}, kDiscardHop);
  inputs.add_period(transit_manifest, 2, 0, kTiming.epoch_us,
                    {{{0, 1, kDiscardHop}, {{kHalf, kHashSpaceSize}}}});
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(get_min_coverage(summary), 1);
  EXPECT_TRUE(summary.gaps().empty());
}

TEST_F(ReportTest, ReportsLinkLossOnlyBeforeTheLastOwner) {
  add_counters({kNoRouter, 0, 1}, 100);
  add_counters({0, 1, 2}, 90);
  add_counters({1, 2, kNoRouter}, 70);
  const pb::Gap gap = expect_gap(0, pb::Gap::LINK_LOSS, 1);
  EXPECT_EQ(gap.next_router(), 1);
  EXPECT_EQ(gap.packet_count(), 10);
  EXPECT_EQ(publish_summary().unlisted_path_coverage(), 0.5);
}

TEST_F(ReportTest, AWalkEndsBeforeARouterThatIsNotDeployed) {
  add_traffic({0, 1}, 7);
  expect_gap(kNoRouter, pb::Gap::UNASSIGNED, 1);
  EXPECT_EQ(publish_summary().unlisted_path_coverage(), 0.5);
}

TEST_F(ReportTest, ARetiredRouterHasNoGapAndNoPath) {
  inputs.manifests.clear();
  inputs.add_steady_manifest(0, {{{kNoRouter, 0, kNoRouter}, get_all_hashes()}});
  inputs.add_steady_manifest(1, {});
  inputs.save_objects(store);
  CoverageConfig config{kTiming, 3};
  config.is_router_active = [](RouterId router, Epoch /*epoch*/) { return router == 0; };
  ReportService service(config, store, history_builder, get_time_us);
  const pb::CoverageSummary summary = service.get_report(kEpoch)->get_summary();
  EXPECT_TRUE(summary.gaps().empty() && summary.is_final());
  EXPECT_EQ(get_min_coverage(summary), 1);
  EXPECT_EQ(summary.path_count(), 1);
  EXPECT_EQ(summary.router_count(), 2);  // Router 1 counts because it has a manifest.
  EXPECT_FALSE(reports.has_current_rules(summary));
}

TEST_F(ReportTest, PublishesAtTheEpochsEndIfAllInputsAreSaved) {
  inputs.save_objects(store);
  --now_us;
  EXPECT_EQ(reports.get_report(kEpoch), nullptr);
  EXPECT_TRUE(periods.read_period({kEpoch, kEpoch}).get_epochs().empty());
  ++now_us;
  EXPECT_EQ(summaries.find_latest_epoch(), kEpoch);
}

TEST_F(ReportTest, PublishesAfterATimeoutAndRevises) {
  auto late_manifest = inputs.manifests.extract(1);
  inputs.save_objects(store);
  EXPECT_EQ(reports.get_report(kEpoch), nullptr);
  expect_gap(1, pb::Gap::NO_MANIFEST);
  const auto early_summary = summaries.get_summary(kEpoch);
  EXPECT_FALSE(early_summary->is_final());
  inputs.manifests.insert(std::move(late_manifest));
  inputs.save_objects(store);
  const auto summary = summaries.get_summary(kEpoch);
  EXPECT_EQ(get_min_coverage(*summary), 1);
  EXPECT_NE(summary->revision(), early_summary->revision());
}

TEST_F(ReportTest, ReflectsEveryManifestThatWasSavedBeforeTheRequest) {
  now_us += kAfterTimeoutUs;
  EpochInputs arrived(kTiming, kEpoch, topology);
  for (const auto& entry : inputs.manifests) {
    arrived.manifests.insert(entry);
    arrived.save_objects(store);
    EXPECT_EQ(summaries.get_summary(kEpoch)->manifest_count(), arrived.manifests.size());
  }
}

TEST_F(ReportTest, APinnedRequestGetsNoReportOfLaterObjects) {
  auto late_manifest = inputs.manifests.extract(1);
  inputs.save_objects(store);
  const EpochSnapshotPointer pinned = reports.read_epoch(kEpoch);
  inputs.manifests.insert(std::move(late_manifest));
  ASSERT_EQ(publish_summary().min_listed_coverage(), 1);
  EXPECT_EQ(reports.publish_report(pinned)->get_summary().min_listed_coverage(), 1);
  const SnapshotScope scope(std::make_shared<PinnedSnapshot>());
  EXPECT_EQ(reports.publish_report(pinned)->get_summary().min_listed_coverage(), 0.5);
}

TEST_F(ReportTest, UsesOnlyEarlierRoutesForAnEpochWithoutAHistory) {
  const auto save_link_failure = [&](Epoch epoch) {
    EpochInputs other_inputs(kTiming, epoch, topology);
    other_inputs.add_link_event(kSecondUs, {0, 1, 1, false});
    other_inputs.save_objects(store);
    history_builder.build_history(other_inputs.make_snapshot());
  };
  inputs.has_history = false;
  save_link_failure(kEpoch + 1);
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summaries.get_summary(kEpoch)->path_count(), 4);
  save_link_failure(kEpoch - 3);
  EXPECT_EQ(summaries.get_summary(kEpoch)->path_count(), 2);
  EXPECT_NE(summaries.get_summary(kEpoch)->revision(), summary.revision());
}

// A direct link from a to c comes up after the epoch, but within the feed's time error.
class NewLinkTest : public ReportTest {
 protected:
  NewLinkTest() {
    constexpr int64_t kErrorUs = 12 * kSecondUs;
    inputs.history.set_time_error_us(kErrorUs);
    inputs.history.set_begin_us(inputs.history.begin_us() - kErrorUs);
    inputs.history.set_end_us(inputs.history.end_us() + kErrorUs);
    inputs.add_link_event(kTiming.epoch_us + 10 * kSecondUs, {0, 2});
  }

  void expect_unassigned_path() {
    const pb::CoverageSummary summary = publish_summary();
    EXPECT_EQ(summary.path_count(), 6);
    EXPECT_EQ(summary.min_listed_coverage(), 0);
  }
};

TEST_F(NewLinkTest, IsNoGapOfAnEpochInWhichItCarriedNoPacket) {
  const pb::CoverageSummary summary = publish_summary();
  EXPECT_EQ(summary.incomplete_history_reason(), "");
  EXPECT_EQ(summary.path_count(), 4);
  EXPECT_EQ(get_min_coverage(summary), 1);
  EXPECT_EQ(summary.gaps_size(), 0);
}

TEST_F(NewLinkTest, IsListedIfItsSourceHasSentAPacket) {
  add_traffic({0}, /*exit=*/2);
  expect_unassigned_path();
}

TEST_F(NewLinkTest, IsListedIfItsTargetHasReceivedAPacket) {
  inputs.manifests.find(2)->second.add_observed_hops(pack_hops(0, kNoRouter));
  expect_unassigned_path();
}

TEST_F(NewLinkTest, IsListedIfOneEndMayHaveMissedAPacket) {
  inputs.add_drop(inputs.manifests.find(2)->second, 10, 30);
  expect_unassigned_path();
}

TEST_F(NewLinkTest, IsAlsoRemovedFromTheStatesOfLaterChanges) {
  inputs.add_link_event(kTiming.epoch_us + 11 * kSecondUs, {0, 1, 1, false});
  EXPECT_EQ(publish_summary().path_count(), 4);
  EXPECT_EQ(publish_summary().gaps_size(), 0);
}

TEST_F(ReportTest, DoesNotRecomputeForUnrelatedObjects) {
  const uint64_t revision = publish_summary().revision();
  store.write_quorum({{kEpoch, ObjectKind::kVersion}});
  EXPECT_EQ(publish_summary().revision(), revision);
  EXPECT_EQ(get_report_count(reports), 1);
}

TEST_F(ReportTest, ARevisionKeepsThePartsWhoseInputsAreUnchanged) {
  const auto revise_report = [&] {
    const uint64_t revision = publish_summary().revision();
    const EpochReportPointer report = reports.get_report(kEpoch);
    ReportService other_replica({kTiming, 3}, store, history_builder, get_time_us);
    const pb::CoverageSummary expected = other_replica.get_report(kEpoch)->get_summary();
    EXPECT_EQ(report->get_summary().SerializeAsString(), expected.SerializeAsString()) << revision;
    return report;
  };
  inputs.has_history = false;
  transit_manifest.add_batches()->set_sequence(4);
  const EpochReportPointer without_batch = revise_report();
  store.write_quorum({{kEpoch, ObjectKind::kBatch, 1, 1, 4}});
  const EpochReportPointer without_history = revise_report();
  EXPECT_NE(&without_history->get_recordings(), &without_batch->get_recordings());

  inputs.has_history = true;
  const EpochReportPointer with_same_routes = revise_report();
  EXPECT_NE(with_same_routes->get_summary().revision(), without_history->get_summary().revision());
  EXPECT_EQ(&with_same_routes->get_paths(), &without_history->get_paths());

  inputs.add_link_event(kSecondUs, {0, 2});
  store.write_quorum({{kEpoch, ObjectKind::kRoutingHistory, 0, 1},
                      SharedBytes(inputs.history.SerializeAsString())});
  const EpochReportPointer with_other_routes = revise_report();
  EXPECT_EQ(with_other_routes->get_summary().path_count(), 6);
  EXPECT_EQ(&with_other_routes->get_recordings(), &without_history->get_recordings());
}

// Each half is unrecorded at another time, so no instant lacks more than half.
TEST_F(ReportTest, StatesTheWorstInstantAndNotEachHashsWorstTime) {
  inputs.add_drop(transit_manifest, 10 * kSecondUs, 11 * kSecondUs);
  inputs.add_drop(inputs.manifests.find(0)->second, 20 * kSecondUs, 21 * kSecondUs);
  publish_summary();
  EXPECT_EQ(reports.get_report(kEpoch)->get_paths().get_pair_coverage(0, 2), 0.5);
}

// The drops of router 2 give far more critical times than the path from 0 to 2 has holdings.
TEST_F(ReportTest, FindsTheWorstInstantAmongManyCriticalTimes) {
  for (int64_t time_us = 0; time_us < 59 * kSecondUs; time_us += kSecondUs / 4) {
    inputs.add_drop(inputs.manifests.find(2)->second, time_us, time_us + 1);
  }
  transit_manifest.set_retained_share(0.5);
  inputs.add_drop(inputs.manifests.find(0)->second, 40 * kSecondUs, 41 * kSecondUs);
  publish_summary();
  const EpochReportPointer report = reports.get_report(kEpoch);
  ASSERT_GT(report->get_paths().get_index().get_time_count(), 200);
  EXPECT_EQ(report->get_paths().get_pair_coverage(0, 2), 0.25);
}

TEST_F(ReportTest, IncludesManifestsThatArriveJustAfterTheRequest) {
  int clock_read_count = 0;
  ReportService service({kTiming, 3}, store, history_builder, [&] {
    if (++clock_read_count == 2) inputs.save_objects(store);  // After the first quorum read.
    return now_us + kAfterTimeoutUs;
  });
  EXPECT_TRUE(service.get_report(kEpoch)->get_summary().is_final());
}

TEST_F(ReportTest, AbandonsAnIncompleteReportWhenTheLastManifestArrives) {
  auto late_manifest = inputs.manifests.extract(1);
  inputs.save_objects(store);
  inputs.manifests.insert(std::move(late_manifest));
  now_us += kAfterTimeoutUs;
  // Only the computation of a report asks for the edge routers.
  const auto is_edge_router = [&](RouterId router, Epoch) {
    if (router == 0) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    inputs.save_objects(store);
    return true;
  };
  ReportService service({.timing = kTiming, .router_count = 3, .is_edge_router = is_edge_router},
                        store, history_builder, get_time_us);
  EXPECT_TRUE(service.get_report(kEpoch)->get_summary().is_final());
  EXPECT_EQ(get_report_count(service), 1);
  ReportService other({.timing = kTiming, .router_count = 3, .is_edge_router = is_edge_router},
                      store, history_builder, get_time_us);
  EXPECT_EQ(service.get_report(kEpoch)->get_summary().SerializeAsString(),
            other.get_report(kEpoch)->get_summary().SerializeAsString());
}

TEST_F(ReportTest, ReadsThePreviousHistoryAgainOnlyAfterItsEpochChanges) {
  EpochInputs(kTiming, kEpoch - 1, topology).save_objects(store);
  inputs.has_history = false;
  const uint64_t revision = publish_summary().revision();
  store.set_first_shared_epoch(kEpoch);
  EXPECT_EQ(summaries.get_summary(kEpoch)->revision(), revision);
  store.write_quorum({{kEpoch - 1, ObjectKind::kRoutingHistory, 1}});
  EXPECT_THROW(summaries.get_summary(kEpoch), UnavailableError);
}

TEST_F(ReportTest, ReplicaWithSlowClockWaitsForWhatAnotherHasPublished) {
  while (!reports.get_report(kEpoch)) now_us += kMillisecondUs;
  const int64_t offset_us = now_us - 2 * kTiming.clock_error_us - read_clock_us();
  ReportService slow({kTiming, 3}, store, history_builder,
                     [&] { return read_clock_us() + offset_us; });
  slow.wait_for_publication_time();
  EXPECT_NE(slow.get_report(kEpoch), nullptr);
}

}  // namespace
}  // namespace flowstitch::collector
