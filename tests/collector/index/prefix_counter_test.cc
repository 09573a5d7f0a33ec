#include "collector/index/prefix_counter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace flowstitch::collector {
namespace {

class PrefixCounterTest : public testing::Test {
 protected:
  void add_flow(size_t counter, const NumericAddress& address, uint64_t byte_count) {
    packets_[0] = 1;
    bytes_[0] = byte_count;
    counters_[counter].add_flows({&address, 1}, packets_, bytes_);
    expected_bytes_[make_prefix_code(address)] += byte_count;
  }

  PrefixCounter::Result list_largest(size_t count) {
    return PrefixCounter::list_largest(
        std::array{&std::as_const(counters_[0]), &std::as_const(counters_[1])}, count);
  }

  std::array<PrefixCounter, 2> counters_;
  ValueBlock packets_{};
  ValueBlock bytes_{};
  std::map<uint64_t, uint64_t> expected_bytes_;
};

TEST_F(PrefixCounterTest, FewPrefixesAreExact) {
  add_flow(0, {4, 0x0A000001ULL << 32}, 100);
  add_flow(1, {4, 0x0A0000FFULL << 32}, 20);
  add_flow(1, {6, 0x20010DB80001FFFF, 5}, 7);
  const auto [prefixes, is_truncated] = list_largest(2);
  EXPECT_FALSE(is_truncated);
  ASSERT_EQ(prefixes.size(), 2);
  EXPECT_EQ(get_prefix_address(prefixes[0].code), (NumericAddress{4, 0x0A000000ULL << 32}));
  EXPECT_EQ(get_prefix_address(prefixes[1].code), (NumericAddress{6, 0x20010DB800010000}));
  EXPECT_EQ(prefixes[0].totals.bytes, 120);
  EXPECT_TRUE(prefixes[0].is_exact && prefixes[1].is_exact);
  EXPECT_TRUE(list_largest(1).is_truncated);
}

TEST_F(PrefixCounterTest, ALateFloodOfSmallFlowsIsFoundAndNoCountIsTooHigh) {
  std::mt19937_64 random(1);
  const NumericAddress victim{4, 0xC6336401ULL << 32};
  for (size_t index = 0; index < 600'000; ++index) {
    add_flow(index % 2, {4, random() << 32}, 1500);
    add_flow(index % 2, {4, random() % 50 << 40}, 100);
    if (index > 400'000) add_flow(index % 2, victim, 60);
  }
  const auto [prefixes, is_truncated] = list_largest(100);
  EXPECT_TRUE(is_truncated);
  for (const PrefixTotals& prefix : prefixes) {
    EXPECT_LE(prefix.totals.bytes, expected_bytes_[prefix.code]);
    EXPECT_TRUE(!prefix.is_exact || prefix.totals.bytes == expected_bytes_[prefix.code]);
  }
  EXPECT_GE(std::ranges::count_if(prefixes, [](const auto& prefix) { return prefix.is_exact; }),
            50);
  const auto largest =
      std::ranges::max(prefixes, {}, [](const auto& prefix) { return prefix.totals.bytes; });
  EXPECT_EQ(largest.code, make_prefix_code(victim));
  EXPECT_GT(largest.totals.bytes, expected_bytes_[largest.code] * 99 / 100);
}

}  // namespace
}  // namespace flowstitch::collector
