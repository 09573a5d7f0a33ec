#include "collector/merge/part_selector.h"

#include <gtest/gtest.h>

namespace flowstitch::collector {
namespace {

constexpr Timing kSelectorTiming{.epoch_us = 10'000, .clock_error_us = 4, .path_delay_us = 2};
constexpr Epoch kSelectorEpoch = 1'000'000;

// Times are relative to the epoch's start.
RecordPart make_part(RouterId router, uint64_t bytes, int64_t first_us, int64_t last_us) {
  const int64_t start_us = kSelectorTiming.get_start_us(kSelectorEpoch);
  return {{1, bytes, start_us + first_us, start_us + last_us}, {.router = router}};
}

uint64_t sum_counted_bytes(std::vector<RecordPart> parts,
                           const std::vector<RecordPart>& previous_parts = {},
                           bool may_share_path = true) {
  PartSelector(kSelectorTiming, kSelectorEpoch, [&](auto&, auto&) {
    return may_share_path;
  }).select_parts(parts, previous_parts);
  uint64_t bytes = 0;
  for (const RecordPart& part : parts) bytes += part.is_counted ? part.counters.bytes : 0;
  return bytes;
}

TEST(PartSelectorTest, JoinsOnlyWindowsThatAreMoreThanAGuardIntervalApart) {
  EXPECT_EQ(sum_counted_bytes({make_part(0, 5, 100, 200), make_part(1, 3, 210, 300)}), 5);
  EXPECT_EQ(sum_counted_bytes({make_part(0, 5, 100, 200), make_part(1, 3, 211, 300)}), 8);
}

TEST(PartSelectorTest, JoinsOverlappingWindowsOfContextsOnNoCommonPath) {
  EXPECT_EQ(sum_counted_bytes({make_part(0, 5, 100, 900), make_part(1, 3, 200, 300)}, {}, false),
            8);
}

TEST(PartSelectorTest, PrefersTwoSmallPartsToOneLargePart) {
  EXPECT_EQ(sum_counted_bytes(
                {make_part(0, 4, 100, 200), make_part(1, 6, 150, 350), make_part(2, 4, 300, 400)}),
            8);
}

TEST(PartSelectorTest, RemovesAPartThatMayRepeatAPacketOfThePreviousEpoch) {
  const std::vector parts = {make_part(0, 1, 2, 9), make_part(0, 8, 10, 900)};
  EXPECT_EQ(sum_counted_bytes(parts, {make_part(1, 1, -500, -1)}), 8);
  EXPECT_EQ(sum_counted_bytes(parts, {make_part(0, 1, -500, -1)}), 9);
}

TEST(PartSelectorTest, WidensTheGuardForAClockBeyondItsBound) {
  std::vector parts = {make_part(0, 5, 100, 200), make_part(1, 7, 300, 400)};
  parts[1].clock_error_us = 93;
  EXPECT_EQ(sum_counted_bytes(parts), 12);
  parts[1].clock_error_us = 94;
  EXPECT_EQ(sum_counted_bytes(parts), 7);
  parts[1].clock_error_us = kSelectorTiming.epoch_us;
  EXPECT_EQ(sum_counted_bytes(parts), 5);
}

TEST(PartSelectorTest, JoinsTwoProcessesOfOneRouterOnlyIfTheirWindowsDoNotOverlap) {
  std::vector parts = {make_part(0, 5, 100, 200), make_part(0, 3, 200, 300)};
  parts[1].incarnation = 2;
  EXPECT_EQ(sum_counted_bytes(parts), 5);
  ++parts[1].counters.first_us;
  EXPECT_EQ(sum_counted_bytes(parts), 8);
}

TEST(PartSelectorTest, CountsOneOfEachPairAmongHundredsOfParts) {
  std::vector<RecordPart> parts;
  for (RouterId router = 0; router < 300; ++router) {
    parts.push_back(make_part(router, 1, router / 2 * 50, router / 2 * 50));
  }
  EXPECT_EQ(sum_counted_bytes(parts), 150);
}

}  // namespace
}  // namespace flowstitch::collector
