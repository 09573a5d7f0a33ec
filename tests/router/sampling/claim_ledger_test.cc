#include "router/sampling/claim_ledger.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/hash_ranges.h"

namespace flowstitch::router {
namespace {

// Changes some of four contexts, each of which has any of the hash space's quarters.
RangesByHops change_random_contexts(RangesByHops ranges, std::mt19937& random) {
  constexpr uint64_t kQuarter = kHashSpaceSize / 4;
  for (uint32_t hops = 0; hops < 4; ++hops) {
    if (random() % 3 != 0) continue;
    HashRanges quarters;
    for (uint64_t begin = 0; begin < kHashSpaceSize; begin += kQuarter) {
      if (random() % 2 == 0) quarters.push_back({begin, begin + kQuarter});
    }
    ranges[hops] = normalize_ranges(quarters);
    if (quarters.empty()) ranges.erase(hops);
  }
  return ranges;
}

// The ledger reads only what each version has lost. The expectation reads all ranges of all
// versions.
TEST(ClaimLedgerTest, EachHashBelongsToTheNewestVersionThatHasIt) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    ClaimLedger ledger;
    RouterAssignment assignment;
    std::vector<RangesByHops> history(1);  // By version number.
    size_t first_admitting_number = 1;
    for (uint32_t number = 1; number <= 8; ++number) {
      history.push_back(change_random_contexts(history.back(), random));
      assignment.versions.erase(assignment.versions.begin(),
                                assignment.versions.begin() + std::ssize(assignment.versions) *
                                                                  static_cast<int>(random() % 3) /
                                                                  2);
      assignment.versions.push_back(
          std::make_shared<RouterVersion>(RouterVersion{number, 0, history.back()}));
      ledger.apply_assignment(assignment, number * kSecondUs);
      if (random() % 4 == 0) {
        ledger.revoke_optional_claims();
        first_admitting_number = assignment.get_oldest_version();
      }
    }
    std::map<uint32_t, RangesByHops> expected_ranges;
    RangesByHops newer_ranges;
    RangesByHops admitting_ranges;
    for (uint32_t number = history.size() - 1; number > 0; --number) {
      expected_ranges[number] = subtract_context_ranges(history[number], newer_ranges);
      add_context_ranges(history[number], newer_ranges);
      if (number >= first_admitting_number) admitting_ranges = newer_ranges;
    }
    for (const EffectiveClaim& claim : ledger.list_effective_claims()) {
      EXPECT_EQ(claim.ranges, std::exchange(expected_ranges[claim.version], {})) << seed;
    }
    for (const auto& [number, ranges] : expected_ranges) EXPECT_TRUE(ranges.empty()) << seed;
    ledger.start_holding({}, 10 * kSecondUs);
    EXPECT_EQ(ledger.get_held_ranges(), admitting_ranges) << seed;
  }
}

TEST(ClaimLedgerTest, LargeFlowRangesYieldToClaimsAndEndWithTheirVersion) {
  const RangesByHops lower_half = {{0, {{0, kHashSpaceSize / 2}}}};
  const RangesByHops all_hashes = {{0, get_all_hashes()}};
  ClaimLedger ledger;
  const auto list_large_flow_ranges = [&] {
    RangesByHops ranges;
    for (const EffectiveClaim& claim : ledger.list_effective_claims()) {
      if (claim.state == ClaimState::kLargeFlows) add_context_ranges(claim.ranges, ranges);
    }
    return ranges;
  };
  RouterAssignment assignment{
      {std::make_shared<RouterVersion>(RouterVersion{.number = 1, .ranges = lower_half}),
       std::make_shared<RouterVersion>(
           RouterVersion{.number = 2, .large_flow_ranges = all_hashes})}};
  ledger.apply_assignment(assignment, kSecondUs);
  EXPECT_EQ(list_large_flow_ranges(), subtract_context_ranges(all_hashes, lower_half));
  assignment.versions = {std::make_shared<RouterVersion>(RouterVersion{.number = 3})};
  ledger.apply_assignment(assignment, 2 * kSecondUs);
  EXPECT_EQ(list_large_flow_ranges(), RangesByHops());
}

TEST(ClaimLedgerTest, AnEvictionInACheckpointLeavesTheInheritedClaims) {
  const RangesByHops all_hashes = {{0, get_all_hashes()}};
  const Claim inherited{0, get_all_hashes().front(), 0, kSecondUs, 1};
  ClaimLedger ledger;
  ledger.inherit_claims({inherited});
  ledger.apply_assignment({{std::make_shared<RouterVersion>(RouterVersion{1, 0, all_hashes})}},
                          2 * kSecondUs);
  pb::Manifest manifest;
  ledger.write_claims(0, 4 * kSecondUs, manifest);
  withdraw_evicted_ranges(all_hashes, manifest);
  const Claim withdrawn{0, inherited.range, 2 * kSecondUs, 4 * kSecondUs, 1, 0};
  EXPECT_EQ(decode_claim_table(manifest.claims()), (std::vector{inherited, withdrawn}));
}

}  // namespace
}  // namespace flowstitch::router
