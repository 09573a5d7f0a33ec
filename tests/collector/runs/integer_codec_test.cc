#include "collector/runs/integer_codec.h"

#include <gtest/gtest.h>

#include <random>

namespace flowstitch::collector {
namespace {

std::vector<uint64_t> decode_all(std::string bytes, size_t max_count) {
  const size_t size = bytes.size();
  bytes.append(kDecoderPaddingSize, '\xFF');
  ByteCursor cursor({bytes.data(), size});
  std::vector<uint64_t> values(max_count);
  values.resize(decode_integers(cursor, values));
  return values;
}

std::vector<uint64_t> draw_values(std::mt19937_64& random) {
  std::vector<uint64_t> values(random() % 5000 >> random() % 10);
  std::vector<uint64_t> frequent(1 + random() % 300);
  for (uint64_t& value : frequent) value = random() >> random() % 64;
  const uint64_t base = random() % 2 * random();
  const uint64_t min_shift = random() % 64;
  const uint64_t left_shift = random() % 2 * (random() % 40);
  const uint64_t frequent_percent = random() % 3 * 50;
  for (uint64_t& value : values) {
    value = random() % 100 < frequent_percent
                ? frequent[random() % frequent.size() >> random() % 4]
                : base + (random() >> std::max(min_shift, random() % 64) << left_shift);
  }
  return values;
}

TEST(IntegerCodecTest, RandomSequencesAreDecodedExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 3000; ++round) {
    const std::vector<uint64_t> values = draw_values(random);
    std::string bytes;
    encode_integers(values, static_cast<Binning>(round % 3), bytes);
    ASSERT_EQ(decode_all(bytes, values.size()), values) << round;
  }
}

TEST(IntegerCodecTest, SizeIsNearTheEntropy) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> ports(2048);
  for (uint64_t& port : ports) port = std::array{443, 443, 8080, 50'000}[random() % 4];
  std::string bytes;
  encode_integers(ports, Binning::kFrequentValues, bytes);
  EXPECT_LT(bytes.size(), 2048 * 1.5 / 8 + 50);
}

TEST(IntegerCodecTest, MalformedInputThrowsOrGivesValues) {
  std::mt19937_64 random(1);
  int error_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::vector<uint64_t> values = draw_values(random);
    std::string bytes;
    encode_integers(values, static_cast<Binning>(round % 3), bytes);
    bytes[random() % bytes.size() >> random() % 6] = static_cast<char>(random());
    try {
      EXPECT_LE(decode_all(bytes, values.size()).size(), values.size());
    } catch (const CorruptDataError&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 500);
}

}  // namespace
}  // namespace flowstitch::collector
