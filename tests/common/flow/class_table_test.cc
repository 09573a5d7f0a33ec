#include "common/flow/class_table.h"

#include <gtest/gtest.h>

#include "common/base/error.h"
#include "common/base/hash_ranges.h"

namespace flowstitch {
namespace {

uint64_t hash_numbered_prefix(uint32_t number) {
  FlowKey key;
  memcpy(key.dst_addr.data(), &number, sizeof(number));
  return hash_destination_prefix(key);
}

TEST(ClassTableTest, HashesOnlyThePrefixAndTheIpVersion) {
  const auto hash_address = [](IpAddress address, uint8_t ip_version) {
    return hash_destination_prefix({.dst_addr = address, .ip_version = ip_version});
  };
  EXPECT_EQ(hash_address({1, 2, 3, 4}, 4), hash_address({1, 2, 3, 9}, 4));
  EXPECT_NE(hash_address({1, 2, 3, 4}, 4), hash_address({1, 2, 9, 4}, 4));
  EXPECT_EQ(hash_address({1, 2, 3, 4, 5, 6, 7}, 6), hash_address({1, 2, 3, 4, 5, 6, 9}, 6));
  EXPECT_NE(hash_address({1, 2, 3, 4, 5, 6}, 6), hash_address({1, 2, 3, 4, 5, 9}, 6));
  EXPECT_NE(hash_address({1, 2, 3}, 4), hash_address({1, 2, 3}, 6));
}

TEST(ClassTableTest, DecodedTableFindsTheAddedClassOrTheDefault) {
  constexpr uint32_t kPrefixCount = 10'000;
  const auto get_class = [](uint32_t number) { return static_cast<AddressClass>(1 + number % 31); };
  ClassTable built(kPrefixCount);
  for (uint32_t number = 0; number < kPrefixCount; ++number)
    built.add_prefix(hash_numbered_prefix(number), get_class(number));
  const ClassTable table = ClassTable::decode_buckets(built.encode_buckets());
  uint32_t omitted_count = 0;
  for (uint32_t number = 0; number < kPrefixCount; ++number) {
    const AddressClass found = table.find_class(hash_numbered_prefix(number));
    omitted_count += found == kDefaultClass;
    ASSERT_TRUE(found == kDefaultClass || found == get_class(number)) << number;
    ASSERT_EQ(table.find_class(hash_numbered_prefix(kPrefixCount + number)), kDefaultClass);
  }
  EXPECT_LT(omitted_count, kPrefixCount / 40);
}

TEST(ClassTableTest, LimitsItsSize) {
  EXPECT_EQ(ClassTable(10'000'000).encode_buckets().size(), ClassTable::kMaxByteCount);
  for (const size_t size : {size_t{0}, size_t{17}, ClassTable::kMaxByteCount + 16})
    EXPECT_THROW(ClassTable::decode_buckets(std::string(size, '\0')), InputError);
}

TEST(ClassTableTest, ScalesRangesToTheirBandAndBack) {
  const HashRanges upper_half = {{kHashSpaceSize / 2, kHashSpaceSize}};
  const HashRanges lower_quarter = {{0, kHashSpaceSize / 4}};
  ContextRanges entry;
  append_class_ranges(upper_half, 2, entry.ranges);
  append_class_ranges(lower_quarter, 3, entry.ranges);
  EXPECT_EQ(entry.ranges, (HashRanges{{kHashesPerClass / 4 * 10, kHashesPerClass / 4 * 13}}));
  EXPECT_EQ(extract_class_ranges({entry}, 2).at(0).ranges, upper_half);
  EXPECT_EQ(extract_class_ranges({entry}, 3).at(0).ranges, lower_quarter);
  EXPECT_TRUE(extract_class_ranges({entry}, 4).empty());
}

}  // namespace
}  // namespace flowstitch
