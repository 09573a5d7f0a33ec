#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "router/capture/packet_parser.h"
#include "testbed/traffic/ground_truth.h"
#include "testbed/traffic/synthetic_packet.h"
#include "tests/testbed/scenario/test_scenario.h"

namespace flowstitch::testbed {
namespace {

constexpr double kFlowCount = 20'000;

std::map<uint64_t, Counters> list_flows(const GroundTruth& truth, size_t epoch_index) {
  std::map<uint64_t, Counters> flows;
  truth.get_traffic().visit_flows(epoch_index, [&](uint64_t flow_id) {
    flows[flow_id] = truth.count_packets(truth.get_traffic().get_flow(flow_id), epoch_index);
  });
  return flows;
}

void expect_heavy_tail(const std::map<uint64_t, Counters>& flows) {
  std::vector<double> sizes;
  double single_packet_count = 0;
  for (const auto& [flow_id, counters] : flows) {
    sizes.push_back(counters.bytes);
    single_packet_count += counters.packets == 1;
  }
  std::ranges::sort(sizes, std::greater());
  EXPECT_NEAR(single_packet_count / flows.size(), 0.5, 0.02);
  EXPECT_GE(std::accumulate(sizes.begin(), sizes.begin() + sizes.size() / 100, 0.0),
            std::accumulate(sizes.begin(), sizes.end(), 0.0) / 2);
}

TEST(Traffic, SizesAreHeavyTailedWithTheRequestedMean) {
  for (const double mean : {2.0, 8.0, 50.0}) {
    Scenario scenario = make_square_scenario(kFlowCount);
    scenario.mean_packets_per_flow = mean;
    const GroundTruth truth(scenario);
    std::map<uint64_t, Counters> whole_run;
    double packet_count = 0;
    for (size_t index = 0; index < scenario.epoch_count; ++index) {
      const auto flows = list_flows(truth, index);
      expect_heavy_tail(flows);
      for (const auto& [flow_id, counters] : flows) {
        append_counters(whole_run[flow_id], counters);
        packet_count += counters.packets;
      }
    }
    expect_heavy_tail(whole_run);
    EXPECT_NEAR(packet_count / kFlowCount / scenario.epoch_count, mean, mean * 0.06);
  }
}

TEST(Traffic, EpochsHaveTheDemandedAndLongLivedFlows) {
  for (const double share : {0.0, 0.3, 0.9, 1.0}) {
    Scenario scenario = make_square_scenario(kFlowCount);
    scenario.long_lived_share = share;
    const GroundTruth truth(scenario);
    auto previous = list_flows(truth, 0);
    EXPECT_EQ(previous.size(), kFlowCount);
    for (size_t index = 1; index < scenario.epoch_count; ++index) {
      const auto flows = list_flows(truth, index);
      std::map<RouterId, double> counts_by_source;
      double continued_count = 0;
      for (const auto& entry : flows) {
        ++counts_by_source[truth.get_traffic().get_flow(entry.first).selector.source];
        continued_count += previous.contains(entry.first);
      }
      EXPECT_NEAR(continued_count / kFlowCount, share, 0.002);
      for (const Demand& demand : scenario.demands) {
        EXPECT_NEAR(counts_by_source[demand.source], demand.flow_count, demand.flow_count / 100);
      }
      previous = flows;
    }
  }
}

TEST(Traffic, NewFlowsStartUniformlyAndSurgesAddTheirRate) {
  Scenario scenario = make_square_scenario(kFlowCount);
  scenario.clock_skew_us = 0;
  scenario.surges = {{{7 * kSecondUs, 10 * kSecondUs}, 3, kNoRouter, 5}};
  const GroundTruth truth(scenario);
  std::map<int64_t, double> start_counts_by_second;
  for (size_t index = 1; index < scenario.epoch_count; ++index) {
    const auto previous = list_flows(truth, index - 1);
    for (const auto& [flow_id, counters] : list_flows(truth, index)) {
      if (!previous.contains(flow_id)) ++start_counts_by_second[counters.first_us / kSecondUs];
    }
  }
  ASSERT_EQ(start_counts_by_second.size(), 8);
  for (const auto& [second, count] : start_counts_by_second) {
    const double surge_rate = second >= 7 && second < 10 ? 4 * 0.2 * kFlowCount / 4 : 0;
    EXPECT_NEAR(count, 0.7 * kFlowCount / 4 + surge_rate, 5) << second;
  }
}

TEST(Traffic, KeysAreDistinctSkewedAndInvertible) {
  const GroundTruth truth(make_square_scenario(kFlowCount));
  const Traffic& traffic = truth.get_traffic();
  std::map<IpAddress, int> address_counts;
  std::map<uint16_t, int> port_counts;
  double ipv6_count = 0;
  int top_address_count = 0;
  for (const auto& entry : list_flows(truth, 1)) {
    FlowKey key = traffic.get_key(entry.first);
    ASSERT_EQ(traffic.find_flow_id(key), entry.first);
    top_address_count = std::max(top_address_count, ++address_counts[key.dst_addr]);
    ++port_counts[key.dst_port];
    ipv6_count += key.ip_version == 6;
    ++key.protocol;
    ASSERT_EQ(traffic.find_flow_id(key), std::nullopt);
  }
  EXPECT_NEAR(ipv6_count / kFlowCount, 0.2, 0.015);
  EXPECT_GT(address_counts.size(), kFlowCount / 2);
  EXPECT_GT(top_address_count, kFlowCount / 100);
  EXPECT_GT(port_counts[443], kFlowCount / 5);
}

TEST(Traffic, ScheduledPacketsAreOrderedAndAddUpToTheTruth) {
  Scenario scenario = make_square_scenario(3000);
  scenario.surges = {{{3 * kSecondUs, 5 * kSecondUs}, kNoRouter, kNoRouter, 3}};
  const GroundTruth truth(scenario);
  constexpr size_t kLaneCount = 3;
  std::vector<std::map<uint64_t, Counters>> epochs(scenario.epoch_count);
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const auto schedule = truth.get_traffic().make_schedule(lane, kLaneCount);
    int64_t last_us = 0;
    for (int64_t slice = 0; slice <= scenario.get_duration_us() / schedule->kSliceUs; ++slice) {
      schedule->generate_slice([&](std::span<const router::Packet> packets, auto /*selectors*/) {
        for (const router::Packet& packet : packets) {
          ASSERT_EQ(packet.time_us / schedule->kSliceUs, slice);
          ASSERT_GE(packet.time_us, last_us);
          ASSERT_TRUE(scenario.get_traffic_span().contains(packet.time_us));
          last_us = packet.time_us;
          router::ParsedPacket parsed;
          ASSERT_EQ(router::parse_packet(packet, parsed), router::ParseStatus::kParsed);
          const uint64_t flow_id = truth.get_traffic().find_flow_id(parsed.key).value();
          append_counters(epochs[last_us / scenario.epoch_us][flow_id],
                          {1, parsed.ip_length, last_us, last_us});
        }
      });
    }
  }
  for (size_t index = 0; index < epochs.size(); ++index) {
    EXPECT_TRUE(epochs[index] == list_flows(truth, index)) << index;
  }
}

TEST(Traffic, PartsOfASampleAreDisjointAndComplete) {
  const GroundTruth truth(make_square_scenario(kFlowCount));
  const Traffic& traffic = truth.get_traffic();
  for (const auto& [divisor, part_count] : std::map<uint32_t, size_t>{{1, 1}, {16, 7}, {999, 50}}) {
    std::vector<uint64_t> expected_ids;
    traffic.visit_flows(2, [&, sample = select_flow_sample(divisor)](uint64_t flow_id) {
      if (sample.contains(traffic.get_key(flow_id))) expected_ids.push_back(flow_id);
    });
    EXPECT_NEAR(expected_ids.size(), kFlowCount / divisor, 4 * std::sqrt(kFlowCount / divisor));
    std::vector<uint64_t> flow_ids;
    for (size_t index = 0; index < part_count; ++index) {
      const FlowSample part = select_flow_sample(divisor, index, part_count);
      traffic.visit_flows(2, part, [&](uint64_t flow_id) {
        EXPECT_TRUE(part.contains(traffic.get_key(flow_id)));
        flow_ids.push_back(flow_id);
      });
    }
    std::ranges::sort(flow_ids);
    EXPECT_EQ(flow_ids, expected_ids);
  }
}

TEST(Traffic, SeedSelectsTheFlows) {
  Scenario scenario = make_square_scenario(1000);
  const auto flows = list_flows(GroundTruth(scenario), 1);
  EXPECT_TRUE(flows == list_flows(GroundTruth(scenario), 1));
  ++scenario.seed;
  EXPECT_FALSE(flows == list_flows(GroundTruth(scenario), 1));
}

TEST(GroundTruth, FlowsFollowTheRoutesInForce) {
  Scenario scenario = make_square_scenario(kFlowCount);
  scenario.link_changes = {{6 * kSecondUs, LinkChangeKind::kDown, 0, 1},
                           {8 * kSecondUs, LinkChangeKind::kDown, 2, 0}};
  const GroundTruth truth(scenario);
  const RouterPath upper = {0, 1, 3};
  const RouterPath lower = {0, 2, 3};
  std::vector<std::map<std::vector<RouterPath>, double>> counts(scenario.epoch_count);
  for (size_t index = 0; index < counts.size(); ++index) {
    for (const auto& entry : list_flows(truth, index)) {
      const TrafficFlow flow = truth.get_traffic().get_flow(entry.first);
      if (flow.selector.source == 0) ++counts[index][truth.list_paths(flow, index, index)];
    }
  }
  EXPECT_NEAR(counts[0][{upper}] / counts[0][{lower}], 1, 0.06);
  EXPECT_GT((counts[1][{upper, lower}]), 100);
  EXPECT_FALSE(counts[1].contains({lower, upper}));
  EXPECT_NEAR((counts[2][{{0, kDiscardHop}}]), 0.7 * kFlowCount, 20);
}

}  // namespace
}  // namespace flowstitch::testbed
