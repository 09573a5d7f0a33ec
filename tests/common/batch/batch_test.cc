#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/batch/batch_reader.h"
#include "common/batch/shard.h"

namespace flowstitch {
namespace {

constexpr BatchInfo kInfo{.epoch = 30'000'000,
                          .incarnation = 9,
                          .clock_error_us = 250,
                          .sequence = 3,
                          .router = 7,
                          .shard = 1};

std::vector<FlowRecord> generate_records(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<FlowRecord> records(count);
  for (FlowRecord& record : records) {
    FlowKey& key = record.key;
    key.ip_version = random() % 4 == 0 ? 6 : 4;
    for (IpAddress* address : {&key.src_addr, &key.dst_addr}) {
      std::generate_n(address->begin(), random() % (key.ip_version == 4 ? 5 : 17),
                      std::ref(random));
    }
    key.src_port = random();
    key.dst_port = random() % 3;
    key.protocol = random();
    record.context = {static_cast<RouterId>(random() % 4 - 1), kInfo.router,
                      static_cast<RouterId>(random() % 4 - 1)};
    record.tcp_flags = random();
    record.version = random() % 3 - 1;
    record.parts.resize(1 + random() % (random() % 8 == 0 ? kMaxPartCount : 2));
    for (RecordPart& part : record.parts) {
      part.packets = 1 + (random() >> (6 + random() % 58));
      part.bytes = random() >> (6 + random() % 58);
      part.first_us = Timing().get_start_us(kInfo.epoch) + random() % 50'000'000;
      part.last_us = part.first_us + random() % 10'000'000;
      part.ttl = unpack_ttl(random());
      part.lookback_level = part.ttl.min % (kMaxLookbackLevel + 1);
    }
  }
  return records;
}

TEST(BatchTest, DecodesToTheSameRecordsInKeyOrder) {
  for (const size_t count : {0U, 1U, 63U, 64U, 65U, 2000U, kMaxBatchRecordCount}) {
    std::vector<FlowRecord> records = generate_records(count, count);
    const std::string bytes = encode_batch(kInfo, records);
    EXPECT_EQ(BatchReader(bytes).get_info(), kInfo);
    std::ranges::stable_sort(records, {},
                             [](auto& record) { return make_numeric_key(record.key); });
    EXPECT_TRUE(decode_batch(bytes) == records) << count;
  }
}

TEST(BatchTest, RefusesRecordsThatItCannotRepresent) {
  EXPECT_THROW(encode_batch(kInfo, generate_records(kMaxBatchRecordCount + 1, 1)), Error);
  EXPECT_THROW(encode_batch({.router = 8}, generate_records(1, 1)), Error);
}

TEST(BatchTest, DetectsABitFlipInAnyByteAndAnyTruncation) {
  const std::string bytes = encode_batch(kInfo, generate_records(20, 1));
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string flipped = bytes;
    flipped[offset] ^= static_cast<char>(1 << offset % 8);
    EXPECT_THROW(decode_batch(flipped), CorruptDataError) << offset;
    EXPECT_THROW(decode_batch(bytes.substr(0, offset)), CorruptDataError) << offset;
  }
}

// Under AddressSanitizer this also shows that no malformed batch causes an out-of-bounds read.
TEST(BatchTest, RefusesOrDecodesMutationsWithValidChecksums) {
  constexpr size_t kTrialCount = 3000;
  const std::string bytes = encode_batch(kInfo, generate_records(150, 2));
  const SectionReader sections(bytes, kBatchFormat);
  std::mt19937_64 random(3);
  size_t refused_count = 0;
  for (size_t trial = 0; trial < kTrialCount; ++trial) {
    SectionWriter writer(kBatchFormat);
    for (size_t index = 0; index < sections.get_section_count(); ++index) {
      std::string section(sections.read_section(index));
      if (random() % 16 == 0) section[random() % section.size()] = static_cast<char>(random());
      writer.get_output() += section;
      writer.end_section();
    }
    try {
      EXPECT_LE(decode_batch(writer.finish_file()).size(), kMaxBatchRecordCount);
    } catch (const CorruptDataError&) {
      ++refused_count;
    }
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(refused_count, kTrialCount);
}

TEST(ShardTest, SpreadsFlowsEvenlyAndDependsOnTheSeed) {
  std::array<int, 4> counts{};
  int moved_count = 0;
  for (const FlowRecord& record : generate_records(8000, 4)) {
    ++counts.at(get_flow_shard(record.key, 1, 4));
    moved_count += get_flow_shard(record.key, 1, 4) != get_flow_shard(record.key, 2, 4);
  }
  for (const int count : counts) EXPECT_NEAR(count, 2000, 200);
  EXPECT_NEAR(moved_count, 6000, 200);
}

TEST(ShardTest, AddedShardsTakeAnEqualShareAndNoOtherFlowMoves) {
  ShardLayout layout;
  layout.first_epochs = {0, 0, 10, 20};
  std::array<int, 4> counts{};
  for (const FlowRecord& record : generate_records(8000, 4)) {
    const auto get_shard = [&](Epoch epoch) {
      return get_flow_shard(record.key, 1, layout, epoch);
    };
    ASSERT_EQ(get_shard(9), get_flow_shard(record.key, 1, 2));
    ASSERT_TRUE(get_shard(10) == get_shard(9) || get_shard(10) == 2);
    ASSERT_TRUE(get_shard(20) == get_shard(19) || get_shard(20) == 3);
    ++counts.at(get_shard(20));
  }
  for (const int count : counts) EXPECT_NEAR(count, 2000, 200);
}

TEST(BatchTest, SortsManyIpv6AddressesThatShareAPrefixOfAnyLength) {
  std::mt19937 random(1);
  std::vector<FlowRecord> records(20'000, {.key = {.ip_version = 6}, .context = {.router = 0}});
  for (uint16_t port = 0; FlowRecord & record : records) {
    record.key.src_port = port++;
    for (IpAddress* address : {&record.key.src_addr, &record.key.dst_addr}) {
      std::ranges::generate(std::span(*address).subspan(random() % 17), std::ref(random));
    }
  }
  const std::string batch = encode_batch({}, records);
  std::ranges::sort(records, {},
                    [](const FlowRecord& record) { return make_numeric_key(record.key); });
  EXPECT_TRUE(decode_batch(batch) == records);
}

}  // namespace
}  // namespace flowstitch
