#include <set>

#include "common/batch/flow_fingerprint.h"
#include "common/protocol/held_slices.h"
#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

HashRanges make_eighths(uint64_t begin, uint64_t end) {
  return {{begin * kHashSpaceSize / 8, end * kHashSpaceSize / 8}};
}

// The router owns the first quarter of the hash space from the start of epoch 1, at 4000 ms.
class StandbyTest : public RouterTest {
 protected:
  static constexpr uint32_t kFlowCount = 800;

  static Version make_version(uint32_t number, const HashRanges& ranges,
                              int64_t grant_from_ms = 4000) {
    return {.number = number, .ranges = ranges, .grant_from_ms = grant_from_ms};
  }

  void start_recording(uint32_t record_budget) {
    record_budget_ = record_budget;
    audit_level_ = 0;
    start_router(4000, {});
    send_versions(4030, {make_version(1, make_eighths(0, 2))});
    add_packets({4100}, kFlowCount);
    run_tick(5000);
  }

  // The flows from `first` on.
  void add_new_flows(int64_t time_ms, uint32_t first, uint32_t count) {
    for (uint32_t flow = first; flow < first + count; ++flow)
      source_.traffic.add_packet(time_ms * kMillisecondUs, flow);
  }

  static std::set<FlowKey> list_flows(const HashRanges& ranges, uint32_t count = kFlowCount) {
    std::set<FlowKey> keys;
    for (uint32_t flow = 0; flow < count; ++flow) {
      if (is_in_ranges(flow, ranges)) keys.insert(make_flow_key(flow));
    }
    return keys;
  }

  std::set<FlowKey> list_exported_flows(std::optional<uint32_t> version = {}) const {
    std::set<FlowKey> keys;
    for (const FlowRecord& record : get_records(epochs_.size() - 1)) {
      if (record.version == version.value_or(record.version)) keys.insert(record.key);
    }
    return keys;
  }

  pb::Manifest get_last_manifest() const { return get_manifest(epochs_.size() - 1); }

  HashRanges get_ranges_claimed_at(int64_t time_ms) const {
    HashRanges ranges;
    for (const Claim& claim : decode_claims(get_last_manifest())) {
      if (claim.retained_share == 1 && claim.begin_us <= time_ms * kMillisecondUs &&
          time_ms * kMillisecondUs < claim.end_us) {
        ranges.push_back(claim.range);
      }
    }
    return normalize_ranges(ranges);
  }

  void expect_audit_of_exported_flows() const {
    std::multiset<uint64_t> expected;
    for (const FlowKey& key : list_exported_flows()) expected.insert(compute_flow_fingerprint(key));
    const auto audited = get_last_manifest().measurement().audit_list().record_fingerprints();
    EXPECT_EQ(std::multiset<uint64_t>(audited.begin(), audited.end()), expected);
  }

  int count_held_slices() const {
    int count = 0;
    for (const uint64_t word : read_held_slices(reports_.back().load(), 0))
      count += std::popcount(word);
    return count;
  }
};

TEST_F(StandbyTest, NeitherExportsNorAuditsNorRefusesUngrantedEntries) {
  start_recording(1000);
  EXPECT_EQ(count_held_slices(), kHeldSliceCount);
  EXPECT_EQ(reports_.back().load().record_count(), list_flows(make_eighths(0, 2)).size());
  EXPECT_NEAR(reports_.back().load().open_flow_counts(0), kFlowCount, 30);
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));
  EXPECT_EQ(get_ranges_claimed_at(4100), make_eighths(0, 2));
  EXPECT_EQ(get_last_manifest().refused_packet_count(), 0);
  expect_audit_of_exported_flows();
}

TEST_F(StandbyTest, AGrantMakesTheEarlierFlowsRecordsOfItsVersion) {
  start_recording(1000);
  send_versions(6000, {make_version(2, make_eighths(0, 3))});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(1), list_flows(make_eighths(0, 2)));
  EXPECT_EQ(list_exported_flows(2), list_flows(make_eighths(2, 3)));
  EXPECT_EQ(get_ranges_claimed_at(4030), make_eighths(0, 3));
  EXPECT_EQ(get_ranges_claimed_at(4029), HashRanges());
  expect_audit_of_exported_flows();
}

TEST_F(StandbyTest, HoldsAContextThatNoVersionHasNamed) {
  start_router(4000, {});
  send_versions(4030, {make_version(1, {})});
  add_packets({4100}, 50);
  send_versions(6000, {make_version(2, make_eighths(0, 3))});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 3), 50));
  EXPECT_EQ(get_ranges_claimed_at(4030), make_eighths(0, 3));
}

TEST_F(StandbyTest, AGrantLeavesOutTheFlowsThatEndedBeforeItsBeginning) {
  start_recording(1000);
  add_packets({5600}, kFlowCount / 2);
  send_versions(6000, {make_version(2, make_eighths(0, 3), 5500)});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(2), list_flows(make_eighths(2, 3), kFlowCount / 2));
  EXPECT_EQ(get_ranges_claimed_at(5499), make_eighths(0, 2));
  EXPECT_EQ(get_ranges_claimed_at(5500), make_eighths(0, 3));
}

TEST_F(StandbyTest, AnUngrantedRangeBeginsAtTheReceiptOfItsVersion) {
  start_recording(1000);
  Version version = make_version(2, make_eighths(0, 4));
  version.ungranted_ranges = make_eighths(1, 3);
  send_versions(6000, {version});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(1), list_flows(make_eighths(0, 2)));
  EXPECT_EQ(list_exported_flows(2), list_flows(make_eighths(3, 4)));
  EXPECT_EQ(get_ranges_claimed_at(5999), unite_ranges(make_eighths(0, 2), make_eighths(3, 4)));
  EXPECT_EQ(get_ranges_claimed_at(6000), make_eighths(0, 4));
  expect_audit_of_exported_flows();
}

TEST_F(StandbyTest, AVersionForTheBoundaryGrantsNothingOfTheOpenEpoch) {
  start_recording(1000);
  Version next = make_version(2, make_eighths(2, 4), 8000);
  next.cutover_ms = 8000;
  send_versions(6000, {make_version(1, {}), next});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));

  // The former ranges are standby ranges of the next epoch, from its start.
  add_packets({8100}, kFlowCount);
  deactivation_ms_ = 8000;
  send_versions(8500, {next});
  send_versions(9000, {next, make_version(3, make_eighths(1, 4), 8000)});
  run_tick(12000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(1, 4)));
  EXPECT_EQ(get_ranges_claimed_at(8000), make_eighths(1, 4));
}

TEST_F(StandbyTest, AFillingTableKeepsTheNearestEntriesAndClaimsOnlyThose) {
  start_recording(450);
  EXPECT_GT(count_held_slices(), kHeldSliceCount * 3 / 8);
  EXPECT_LT(count_held_slices(), kHeldSliceCount * 5 / 8);
  HashRanges ranges = unite_ranges(make_eighths(0, 3), make_eighths(7, 8));
  send_versions(6000, {make_version(2, ranges)});
  run_tick(7500);
  EXPECT_NEAR(reports_.back().load().unheld_time_shares(0), (6000.0 - 4030) / (7500 - 4030), 1e-3);
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 3)));
  EXPECT_EQ(get_ranges_claimed_at(5999), make_eighths(0, 3));
  EXPECT_EQ(get_ranges_claimed_at(6000), ranges);
  EXPECT_EQ(get_last_manifest().refused_packet_count(), 0);
}

TEST_F(StandbyTest, DisplacesNoRecord) {
  const std::set<FlowKey> owned = list_flows(make_eighths(0, 2));
  start_recording(owned.size());
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), owned);
  EXPECT_EQ(get_last_manifest().refused_packet_count(), 0);
}

TEST_F(StandbyTest, AFullTableErasesLostRangesFromTheFarthestHashAndRecordsThemAgainIfRegained) {
  start_recording(230);
  send_versions(5500, {make_version(1, {}), make_version(2, make_eighths(0, 1))});
  // No flow of the lost range has a packet after the move.
  for (uint32_t flow = kFlowCount; flow < kFlowCount + kFlowCount / 2; ++flow) {
    if (is_in_ranges(flow, make_eighths(0, 1))) add_new_flows(6000, flow, 1);
  }
  send_versions(7000, {make_version(3, make_eighths(0, 2))});
  run_tick(8000);
  const HashRanges evicted = get_evicted_ranges(epochs_.size() - 1);
  ASSERT_EQ(get_last_manifest().flood_prefixes_size(), 0);
  ASSERT_EQ(evicted.size(), 1);
  EXPECT_GT(evicted[0].begin, make_eighths(1, 2)[0].begin);
  EXPECT_EQ(evicted[0].end, make_eighths(1, 2)[0].end);
  EXPECT_EQ(get_ranges_claimed_at(4100), subtract_ranges(make_eighths(0, 2), evicted));
  EXPECT_EQ(get_ranges_claimed_at(7000), make_eighths(0, 2));
  EXPECT_EQ(get_last_manifest().retained_share(), 1);
  EXPECT_EQ(get_last_manifest().refused_packet_count(), list_flows(evicted).size());
  EXPECT_TRUE(
      std::ranges::includes(list_exported_flows(), list_flows(get_ranges_claimed_at(4100))));
  EXPECT_TRUE(std::ranges::includes(list_exported_flows(),
                                    list_flows(make_eighths(0, 1), kFlowCount + kFlowCount / 2)));
}

TEST_F(StandbyTest, AFullTableCountsTheErasedFlowsAndClaimsOnlyTheOthersIfLostRangesHaveNewFlows) {
  start_recording(230);
  send_versions(5500, {make_version(1, {}), make_version(2, make_eighths(0, 1))});
  add_new_flows(6000, kFlowCount, kFlowCount / 4);
  send_versions(7000, {make_version(3, make_eighths(0, 2))});
  run_tick(8000);
  const HashRanges evicted = get_evicted_ranges(epochs_.size() - 1);
  EXPECT_EQ(subtract_ranges(evicted, make_eighths(1, 2)), HashRanges());
  EXPECT_EQ(get_ranges_claimed_at(4100), subtract_ranges(make_eighths(0, 2), evicted));
  EXPECT_EQ(get_ranges_claimed_at(7000), make_eighths(0, 2));
  EXPECT_EQ(get_last_manifest().retained_share(), 1);
  EXPECT_EQ(get_last_manifest().refused_packet_count() + list_exported_flows().size(),
            list_flows(make_eighths(0, 2), kFlowCount + kFlowCount / 4).size());
  EXPECT_TRUE(std::ranges::includes(
      list_exported_flows(), list_flows(get_ranges_claimed_at(4100), kFlowCount + kFlowCount / 4)));
}

TEST_F(StandbyTest, AFullTableErasesTheLostFlowsThatContinueBeforeThoseThatEnded) {
  start_recording(250);
  send_versions(5000, {make_version(2, make_eighths(0, 1))});
  add_packets({5100}, kFlowCount / 2);
  add_new_flows(5200, kFlowCount, 550);
  run_tick(8000);
  EXPECT_GT(get_last_manifest().refused_packet_count(), 0);
  std::set<FlowKey> ended_flows = list_flows(make_eighths(1, 2));
  for (const FlowKey& key : list_flows(make_eighths(1, 2), kFlowCount / 2)) ended_flows.erase(key);
  EXPECT_TRUE(std::ranges::includes(list_exported_flows(), ended_flows));
}

TEST_F(StandbyTest, ATableUnderALastingOverloadShedsAtRandomInsteadOfEvictingGainedRanges) {
  start_recording(250);
  send_versions(5500, {make_version(2, make_eighths(0, 4))});
  add_new_flows(6000, kFlowCount, kFlowCount / 2);
  run_tick(8000);
  EXPECT_EQ(get_evicted_ranges(epochs_.size() - 1), HashRanges());
  EXPECT_LT(get_last_manifest().retained_share(), 1);
}

// The router also has the second quarter as a large flow range.
class LargeFlowRangeTest : public StandbyTest {
 protected:
  static constexpr uint32_t kLargeFlowCount = 40;
  static constexpr uint64_t kPacketCount = 50;  // Of each large flow.
  static constexpr uint64_t kPacketLength = 1400;

  void start_recording(uint32_t record_budget) {
    record_budget_ = record_budget;
    audit_level_ = 0;
    start_router(4000, {});
    Version version = make_version(1, make_eighths(0, 2));
    version.large_flow_ranges = make_eighths(2, 4);
    send_versions(4030, {version});
  }

  void add_large_flows(int64_t time_ms) {
    for (uint32_t flow = 0; flow < kLargeFlowCount; ++flow) {
      for (uint64_t index = 0; index < kPacketCount; ++index)
        source_.traffic.add_packet(time_ms * kMillisecondUs, flow, kPacketLength);
    }
  }

  void expect_large_flows(uint64_t min_packet_count) {
    std::set<FlowKey> large_flows;
    for (const FlowRecord& record : get_records(epochs_.size() - 1)) {
      if (record.sum_parts().packets >= min_packet_count) large_flows.insert(record.key);
    }
    EXPECT_EQ(large_flows, list_flows(make_eighths(0, 4), kLargeFlowCount));
    EXPECT_EQ(get_ranges_claimed_at(4100), make_eighths(0, 2));
    EXPECT_EQ(get_last_manifest().refused_packet_count(), 0);
    expect_audit_of_exported_flows();
  }
};

TEST_F(LargeFlowRangeTest, SamplesLargeFlowsWithoutStandby) {
  holds_standby_ = false;
  start_recording(250);
  add_large_flows(4100);
  add_new_flows(4200, kLargeFlowCount, kFlowCount - kLargeFlowCount);
  run_tick(8000);
  expect_large_flows(kPacketCount - 6);
  EXPECT_LT(list_exported_flows().size(), list_flows(make_eighths(0, 2)).size() + 20);
}

TEST_F(LargeFlowRangeTest, KeepsLargeStandbyEntriesWithAllOfTheirPackets) {
  start_recording(250);
  add_large_flows(4100);
  add_new_flows(4200, kLargeFlowCount, kFlowCount - kLargeFlowCount);
  add_large_flows(4300);
  run_tick(8000);
  expect_large_flows(2 * kPacketCount);
}

TEST_F(LargeFlowRangeTest, ExportsSmallFlowsIfTheTableHasRoom) {
  start_recording(1000);
  add_new_flows(4100, 0, kFlowCount);
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(1), list_flows(make_eighths(0, 4)));
  EXPECT_EQ(get_ranges_claimed_at(4100), make_eighths(0, 2));
}

TEST_F(LargeFlowRangeTest, GrantsNoEntryThatBeganBeforeItsVersion) {
  StandbyTest::start_recording(1000);
  Version version = make_version(2, make_eighths(0, 2));
  version.large_flow_ranges = make_eighths(2, 4);
  send_versions(6000, {version});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));
}

TEST_F(LargeFlowRangeTest, ARestartedProcessKeepsTheRanges) {
  start_recording(1000);
  run_tick(5000);
  ++incarnation_;
  start_router(5500, {});
  add_large_flows(6000);
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 4), kLargeFlowCount));
}

// A reserve is a share of the table, so a table of fewer than ten slots has none.
TEST_F(LargeFlowRangeTest, KeepsARemainingBudgetThatIsTooSmallForAReserve) {
  uint32_t version_number = 0;
  for (const auto& [start_ms, earlier_flow_count] : {std::pair(4000L, 95U), {12'000L, 100U}}) {
    start_router(start_ms, {});
    send_versions(start_ms, {make_version(++version_number, get_all_hashes())});
    add_packets({start_ms + 100}, earlier_flow_count);
    router_->stop_recording((start_ms + 500) * kMillisecondUs);

    start_router(start_ms + 1000, stop_record_);
    Version version = make_version(++version_number, make_eighths(0, 2));
    version.large_flow_ranges = make_eighths(2, 4);
    send_versions(start_ms + 1000, {version});
    add_packets({start_ms + 1100}, kFlowCount);
    add_large_flows(start_ms + 1200);
    run_tick(start_ms + 4000);
    EXPECT_EQ(list_exported_flows().size(), record_budget_ - earlier_flow_count);
  }
}

TEST_F(StandbyTest, ACrashDiscardsStandbyEntriesButNotGrantedOnes) {
  start_recording(1000);
  send_versions(5500, {make_version(2, make_eighths(0, 3))});
  run_tick(5600);
  ++incarnation_;
  start_router(6000, {});
  send_versions(7000, {make_version(3, make_eighths(0, 4))});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 3)));
  EXPECT_EQ(get_ranges_claimed_at(4100), make_eighths(0, 3));
  EXPECT_EQ(get_ranges_claimed_at(6000), make_eighths(0, 4));
  expect_audit_of_exported_flows();
}

TEST_F(StandbyTest, TheRecoveryOfAnEndedEpochOmitsStandbyEntries) {
  start_recording(1000);
  ++incarnation_;
  start_router(9000, {});
  run_tick(9100);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));
  expect_audit_of_exported_flows();
}

TEST_F(StandbyTest, StopsForTheRestOfTheEpochOnceTheSourceIsCongested) {
  start_recording(1000);
  source_.has_backlog = true;
  add_packets({5100});
  run_tick(5500);
  source_.has_backlog = false;
  EXPECT_EQ(count_held_slices(), kHeldSliceCount / 4);
  send_versions(6000, {make_version(2, make_eighths(0, 3))});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));
  EXPECT_EQ(get_ranges_claimed_at(5999), make_eighths(0, 2));
  run_tick(9000);
  EXPECT_EQ(count_held_slices(), kHeldSliceCount);
}

TEST_F(StandbyTest, ARouterWithoutStandbyReportsOnlyItsOwnRangesAsHeld) {
  holds_standby_ = false;
  start_recording(1000);
  EXPECT_EQ(count_held_slices(), kHeldSliceCount / 4);
  send_versions(6000, {make_version(2, make_eighths(0, 3))});
  run_tick(8000);
  EXPECT_EQ(list_exported_flows(), list_flows(make_eighths(0, 2)));
}

}  // namespace
}  // namespace flowstitch::router
