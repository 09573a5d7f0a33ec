#include "router/sampling/part_splitter.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "router/sampling/flow_table.h"

namespace flowstitch::router {
namespace {

// Head parts end 30, 130, 230, 430, 830, 1,630 and 3,230 ms after the start of a run.
constexpr Timing kSplitterTiming{.clock_error_us = 10'000, .path_delay_us = 100'000};

class SplitTable {
 public:
  explicit SplitTable(uint32_t pool_capacity = 1000) : table_(1000, pool_capacity) {}

  void add_packet(uint16_t flow, int64_t time_ms, uint16_t ttl = 64, uint32_t ip_length = 1000,
                  uint8_t identification = 0) {
    const auto offset_us = static_cast<uint32_t>(time_ms * kMillisecondUs);
    const ParsedPacket parsed{
        .key = {.src_port = flow}, .ip_length = ip_length, .ttl = ttl, .time_us = offset_us};
    const std::array<uint8_t, 20> header = {0x45, 0, 0, 0, 0, identification};
    const Packet frame{.data = header.data(), .size = header.size()};
    const CountedPacket packet{parsed, frame, offset_us};
    splitter.start_batch(0);
    if (const SlotIndex slot = find_slot(flow); slot != kNoSlot) {
      return splitter.count_packet(table_, slot, packet);
    }
    const SlotIndex slot = table_.insert_record(parsed.key, 0, {flow}, 1);
    splitter.start_record(table_, slot, packet, kSmallFlowStage);
  }

  FlowRecord read_record(uint16_t flow) const {
    FlowRecord record;
    table_.read_record(find_slot(flow), 0, record);
    return record;
  }

  std::vector<int64_t> list_part_starts_ms(uint16_t flow) const {
    std::vector<int64_t> starts_ms;
    const FlowRecord record = read_record(flow);
    for (const RecordPart& part : record.parts) starts_ms.push_back(part.first_us / kMillisecondUs);
    return starts_ms;
  }

  uint64_t count_packets_with_ttl(uint16_t flow, TtlRange ttl) const {
    uint64_t packet_count = 0;
    const FlowRecord record = read_record(flow);
    for (const RecordPart& part : record.parts) packet_count += part.ttl == ttl ? part.packets : 0;
    return packet_count;
  }

  PartSplitter splitter{kSplitterTiming};

 private:
  SlotIndex find_slot(uint16_t flow) const {
    return table_.find_slot({.src_port = flow}, 0, {flow}, kNoSlot);
  }

  FlowTable table_;
};

TEST(PartSplitterTest, StartsEachRunWithHeadPartsOfGrowingLength) {
  SplitTable table;
  for (const int64_t run_start_ms : {0, 20'000}) {
    for (int64_t time_ms = 0; time_ms < 10'000; ++time_ms)
      table.add_packet(1, run_start_ms + time_ms);
  }
  std::vector<int64_t> expected = {0, 31, 132, 233, 434, 835, 1636, 3237};
  for (size_t index = 0; index <= kHeadStageCount; ++index)
    expected.push_back(20'000 + expected[index]);
  EXPECT_EQ(table.list_part_starts_ms(1), expected);
}

TEST(PartSplitterTest, SeesNoIdleGapInASlowSteadyFlow) {
  SplitTable table;
  for (int64_t time_ms = 0; time_ms < 60'000; time_ms += 4000) table.add_packet(1, time_ms);
  EXPECT_EQ(table.list_part_starts_ms(1), (std::vector<int64_t>{0, 4000}));
}

TEST(PartSplitterTest, KeepsTheLongestOfManyIdleGaps) {
  SplitTable table;
  for (int64_t time_ms = 0; time_ms < 60'000; time_ms += 10) {
    const bool is_rerouted = time_ms >= 10'000 && time_ms < 20'000;
    if (time_ms % 1000 < 500 && !is_rerouted) table.add_packet(1, time_ms);
  }
  EXPECT_EQ(table.read_record(1).parts.size(), kMaxPartCount);
  EXPECT_EQ(table.read_record(1).sum_parts().packets, 2500);
  EXPECT_EQ(std::ranges::count(table.list_part_starts_ms(1), 20'000), 1);
}

TEST(PartSplitterTest, KeepsEveryFirstPassOfTrafficThatAlwaysReturns) {
  constexpr uint16_t kLabelTtl = 256;
  SplitTable table;
  for (int64_t time_ms = 0; time_ms < 60'000; time_ms += 10) {
    if (time_ms % 5000 >= 4000) continue;
    for (const uint16_t ttl : {64, 62}) table.add_packet(1, time_ms, ttl);
    for (const uint16_t label : {200, 198}) table.add_packet(2, time_ms, 64 + label * kLabelTtl);
  }
  EXPECT_EQ(table.count_packets_with_ttl(1, {64, 64}), 4800);
  EXPECT_LE(table.count_packets_with_ttl(2, {64, 64, 198}), 4800);
  EXPECT_EQ(table.count_packets_with_ttl(2, {64, 64, 200}), 4800);
}

TEST(PartSplitterTest, KeepsAllProbesOfATracerouteWithMoreTtlsThanParts) {
  SplitTable table;
  for (uint16_t probe = 0; probe < 120; ++probe)
    table.add_packet(1, int64_t{50} * probe, probe / 3);
  EXPECT_EQ(table.read_record(1).sum_parts().packets, 120);
  EXPECT_EQ(table.read_record(1).sum_parts().ttl, (TtlRange{1, 39}));
}

// Open bug 1485.
TEST(PartSplitterTest, APacketThatLoopsUntilItsTtlExpiresIsNoLoss) {
  SplitTable table;
  for (uint16_t ttl = 62; ttl > 0; ttl -= 2) table.add_packet(1, 0, ttl, 1000, 7);
  EXPECT_EQ(table.count_packets_with_ttl(1, {62, 62}), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(table.splitter.get_uncounted_packet_count(), 0), "uncounted");
}

TEST(PartSplitterTest, AFloodWithRandomTtlsDoesNotDisplaceTheMostFrequentTtl) {
  SplitTable table;
  std::mt19937 random(1);
  for (int64_t index = 0; index < 50'000; ++index) {
    table.add_packet(1, index / 100, 100 + random() % 100);
    if (index >= 10'000) table.add_packet(1, index / 100, 50);
  }
  EXPECT_GT(table.count_packets_with_ttl(1, {50, 50}), 39'000);
  EXPECT_EQ(table.read_record(1).sum_parts().packets + table.splitter.get_uncounted_packet_count(),
            90'000);
}

TEST(PartSplitterTest, ALargeFlowTakesPartsFromSmallOnesThatFilledThePool) {
  SplitTable table(100);
  for (int64_t time_ms = 0; time_ms < 1000; time_ms += 200) {
    for (uint16_t flow = 1; flow < 500; ++flow) table.add_packet(flow, time_ms, 64, 100);
  }
  for (int64_t time_ms = 1000; time_ms < 10'000; time_ms += 5) table.add_packet(0, time_ms);
  EXPECT_EQ(table.read_record(0).parts.size(), kHeadStageCount + 1);
  for (uint16_t flow = 1; flow < 500; ++flow)
    ASSERT_EQ(table.read_record(flow).sum_parts().bytes, 500);
}

// Packet `index` has 2^index bytes, so the bytes of a part show whether a packet is in it twice.
TEST(PartSplitterTest, NoPartHoldsALoopingPacketTwiceInAnyOrderOfArrival) {
  struct Pass {
    int64_t time_ms;
    uint16_t ttl;
    uint32_t ip_length;
  };
  std::mt19937 random(1);
  for (const uint32_t pool_capacity : {1, 20, 500, 10'000}) {
    constexpr uint16_t kFlowCount = 400;
    SplitTable table(pool_capacity);
    for (uint16_t flow = 0; flow < kFlowCount; ++flow) {
      std::vector<Pass> passes;
      for (int index = 0; index < 24; ++index) {
        Pass pass{static_cast<int64_t>(random() % 20'000), static_cast<uint16_t>(60 + random() % 4),
                  1U << index};
        for (size_t pass_count = 1 + random() % 4; pass_count > 0; --pass_count) {
          passes.push_back(pass);
          const int64_t hop_count = 1 + static_cast<int64_t>(random() % 3);
          pass.ttl -= hop_count;
          pass.time_ms += hop_count * static_cast<int64_t>(random() % 3) * 50;
        }
      }
      std::ranges::shuffle(passes, random);
      if (flow % 2 == 0) std::ranges::sort(passes, {}, &Pass::time_ms);
      for (const Pass& pass : passes) {
        const uint8_t identification = flow % 4 < 2 ? 0 : std::bit_width(pass.ip_length);
        table.add_packet(flow, pass.time_ms, pass.ttl, pass.ip_length, identification);
      }
    }
    for (uint16_t flow = 0; flow < kFlowCount; ++flow) {
      const FlowRecord record = table.read_record(flow);
      for (const RecordPart& part : record.parts)
        ASSERT_EQ(std::popcount(part.bytes), part.packets);
    }
  }
}

}  // namespace
}  // namespace flowstitch::router
