#include "router/sketch/heavy_hitter_sketch.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <random>

#include "router/sketch/address_hasher.h"

namespace flowstitch::router {
namespace {

using CountSketch = HeavyHitterSketch<uint32_t, uint64_t>;

uint64_t hash_number(uint32_t number) {
  static const AddressHasher kHasher(1);
  IpAddress address{};
  memcpy(address.data(), &number, sizeof(number));
  return kHasher.hash_address(address, 4);
}

void add_count(CountSketch& sketch, uint32_t key, uint32_t count) {
  sketch.add_weight(key, hash_number(key), count) += count;
}

TEST(HeavyHitterSketch, BoundsHoldForEveryKeyOfSkewedTraffic) {
  std::mt19937_64 random(1);
  CountSketch sketch(256);
  std::map<uint32_t, uint64_t> true_counts;
  uint64_t total_count = 0;
  for (int index = 0; index < 200'000; ++index) {
    const auto key =
        static_cast<uint32_t>(std::exp(std::uniform_real_distribution(0., 14.)(random)));
    const uint32_t count = 1 + random() % 3;
    add_count(sketch, key, count);
    true_counts[key] += count;
    total_count += count;
  }
  const uint64_t max_error = sketch.get_max_unlisted_weight();
  EXPECT_GT(max_error, 0);
  EXPECT_LT(max_error, 2 * total_count / 256);
  sketch.visit_entries([&](uint32_t key, uint64_t count, uint32_t weight, bool /*is_pinned*/) {
    EXPECT_LE(count, true_counts.at(key));
    EXPECT_GE(count + max_error, true_counts.at(key));
    EXPECT_GE(weight, true_counts.at(key));
    true_counts.erase(key);
  });
  for (const auto& [key, count] : true_counts) EXPECT_LE(count, max_error) << key;
}

TEST(HeavyHitterSketch, DistinctKeysDoNotHideAHeavyOneThatStartsLater) {
  CountSketch sketch(1024);
  for (uint32_t key = 1; key <= 1'000'000; ++key) {
    add_count(sketch, key, 1);
    if (key > 500'000 && key % 100 == 0) add_count(sketch, 0, 1);
  }
  ASSERT_NE(sketch.find(0, hash_number(0)), nullptr);
  EXPECT_GT(*sketch.find(0, hash_number(0)), 4'900);
  EXPECT_EQ(sketch.find(1, hash_number(1)), nullptr);
}

TEST(HeavyHitterSketch, CountsAPinnedLightKeyExactlyUntilCleared) {
  CountSketch sketch(64);
  sketch.pin_key(0, hash_number(0));
  for (uint32_t key = 1; key <= 100'000; ++key) add_count(sketch, key % 10'000 == 0 ? 0 : key, 1);
  EXPECT_EQ(*sketch.find(0, hash_number(0)), 10);
  sketch.clear();
  EXPECT_EQ(sketch.find(0, hash_number(0)), nullptr);
  EXPECT_EQ(sketch.get_max_unlisted_weight(), 0);
}

TEST(HeavyHitterSketch, PinsLeaveHalfOfABucketToOtherKeys) {
  CountSketch sketch(8);
  for (uint32_t key = 0; key < 8; ++key) sketch.pin_key(key, hash_number(key));
  for (uint32_t index = 0; index < 40; ++index) add_count(sketch, 100 + index % 4, 1);
  for (uint32_t key = 100; key < 104; ++key) EXPECT_EQ(*sketch.find(key, hash_number(key)), 10);
}

TEST(HeavyHitterSketch, KeysWithOneHashDoNotShareAValue) {
  CountSketch sketch(8);
  sketch.add_weight(1, 7, 5) += 5;
  EXPECT_EQ(sketch.find(2, 7), nullptr);
  EXPECT_EQ(sketch.add_weight(2, 7, 1), 0);
  EXPECT_EQ(sketch.get_max_unlisted_weight(), 5);
}

TEST(AddressHasher, SpreadsConsecutiveAddressesUnderEverySeed) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const AddressHasher hasher(seed);
    for (const size_t last_byte : {3, 7, 15}) {
      std::array<int, 256> bucket_sizes{};
      IpAddress address{};
      for (uint32_t number = 0; number < 1024; ++number) {
        address[last_byte] = number % 256;
        address[last_byte - 1] = number / 256;
        ++bucket_sizes[hasher.hash_address(address, 6) % bucket_sizes.size()];
      }
      EXPECT_LE(std::ranges::max(bucket_sizes), 24) << seed << " " << last_byte;
    }
  }
}

TEST(HeavyHitterSketch, WeightsSaturate) {
  CountSketch sketch(8);
  add_count(sketch, 1, UINT32_MAX);
  add_count(sketch, 1, 1);
  int entry_count = 0;
  sketch.visit_entries([&](uint32_t /*key*/, uint64_t /*count*/, uint32_t weight, bool is_pinned) {
    EXPECT_EQ(weight, CountSketch::kMaxWeight);
    EXPECT_FALSE(is_pinned);
    ++entry_count;
  });
  EXPECT_EQ(entry_count, 1);
}

}  // namespace
}  // namespace flowstitch::router
