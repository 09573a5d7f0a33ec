#include "collector/merge/part_selector.h"

#include <gtest/gtest.h>

#include <random>

namespace flowstitch::collector {
namespace {

// Two clocks differ by up to 8 us, and a hop takes up to 20.
constexpr Timing kSelectorTiming{.epoch_us = 10'000, .clock_error_us = 4, .path_delay_us = 20};
constexpr Epoch kSelectorEpoch = 1'000'000;
constexpr uint8_t kUnknownTtl = 0;

// Times are relative to the epoch's start. Each packet has one byte.
MergePart make_part(RouterId router, uint8_t ttl, uint64_t bytes, int64_t first_us,
                    int64_t last_us) {
  const int64_t start_us = kSelectorTiming.get_start_us(kSelectorEpoch);
  return {{{bytes, bytes, start_us + first_us, start_us + last_us}, {ttl, ttl}},
          {.router = router}};
}

uint64_t sum_counted_bytes(std::vector<MergePart> parts, std::vector<MergePart> previous_parts = {},
                           const PathPredicate& legacy_paths = {}) {
  PartSelector(kSelectorTiming, kSelectorEpoch, legacy_paths).select_parts(parts, previous_parts);
  uint64_t bytes = 0;
  for (const MergePart& part : parts) bytes += part.is_counted ? part.bytes : 0;
  return bytes;
}

// The least gap after `earlier` at which `later` counts too.
int64_t find_least_gap_us(const MergePart& earlier, MergePart later) {
  later.first_us = later.last_us = earlier.last_us;
  while (sum_counted_bytes({earlier, later}) < earlier.bytes + later.bytes)
    later.first_us = ++later.last_us;
  return later.first_us - earlier.last_us;
}

TEST(PartSelectorTest, NeedsOneHopDelayForEachStepByWhichTheTtlFalls) {
  const MergePart earlier = make_part(0, 60, 5, 100, 200);
  EXPECT_EQ(find_least_gap_us(earlier, make_part(1, 61, 3, 0, 0)), 9);
  EXPECT_EQ(find_least_gap_us(earlier, make_part(1, 60, 3, 0, 0)), 0);
  EXPECT_EQ(find_least_gap_us(earlier, make_part(1, 59, 3, 0, 0)), 9 + 20);
  EXPECT_EQ(find_least_gap_us(earlier, make_part(1, 50, 3, 0, 0)), 9 + 200);
  EXPECT_EQ(find_least_gap_us(earlier, make_part(1, kUnknownTtl, 3, 0, 0)), 9 + 255 * 20);
}

TEST(PartSelectorTest, NeedsOnePathDelayIfTheContextsShowAWalkWithoutALoop) {
  MergePart earlier = make_part(0, 60, 5, 100, 200);
  earlier.context.next = 1;
  const auto find_gap_to = [&](RouterId previous, RouterId router, uint8_t ttl) {
    MergePart later = make_part(router, ttl, 3, 0, 0);
    later.context.previous = previous;
    return find_least_gap_us(earlier, later);
  };
  EXPECT_EQ(find_gap_to(1, 2, 58), 9 + 20);
  EXPECT_EQ(find_gap_to(2, 3, 57), 9 + 21);
  EXPECT_EQ(find_gap_to(1, 2, 57), 9 + 60);
  EXPECT_EQ(find_gap_to(0, 2, 57), 9 + 60);
  EXPECT_EQ(find_gap_to(kNoRouter, 2, 58), 9 + 40);
}

TEST(PartSelectorTest, AnEqualTtlProvesNothingForADiscardOrUnderALabel) {
  const MergePart earlier = make_part(0, 60, 5, 100, 200);
  MergePart later = make_part(1, 60, 3, 0, 0);
  later.context.next = kDiscardHop;
  EXPECT_EQ(find_least_gap_us(earlier, later), 9 + 20);
  later.context.next = kNoRouter;
  for (const auto& [label, hop_count] : {std::pair(60, 1), {57, 3}, {255, 1}, {250, 6}}) {
    later.ttl.label = label;
    EXPECT_EQ(find_least_gap_us(earlier, later), 9 + 20 * hop_count) << label;
  }
}

TEST(PartSelectorTest, AddsInterleavedTtlsThatDifferByOneOnALink) {
  std::vector parts = {make_part(0, 60, 5, 100, 900), make_part(0, 59, 3, 100, 900)};
  EXPECT_EQ(sum_counted_bytes(parts), 5);
  parts[0].context.next = parts[1].context.next = 1;
  EXPECT_EQ(sum_counted_bytes(parts), 8);
  parts[1].ttl = {58, 58};
  EXPECT_EQ(sum_counted_bytes(parts), 5);
}

TEST(PartSelectorTest, RemovesAPartThatMayRepeatAPacketOfThePreviousEpoch) {
  const std::vector parts = {make_part(0, 60, 1, 2, 27), make_part(0, 60, 8, 28, 900)};
  EXPECT_EQ(sum_counted_bytes(parts, {make_part(1, 61, 1, -500, -1)}), 8);
  EXPECT_EQ(sum_counted_bytes(parts, {make_part(0, 60, 1, -500, -1)}), 9);
  EXPECT_EQ(sum_counted_bytes(parts, {make_part(0, 160, 1, -5000, -1980)}), 8);
}

TEST(PartSelectorTest, CountsTheFirstPassOfAFlowThatIsAlwaysObservedTwiceInFull) {
  // The second router's clock puts one more packet into each of these epochs.
  const auto make_passes = [](int64_t start_us) {
    return std::vector{make_part(0, 60, 100, start_us, start_us + 9999),
                       make_part(1, 57, 101, start_us, start_us + 9999)};
  };
  EXPECT_EQ(sum_counted_bytes(make_passes(0), make_passes(-10'000)), 100);
  std::vector parts = make_passes(0);
  ++parts[1].bytes;
  EXPECT_EQ(sum_counted_bytes(parts), 102);
}

TEST(PartSelectorTest, AFormerOwnerWithoutTtlsDoesNotDisqualifyTheNextEpoch) {
  for (const int64_t former_end_us : {7000, 9999}) {
    const auto make_move = [&](int64_t start_us) {
      return std::vector{make_part(0, kUnknownTtl, 70, start_us, start_us + former_end_us),
                         make_part(1, 60, 30, start_us + 7000, start_us + 9990)};
    };
    EXPECT_EQ(sum_counted_bytes(make_move(0)), 30);
    std::vector parts = {make_part(1, 60, 100, 0, 9999)};
    std::vector previous_parts = make_move(-10'000);
    EXPECT_EQ(sum_counted_bytes(parts, previous_parts), 100);
    PartSelector(kSelectorTiming, kSelectorEpoch, {}, {.previous = false})
        .select_parts(parts, previous_parts);
    EXPECT_FALSE(parts[0].is_counted) << "the legacy rules may have counted the former owner";
  }
}

TEST(PartSelectorTest, WidensTheGapForAClockBeyondItsBound) {
  MergePart later = make_part(1, 59, 7, 300, 400);
  later.clock_error_us = 93;
  EXPECT_EQ(find_least_gap_us(make_part(0, 60, 5, 100, 200), later), 98 + 20);
  later.clock_error_us = kSelectorTiming.epoch_us;
  EXPECT_EQ(sum_counted_bytes({later}), 0);
}

TEST(PartSelectorTest, JoinsTwoProcessesOfOneRouterOnlyIfTheirWindowsDoNotOverlap) {
  MergePart later = make_part(0, 60, 3, 0, 0);
  later.incarnation = 2;
  EXPECT_EQ(find_least_gap_us(make_part(0, 60, 5, 100, 200), later), 1);
}

TEST(PartSelectorTest, CountsOneOfEachPairAmongHundredsOfParts) {
  std::vector<MergePart> parts;
  for (RouterId router = 0; router < 300; ++router) {
    parts.push_back(make_part(router, 60 + router % 2, 1, router / 2 * 50, router / 2 * 50));
  }
  EXPECT_EQ(sum_counted_bytes(parts), 150);
}

uint64_t search_all_subsets(std::span<const MergePart> parts) {
  if (parts.empty()) return 0;
  const PartProver prover(kSelectorTiming, kSelectorEpoch, {});
  std::vector<MergePart> compatible;
  for (const MergePart& other : parts.subspan(1)) {
    if (prover.are_disjoint(parts[0], other)) compatible.push_back(other);
  }
  return std::max(parts[0].bytes + search_all_subsets(compatible),
                  search_all_subsets(parts.subspan(1)));
}

TEST(PartSelectorTest, FindsTheSameSumAsAnExhaustiveSearch) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<MergePart> parts(1 + random() % 12);
    for (MergePart& part : parts) {
      const auto first_us = static_cast<int64_t>(random() % 1000);
      const auto last_us = first_us + static_cast<int64_t>(random() % 300);
      part = make_part(random() % 4, 60 + random() % 4, 1 + random() % 9, first_us, last_us);
    }
    ASSERT_EQ(sum_counted_bytes(parts), search_all_subsets(parts)) << trial;
  }
}

TEST(PartSelectorTest, LegacyRulesNeedAGuardIntervalOrSeparatePaths) {
  const auto sum_legacy_bytes = [](int64_t second_start_us, bool may_share_path) {
    return sum_counted_bytes({make_part(0, kUnknownTtl, 5, 100, 200),
                              make_part(1, kUnknownTtl, 3, second_start_us, 300)},
                             {}, [&](const Context&, const Context&) { return may_share_path; });
  };
  EXPECT_EQ(sum_legacy_bytes(228, true), 5);
  EXPECT_EQ(sum_legacy_bytes(229, true), 8);
  EXPECT_EQ(sum_legacy_bytes(100, false), 8);
}

}  // namespace
}  // namespace flowstitch::collector
