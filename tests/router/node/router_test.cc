#include "common/protocol/timing_bounds.h"
#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

TEST_F(RouterTest, RecordsNothingUntilAnAssignmentNamesItsIncarnation) {
  add_packets({100, 600, 1100});
  run_tick(200);
  send_versions(500, {{1, get_all_hashes()}}, kIncarnation - 1);
  send_versions(1000, {{1, get_all_hashes()}});
  run_tick(4000);
  EXPECT_EQ(version_request_count_, kReplicaCount);
  EXPECT_EQ(get_part_packets(get_records(0).at(0)), Numbers{1});
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 1000, 4000}}));
  EXPECT_EQ(get_manifest(0).recording_since_us(), kSecondUs);
}

TEST_F(RouterTest, AManifestCountsTheIngressBytesAroundItsEpochUnlessSomeWereDropped) {
  for (const int64_t time_ms : {3989, 3990, 5000, 8000, 8009, 8010}) {
    source_.traffic.add_packet(time_ms * kMillisecondUs, 1, 100, pack_hops(kNoRouter, 2));
  }
  run_tick(8000);
  source_.drops = {{11'990 * kMillisecondUs, 12'010 * kMillisecondUs, 1}};
  run_tick(16'000);
  EXPECT_FALSE(get_manifest(0).measurement().has_preceding_byte_count());
  const pb::Measurement measurement = get_manifest(1).measurement();
  EXPECT_EQ(measurement.preceding_byte_count(), 100);
  EXPECT_EQ(measurement.contexts().at(0).byte_count(), 100);
  EXPECT_EQ(measurement.following_byte_count(), 200);
  EXPECT_FALSE(get_manifest(2).measurement().has_following_byte_count());
  EXPECT_FALSE(get_manifest(3).measurement().has_preceding_byte_count());
}

TEST_F(RouterTest, ExportsAManifestForEveryEmptyEpoch) {
  send_versions(0, {{1, {}}});
  run_tick(12'000);
  ASSERT_EQ(epochs_.size(), 3);
  EXPECT_EQ(epochs_[2].size(), 1);
  EXPECT_EQ(get_periods(2), (std::vector<Numbers>{{1, 8000, 12'000}}));
}

// `drain` returns when the leader deactivates the former version, before the router hears of that.
TEST_F(RouterTest, IsDrainedOnceItsNewestVersionHasNoRange) {
  EXPECT_FALSE(router_->is_drained());
  send_versions(0, {{1, get_all_hashes()}});
  EXPECT_FALSE(router_->is_drained());
  send_versions(1000, {{1, get_all_hashes()}, {2, {}, 2000}});
  EXPECT_TRUE(router_->is_drained());
}

TEST_F(RouterTest, FormerOwnerSplitsMovedRangesAtTheCutoverAndStopsAtTheEpochEnd) {
  add_packets({500, 1500, 2000, 2500, 3000, 4000}, 40);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 2000}});
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(8000);
  ASSERT_EQ(get_records(0).size(), 40);
  for (const FlowRecord& record : get_records(0)) {
    EXPECT_EQ(get_part_packets(record),
              is_in_lower_half(record) ? (Numbers{1, 4}) : (Numbers{1, 1, 3}));
    EXPECT_EQ(record.version, 1);
  }
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 4000}, {2, 1000, 4000}}));
  for (const FlowRecord& record : get_records(1)) EXPECT_TRUE(is_in_lower_half(record));
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{2, 4000, 8000}}));
}

TEST_F(RouterTest, AFillingTableErasesWhatRangesAdmittedSinceTheirDeactivation) {
  add_packets({2099}, 20);
  add_packets({2100}, 90);
  add_packets({3500}, 130);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 2000}});
  deactivation_ms_ = 2100;
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(3400);
  EXPECT_NEAR(reports_.back().load().record_count(), 20 + 70 / 2.0, 15);
  run_tick(4000);
  std::vector<FlowRecord> records = get_records(0);
  const auto is_required = [](const FlowRecord& record) {
    return record.parts[0].first_us < 2100 * kMillisecondUs;
  };
  EXPECT_EQ(std::erase_if(records, is_required), 20);
  EXPECT_GT(records.size(), 40);
  for (const FlowRecord& record : records) EXPECT_TRUE(is_in_lower_half(record));
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 2100}, {2, 1000, 4000}}));
  EXPECT_EQ(get_manifest(0).refused_packet_count(), 0);
}

TEST_F(RouterTest, AnEarlierVersionWithEqualRangesClaimsNoErasedRecord) {
  add_packets({2200}, 90);
  add_packets({3500}, 130);
  send_versions(0, {{1, get_all_hashes()}, {2, get_all_hashes()}, {3, kLowerHalf}});
  deactivation_ms_ = 1000;
  send_versions(2500, {{2, get_all_hashes()}, {3, kLowerHalf}});
  deactivation_ms_ = 2100;
  send_versions(3000, {{3, kLowerHalf}});
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 1000}, {2, 0, 2100}, {3, 0, 4000}}));
}

TEST_F(RouterTest, AFullFormerOwnerEvictsTheMovedFlowsThatWentOnAfterTheVersionArrived) {
  add_packets({500}, 90);
  add_packets({1500}, 60);
  for (uint32_t flow = 90; flow < 115; ++flow) source_.traffic.add_packet(2 * kSecondUs, flow);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 1200}});
  run_tick(4000);
  const HashRanges evicted = get_evicted_ranges(0);
  ASSERT_EQ(evicted.size(), 1);
  EXPECT_GT(evicted[0].begin, kHashSpaceSize / 2);
  EXPECT_EQ(evicted[0].end, kHashSpaceSize);
  for (uint32_t flow = 0; flow < 90; ++flow) {
    EXPECT_EQ(has_record(0, flow), flow >= 60 || !is_in_ranges(flow, evicted)) << flow;
  }
  EXPECT_EQ(get_manifest(0).retained_share(), 1);
  EXPECT_NEAR(get_manifest(0).refused_flow_count(), 115 - get_records(0).size(), 1);
}

TEST_F(RouterTest, AFullTableEvictsNoRangeThatItLosesOnlyInTheNextEpoch) {
  add_packets({500, 3985}, 90);
  for (uint32_t flow = 90; flow < 115; ++flow)
    source_.traffic.add_packet(3990 * kMillisecondUs, flow);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(2000, {{1, get_all_hashes()}, {2, kLowerHalf, 4000}});
  run_tick(4000);
  EXPECT_EQ(get_evicted_ranges(0), HashRanges());
  EXPECT_LT(get_manifest(0).retained_share(), 1);
}

TEST_F(RouterTest, AFormerOwnerThatHadRoomLatelyShedsAndKeepsItsClaim) {
  add_packets({500, 4500, 5500}, 90);
  add_packets({6000}, 115);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(5000, {{1, get_all_hashes()}, {2, kLowerHalf, 5200}});
  run_tick(8000);
  EXPECT_TRUE(get_evicted_ranges(1).empty());
  EXPECT_LT(get_manifest(1).retained_share(), 1);
}

TEST_F(RouterTest, AFullNewOwnerEvictsGainedRangesUntilTheEpochEndsAndKeepsLargeFlows) {
  add_packets({1500}, 90);
  for (uint32_t flow = 0; flow < 8; ++flow) source_.traffic.add_packet(2 * kSecondUs, flow, 9000);
  add_packets({2500}, 160);
  add_packets({5000}, 90);
  send_versions(0, {{1, kLowerHalf}});
  send_versions(1000, {{2, get_all_hashes(), 1000}});
  run_tick(8000);
  const HashRanges evicted = get_evicted_ranges(0);
  ASSERT_EQ(evicted.size(), 1);
  EXPECT_EQ(evicted[0].begin, kHashSpaceSize / 2);
  for (uint32_t flow = 0; flow < 160; ++flow) {
    EXPECT_TRUE(has_record(0, flow) || (flow >= 8 && is_in_ranges(flow, evicted))) << flow;
  }
  EXPECT_EQ(get_manifest(0).retained_share(), 1);
  EXPECT_EQ(get_claimed_ranges(0, 1), subtract_ranges(get_all_hashes(), evicted));
  EXPECT_TRUE(get_evicted_ranges(1).empty());
  EXPECT_EQ(get_records(1).size(), 90);
}

TEST_F(RouterTest, StartsABoundaryVersionOneGuardIntervalBeforeTheBoundary) {
  add_packets({2500}, 50);
  send_versions(0, {{1, kLowerHalf}});
  send_versions(2000, {{1, kLowerHalf}, {2, get_all_hashes(), 4000}});
  EXPECT_EQ(reports_.back().newest_version(), 2);
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 4000}, {2, 3980, 4000}}));
  for (const FlowRecord& record : get_records(0)) EXPECT_TRUE(is_in_lower_half(record));
}

TEST_F(RouterTest, KeepsNoRecordOfRangesThatMovedAtTheBoundary) {
  add_packets({4100, 5000}, 50);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(2000, {{1, get_all_hashes()}, {2, kLowerHalf, 4000}});
  run_tick(4000);
  deactivation_ms_ = 4000;
  send_versions(4500, {{2, kLowerHalf, 4000}});
  run_tick(8000);
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{2, 4000, 8000}}));
  for (uint32_t flow = 0; flow < 50; ++flow) {
    EXPECT_EQ(has_record(1, flow), is_in_ranges(flow, kLowerHalf)) << flow;
  }
}

TEST_F(RouterTest, LeavesNoGapIfAVersionArrivesWithItsDeactivation) {
  send_versions(0, {{1, kLowerHalf}});
  deactivation_ms_ = 2100;
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 3000}, {2, 3000, 4000}}));
}

TEST_F(RouterTest, NewOwnerRecordsFromReceiptAndStartsARunAtTheCutover) {
  add_packets({999, 1000, 1500, 2000, 2030, 2031}, 40);
  send_versions(0, {{1, kLowerHalf}});
  send_versions(1000, {{1, kLowerHalf}, {2, get_all_hashes(), 2000}});
  run_tick(4000);
  ASSERT_EQ(get_records(0).size(), 40);
  for (const FlowRecord& record : get_records(0)) {
    EXPECT_EQ(get_part_packets(record),
              is_in_lower_half(record) ? (Numbers{2, 1, 3}) : (Numbers{1, 1, 2, 1}));
    EXPECT_EQ(record.version, is_in_lower_half(record) ? 1 : 2);
  }
}

TEST_F(RouterTest, StartsARunInEachEpoch) {
  add_packets({3999, 4000, 4030, 4031, 7000, 7999});
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(8000);
  EXPECT_EQ(get_part_packets(get_records(1).at(0)), (Numbers{2, 3}));
}

TEST_F(RouterTest, AcknowledgesAtOnceAndIgnoresStaleMessages) {
  send_versions(100, {{2, kLowerHalf}, {3, {}}});
  send_versions(200, {{1, get_all_hashes()}, {2, kLowerHalf}});
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_EQ(reports_[0].oldest_version(), 2);
  EXPECT_EQ(reports_[0].newest_version(), 3);
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{2, 100, 4000}, {3, 100, 4000}}));
}

TEST_F(RouterTest, RejectsMalformedAndUnauthorizedAssignments) {
  EXPECT_THROW(send_versions(0, {}), InputError);
  EXPECT_THROW(send_versions(0, {{2, {}}, {1, {}}}), InputError);
  EXPECT_THROW(send_versions(0, {{1, {}}}, kIncarnation, Role::kFeed), InputError);
  EXPECT_TRUE(reports_.empty());
}

TEST_F(RouterTest, ClosesAnEpochOnlyWhenTheWatermarkReachesItsEnd) {
  add_packets({1000, 3500});
  send_versions(0, {{1, get_all_hashes()}});
  source_.stall_us = 3 * kSecondUs;
  run_tick(5000);
  EXPECT_TRUE(epochs_.empty());
  EXPECT_EQ(reports_.back().load().time_us(), 3 * kSecondUs);
  source_.stall_us = INT64_MAX;
  run_tick(5100);
  EXPECT_EQ(get_records(0).at(0).sum_parts().packets, 2);
}

TEST_F(RouterTest, OverflowIsReportedAndDoesNotAffectTheNextEpoch) {
  add_packets({1000}, 300);
  add_packets({5000}, 100);
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(8000);
  EXPECT_EQ(get_records(0).size(), 100);
  EXPECT_EQ(get_manifest(0).refused_packet_count(), 200);
  EXPECT_NEAR(get_manifest(0).retained_share(), 1.0 / 3, 0.1);
  EXPECT_EQ(get_records(1).size(), 100);
  EXPECT_EQ(get_manifest(1).retained_share(), 1);
}

TEST_F(RouterTest, ADropAppearsInEveryEpochThatItOverlaps) {
  source_.drops = {{3 * kSecondUs, 5 * kSecondUs, 0}};
  run_tick(12'000);
  EXPECT_EQ(get_manifest(0).drops().at(0).end_us(), 4 * kSecondUs);
  EXPECT_EQ(get_manifest(1).drops().at(0).end_us(), 5 * kSecondUs);
  EXPECT_EQ(get_manifest(2).drops_size(), 0);
}

TEST_F(RouterTest, PacketsBeyondTheContextLimitAreADrop) {
  for (uint32_t hops = 0; hops < 3; ++hops) source_.traffic.add_packet(kSecondUs, 0, 100, hops);
  run_tick(4000);
  EXPECT_EQ(get_manifest(0).drops().at(0).packet_count(), 1);
}

TEST_F(RouterTest, RotatesTheHashKeyAtTheNamedEpoch) {
  key_schedule_.set_next_key_id(2);
  key_schedule_.set_next_key_epoch(1);
  add_packets({1000, 5000}, 80);
  send_versions(0, {{1, kLowerHalf}});
  run_tick(8000);
  for (const uint32_t key_id : {1, 2}) {
    EXPECT_EQ(get_manifest(key_id - 1).hash_key_id(), key_id);
    EXPECT_GT(get_records(key_id - 1).size(), 20);
    for (const FlowRecord& record : get_records(key_id - 1)) {
      EXPECT_TRUE(is_in_lower_half(record, key_id));
    }
  }
}

TEST_F(RouterTest, DefersAMissedRotationToTheNextEpoch) {
  send_versions(0, {{1, kLowerHalf}});
  key_schedule_.set_key_id(2);
  send_versions(1000, {{2, kLowerHalf}});
  run_tick(3900);
  EXPECT_EQ(reports_.back().newest_version(), 1);
  run_tick(8000);
  EXPECT_EQ(reports_.back().newest_version(), 2);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 4000}}));
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{2, 4000, 8000}}));
  EXPECT_EQ(get_manifest(0).hash_key_id(), 1);
  EXPECT_EQ(get_manifest(1).hash_key_id(), 2);
}

TEST_F(RouterTest, AcceptsANewKeyOnceItIsInTheKeyFile) {
  key_schedule_.set_key_id(3);
  EXPECT_THROW(send_versions(0, {{1, {}}}), InputError);
  keys_[3] = {3};
  run_tick(4000);
  send_versions(4100, {{1, {}}});
  EXPECT_EQ(reports_.back().newest_version(), 1);
}

TEST_F(RouterTest, AForwardClockStepLowersTheClaimOfEverySkippedEpoch) {
  clock_error_us_ = 8 * kSecondUs;
  run_tick(9000);
  clock_error_us_ = kTiming.clock_error_us;
  run_tick(16'000);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(get_manifest(index).clock_error_us(), 8'000'000);
  EXPECT_EQ(get_manifest(3).clock_error_us(), kTiming.clock_error_us);
  EXPECT_EQ(get_manifest(0).timing_bounds(), pack_timing_bounds(kTiming));
}

TEST_F(RouterTest, ExportsNoManifestsForManyEpochsThatAClockStepSkips) {
  clock_error_us_ = 400 * kSecondUs;
  run_tick(401'000);
  clock_error_us_ = kTiming.clock_error_us;
  run_tick(402'000);
  EXPECT_EQ(epochs_.size(), 1);
}

TEST_F(RouterTest, AStepOfAYearIsSkipped) {
  run_tick(int64_t{365} * 86'400'000);
  EXPECT_EQ(epochs_.size(), 1);
}

}  // namespace
}  // namespace flowstitch::router
