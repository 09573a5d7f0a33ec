#include "common/batch/column.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace flowstitch {
namespace {

std::vector<uint64_t> generate_values(ColumnEncoding encoding, std::mt19937_64& random) {
  const unsigned max_width = 1 + random() % (encoding == ColumnEncoding::kDictionary ? 32 : 64);
  const bool is_skewed = random() % 2 == 0;
  std::vector<uint64_t> values(1 + random() % (random() % 2 == 0 ? 70 : 3000));
  for (uint64_t& value : values) {
    value = random() >> (64 - max_width) >> (is_skewed ? random() % 64 : 0);
  }
  if (encoding == ColumnEncoding::kRunLength) std::ranges::sort(values);
  return values;
}

TEST(ColumnTest, EveryAccessMethodReturnsTheEncodedValues) {
  for (unsigned seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto encoding = static_cast<ColumnEncoding>(seed % 3);
    const std::vector<uint64_t> values = generate_values(encoding, random);
    std::string bytes;
    append_column(values, encoding, bytes);
    ByteCursor cursor(bytes);
    const Column column(cursor, values.size());
    ASSERT_EQ(cursor.get_remaining_size(), 0);
    for (size_t index = 0; index < values.size(); ++index) {
      ASSERT_EQ(column.get_value(index), values[index]);
    }
    for (const unsigned max_step : {1, 3, 40}) {
      std::vector<uint32_t> rows;
      const size_t begin = random() % values.size();
      const size_t end = std::min(values.size(), begin + kBlockSize);
      for (size_t row = begin; row < end; row += 1 + random() % max_step) rows.push_back(row);
      ValueBlock block;
      column.read_selection(rows, block.data());
      for (size_t index = 0; index < rows.size(); ++index) {
        ASSERT_EQ(block[index], values[rows[index]]);
      }
    }
  }
}

TEST(ColumnTest, ASparseColumnHasTheBytesOfADenseOne) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<uint64_t> all_values = generate_values(ColumnEncoding::kSparse, random);
    std::vector<uint32_t> indexes;
    std::vector<uint64_t> values;
    for (uint32_t index = 0; index < all_values.size(); ++index) {
      if (random() % (1 + seed % 50) != 0) {
        all_values[index] = 0;
        continue;
      }
      indexes.push_back(index);
      values.push_back(all_values[index]);
    }
    std::string expected;
    append_column(all_values, ColumnEncoding::kSparse, expected);
    std::string bytes;
    append_sparse_column(all_values.size(), indexes, values, bytes);
    ASSERT_TRUE(bytes == expected) << seed;
  }
}

TEST(ColumnTest, OutliersDoNotWidenTheOtherValues) {
  std::vector<uint64_t> values(10'000, 7);
  values[5] = UINT64_MAX;
  std::string bytes;
  append_column(values, ColumnEncoding::kSparse, bytes);
  EXPECT_LT(bytes.size() * 8, values.size() * 2);
}

}  // namespace
}  // namespace flowstitch
