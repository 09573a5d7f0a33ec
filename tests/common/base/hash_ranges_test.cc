#include "common/base/hash_ranges.h"

#include <gtest/gtest.h>

#include <bit>

namespace flowstitch {
namespace {

constexpr uint32_t kSliceCount = 8;
constexpr uint64_t kWidth = kHashSpaceSize / kSliceCount;

HashRanges make_ranges(uint32_t slice_bits) {
  HashRanges ranges;
  for (uint64_t slice = 0; slice < kSliceCount; ++slice) {
    if ((slice_bits >> slice & 1) == 0) continue;
    if (ranges.empty() || ranges.back().end != slice * kWidth) ranges.push_back({slice * kWidth});
    ranges.back().end = (slice + 1) * kWidth;
  }
  return ranges;
}

TEST(HashRangesTest, MatchesBitArithmeticOnAllPairsOfSliceSets) {
  for (uint32_t left = 0; left < 1U << kSliceCount; ++left) {
    const HashRanges ranges = make_ranges(left);
    for (uint32_t right = 0; right < 1U << kSliceCount; ++right) {
      ASSERT_EQ(unite_ranges(ranges, make_ranges(right)), make_ranges(left | right));
      ASSERT_EQ(intersect_ranges(ranges, make_ranges(right)), make_ranges(left & right));
      ASSERT_EQ(subtract_ranges(ranges, make_ranges(right)), make_ranges(left & ~right));
    }
    ASSERT_EQ(compute_hash_share(ranges) * kSliceCount, std::popcount(left));
    for (uint32_t slice = 0; slice < kSliceCount; ++slice) {
      ASSERT_EQ(contains_hash(ranges, slice * kWidth), left >> slice & 1);
      ASSERT_EQ(contains_hash(ranges, (slice + 1) * kWidth - 1), left >> slice & 1);
    }
  }
}

TEST(HashRangesTest, NormalizesUnorderedEmptyNestedAndAdjacentRanges) {
  EXPECT_EQ(normalize_ranges({{20, 30}, {15, 15}, {0, 10}, {2, 4}, {10, 12}}),
            (HashRanges{{0, 12}, {20, 30}}));
}

}  // namespace
}  // namespace flowstitch
