#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/collector/samples/sampled_network.h"

namespace flowstitch::collector {
namespace {

uint64_t get_dst_port(const WeightedPacket& row) { return row.key.dst_port; }
uint64_t get_egress_router(const WeightedPacket& row) { return row.egress_router; }

// `count` packets whose headers all differ.
void send_distinct_packets(SampledNetwork& network, SentPacket packet, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    packet.src_port = static_cast<uint16_t>(index / 1000);
    packet.identification = static_cast<uint16_t>(1 + index % 1000);
    network.send_packet(packet);
  }
}

void expect_bytes_near(const SampledSum& sum, double expected_bytes, double relative_error) {
  EXPECT_NEAR(static_cast<double>(sum.bytes), expected_bytes, relative_error * expected_bytes);
}

TEST(SampleEstimateTest, LittleTrafficIsExactEvenIfItsPacketsAreIdentical) {
  SampledNetwork network(2, 1);
  for (int count = 0; count < 300; ++count) network.send_packet({.dst_port = 1});
  send_distinct_packets(network, {.dst_port = 2, .length = 40}, 500);
  network.finish_epoch();
  for (const SampleEnds ends : {SampleEnds::kIngress, SampleEnds::kEgress, SampleEnds::kBoth}) {
    const auto sums = network.sum_rows(ends, get_dst_port);
    EXPECT_EQ(sums.at(1).packets, 300);
    const EstimateInterval interval = compute_byte_interval(sums.at(2).bytes, sums.at(2).spread);
    EXPECT_EQ(std::pair(interval.low, interval.high), std::pair(20'000UL, 20'000UL));
  }
  EXPECT_EQ(network.sum_rows(SampleEnds::kBoth, get_egress_router).at(1).packets, 800);
}

// The groups' sizes span three orders of magnitude, and half of their packets are small.
TEST(SampleEstimateTest, EstimatesAreUnbiasedAndTheirIntervalsHold) {
  constexpr uint16_t kGroupCount = 400;
  for (const SampleEnds ends : {SampleEnds::kIngress, SampleEnds::kEgress, SampleEnds::kBoth}) {
    SampledNetwork network(3, static_cast<uint8_t>(ends));
    std::mt19937 random(1);
    std::map<uint64_t, Counters> expected;
    for (int epoch = 0; epoch < 12; ++epoch) {
      for (uint32_t index = 0; index < 30'000; ++index) {
        const SentPacket packet{
            .dst_port = static_cast<uint16_t>(random() % (1 + random() % kGroupCount)),
            .src_port = static_cast<uint16_t>(index),
            .length = random() % 2 == 0 ? 40U : 1500U,
            .egress = static_cast<RouterId>(random() % 4 == 0 ? 1 : 2)};
        network.send_packet(packet);
        add_counters({1, packet.length}, expected[packet.dst_port]);
      }
      network.finish_epoch();
    }
    const auto sums = network.sum_rows(ends, get_dst_port);
    int miss_count = 0;
    for (const auto& [port, sum] : sums) {
      const auto contains = [](const EstimateInterval& interval, uint64_t value) {
        return interval.low <= value && value <= interval.high;
      };
      miss_count += !contains(compute_byte_interval(sum.bytes, sum.spread), expected[port].bytes);
      miss_count +=
          !contains(compute_packet_interval(sum.packets, sum.spread), expected[port].packets);
    }
    EXPECT_LE(miss_count, 2 * kGroupCount / 50);
    Counters total;
    for (const auto& [port, counters] : expected) add_counters(counters, total);
    const SampledSum sum = network.sum_rows(ends, [](const WeightedPacket&) { return 0; }).at(0);
    expect_bytes_near(sum, static_cast<double>(total.bytes), 0.015);
    EXPECT_NEAR(static_cast<double>(sum.packets), static_cast<double>(total.packets), 0.05 * 360e3);
    EXPECT_LT(compute_byte_interval(sum.bytes, sum.spread).high, sum.bytes + sum.bytes / 50);
  }
}

// No small packet is sampled with a probability of 1% if 4.6 are expected.
TEST(SampleEstimateTest, LargePacketsDoNotNarrowTheLimitForUnsampledSmallOnes) {
  EXPECT_GT(compute_byte_interval(1'500'000, {.max_threshold = 1000}).high, 1'500'000 + 4600);
}

TEST(SampleEstimateTest, FloodsOfIdenticalPacketsHaveTheirTrueSize) {
  SampledNetwork network(2, 1);
  for (uint32_t index = 0; index < 200'000; ++index) {
    network.send_packet({.dst_port = 1});
    network.send_packet({.dst_port = 2, .src_port = static_cast<uint16_t>(index % 20'000)});
  }
  send_distinct_packets(network, {.dst_port = 3}, 200'000);
  network.finish_epoch();
  for (const SampleEnds ends : {SampleEnds::kIngress, SampleEnds::kEgress, SampleEnds::kBoth}) {
    const auto sums = network.sum_rows(ends, get_dst_port);
    for (const uint64_t port : {1, 2, 3}) expect_bytes_near(sums.at(port), 2e7, 0.12);
  }
  const auto get_port_if_left = [](const WeightedPacket& row) {
    return row.egress_router == 1 ? row.key.dst_port : 0;
  };
  expect_bytes_near(network.sum_rows(SampleEnds::kBoth, get_port_if_left).at(1), 2e7, 0.12);
}

// So many packets of the flow are sampled that most share their level with another one.
TEST(SampleEstimateTest, JoinsEachPacketOfALargeFlowWithItsOwnEgress) {
  for (const RouterId other_egress : {RouterId{2}, kDiscardHop}) {
    SampledNetwork network(3, 1);
    for (int epoch = 0; epoch < 4; ++epoch) {
      for (uint16_t identification = 1; identification <= 40'000; ++identification) {
        network.send_packet({.identification = identification,
                             .egress = identification % 2 == 0 ? RouterId{1} : other_egress});
      }
      network.finish_epoch();
    }
    const auto sums = network.sum_rows(SampleEnds::kBoth, get_egress_router);
    expect_bytes_near(sums.at(1), 8e6, 0.05);
    expect_bytes_near(sums.at(is_router(other_egress) ? other_egress : kNoRouter), 8e6, 0.05);
  }
}

// Of two identical packets, one leaves in the next epoch, whose sample has a lower threshold.
TEST(SampleEstimateTest, JoinsIdenticalPacketsThatLeaveInTwoEpochsOnce) {
  SampledNetwork network(3, 1);
  const auto capture_packets = [&](SampleDirection direction, int64_t offset_us) {
    for (uint16_t port = 0; port < 5000; ++port)
      network.capture_packet({.src_port = port, .offset_us = offset_us}, direction);
  };
  for (int count = 0; count < 2; ++count) capture_packets(SampleDirection::kEntering, kSecondUs);
  capture_packets(SampleDirection::kLeaving, kSecondUs);
  send_distinct_packets(network, {.dst_port = 1, .ingress = 2}, 50'000);
  network.finish_epoch();
  capture_packets(SampleDirection::kLeaving, 0);
  network.finish_epoch();
  const auto sums = network.sum_rows(SampleEnds::kBoth, [](const WeightedPacket& row) {
    return row.ingress_router == 0 ? row.egress_router : 0;
  });
  expect_bytes_near(sums.at(1), 1e6, 0.12);
}

// Returns the bytes that the join attributes to the egress, as a share of the true ones.
double join_repeating_flows(uint16_t flow_count, uint32_t packets_per_flow) {
  SampledNetwork network(2, 1);
  for (uint32_t index = 0; index < flow_count * packets_per_flow; ++index)
    network.send_packet({.src_port = static_cast<uint16_t>(index % flow_count)});
  network.finish_epoch();
  const double byte_count = 100.0 * flow_count * packets_per_flow;
  const auto get_zero = [](const WeightedPacket& /*row*/) { return 0; };
  expect_bytes_near(network.sum_rows(SampleEnds::kBoth, get_zero).at(0), byte_count, 0.3);
  const SampledSum joined = network.sum_rows(SampleEnds::kBoth, get_egress_router).at(1);
  return static_cast<double>(joined.bytes) / byte_count;
}

TEST(SampleEstimateTest, JoinsFlowsThatRepeatTheirPackets) {
  EXPECT_EQ(join_repeating_flows(10, 100), 1);
  EXPECT_NEAR(join_repeating_flows(40'000, 2), 1, 0.1);
  EXPECT_NEAR(join_repeating_flows(20'000, 10), 1, 0.2);
  EXPECT_NEAR(join_repeating_flows(200, 2000), 1, 0.2);
}

// The busy egress router rarely samples a flow's keyed packet, which stands for 63 of its 100.
TEST(SampleEstimateTest, IntervalsOfAJoinAllowForUnsampledIdenticalPackets) {
  constexpr uint16_t kFlowCount = 20;
  SampledNetwork network(3, 1);
  for (uint16_t index = 0; index < 100 * kFlowCount; ++index)
    network.send_packet({.dst_port = static_cast<uint16_t>(1 + index % kFlowCount)});
  send_distinct_packets(network, {.ingress = 2}, 50'000);
  network.finish_epoch();
  const auto sums = network.sum_rows(SampleEnds::kBoth, get_dst_port);
  for (uint16_t port = 1; port <= kFlowCount; ++port)
    EXPECT_GE(compute_byte_interval(sums.at(port).bytes, sums.at(port).spread).high, 100 * 100);
}

// Bug 1300.
TEST(SampleEstimateTest, JoinsThousandsOfFlowsWithHundredsOfIdenticalPackets) {
  const double joined_share = join_repeating_flows(10'000, 400);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(joined_share, 0.7), "joined_share");
}

// A packet that recurs in each epoch, with the same headers, must get a new draw in each.
TEST(SampleEstimateTest, EpochsHaveIndependentSamples) {
  SampledNetwork network(2, 1);
  for (int epoch = 0; epoch < 2; ++epoch) {
    for (uint16_t port = 0; port < 60'000; ++port) network.send_packet({.dst_port = port});
    network.finish_epoch();
  }
  EXPECT_GT(network.sum_rows(SampleEnds::kIngress, get_dst_port).size(), 4500);
}

TEST(SampleEstimateTest, JoinsPacketsThatLeaveInAnAdjacentEpoch) {
  SampledNetwork network(3, 1);
  const auto capture_packets = [&](SampleDirection direction, RouterId egress, int64_t offset_us) {
    for (uint16_t port = 0; port < 20'000; ++port)
      network.capture_packet({port, egress, 100, 1, 0, egress, 1, offset_us}, direction);
  };
  // Router 2 has a clock that is behind.
  capture_packets(SampleDirection::kEntering, 1, Timing().epoch_us - 1);
  capture_packets(SampleDirection::kLeaving, 2, Timing().epoch_us - 1);
  network.finish_epoch();
  capture_packets(SampleDirection::kLeaving, 1, Timing().path_delay_us);
  capture_packets(SampleDirection::kEntering, 2, 0);
  network.finish_epoch();
  const auto sums = network.sum_rows(SampleEnds::kBoth, get_egress_router);
  EXPECT_FALSE(sums.contains(kNoRouter));
  for (const uint64_t router : {1, 2}) {
    expect_bytes_near(sums.at(router), 2e6, 0.08);
    expect_bytes_near(network.sum_rows(SampleEnds::kEgress, get_egress_router).at(router), 2e6,
                      0.08);
  }
}

TEST(SampleEstimateTest, PacketsThatNoSampleShowsLeavingHaveNoEgress) {
  SampledNetwork network(4, 1);
  send_distinct_packets(network, {.dst_port = 1, .egress = 1}, 10'000);
  send_distinct_packets(network, {.dst_port = 2, .egress = 2}, 10'000);
  send_distinct_packets(network, {.dst_port = 3, .egress = kDiscardHop}, 10'000);
  // It gives router 1 a greater threshold than router 0 has.
  send_distinct_packets(network, {.dst_port = 4, .ingress = 3, .egress = 1}, 80'000);
  network.finish_epoch(/*silent_router=*/2);
  const auto sums = network.sum_rows(SampleEnds::kBoth, [](const WeightedPacket& row) {
    return row.ingress_router == 0 ? row.egress_router : 0;
  });
  expect_bytes_near(sums.at(1), 1e6, 0.15);
  expect_bytes_near(sums.at(kNoRouter), 2e6, 0.12);
}

}  // namespace
}  // namespace flowstitch::collector
