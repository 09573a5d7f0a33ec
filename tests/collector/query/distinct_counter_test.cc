#include "collector/query/groups/distinct_counter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace flowstitch::collector {
namespace {

// Group 0 scans a /10 in random order, group 1 has random addresses, and group 2 has few.
TEST(DistinctCounterTest, CountsAndListsDenseValuesInAboutOneBitEach) {
  constexpr std::array<uint32_t, 3> kGroupIndexes = {0, 1, 2};
  std::mt19937_64 random(1);
  DistinctCounter counter;
  std::vector<uint64_t> expected;
  for (int round = 0; round < 4000; ++round) {
    GroupedValues values;
    for (int index = 0; index < 1000; ++index) values.narrow.push_back(0xFFC00000 | random() >> 42);
    for (int index = 0; index < 10; ++index) values.narrow.push_back(1ULL << 32 | random() >> 32);
    values.narrow.push_back(2ULL << 32 | 0xFFC00000 | random() % 100);
    expected.insert(expected.end(), values.narrow.begin(), values.narrow.end());
    counter.add_values(values, kGroupIndexes, kGroupIndexes.size());
  }
  std::ranges::sort(expected);
  expected.erase(std::unique(expected.begin(), expected.end()), expected.end());
  for (const uint32_t group : kGroupIndexes) {
    EXPECT_EQ(counter.get_count(group),
              std::ranges::count(expected, group, [](uint64_t value) { return value >> 32; }));
  }
  EXPECT_LT(counter.get_allocated_bytes(), expected.size());
  std::vector<uint64_t> visited;
  counter.visit_values([&](const GroupedValues& values) {
    EXPECT_LT(values.narrow.size(), expected.size() / 10);
    visited.insert(visited.end(), values.narrow.begin(), values.narrow.end());
  });
  std::ranges::sort(visited);
  EXPECT_TRUE(visited == expected);
}

}  // namespace
}  // namespace flowstitch::collector
