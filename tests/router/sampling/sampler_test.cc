#include "router/sampling/sampler.h"

#include <gtest/gtest.h>

#include <random>

#include "tests/router/sampling/allocation_counter.h"
#include "tests/router/sampling/test_traffic.h"

namespace flowstitch::router {
namespace {

using CountersByFlow = std::map<std::pair<FlowKey, uint32_t>, Counters>;  // By key and hops.

Sampler create_sampler(uint32_t record_budget, RangesByHops ranges, double large_flow_share = 0) {
  Sampler sampler({.record_budget = record_budget, .large_flow_share = large_flow_share},
                  kTestHashKey);
  sampler.set_claims({{1, std::move(ranges)}});
  return sampler;
}

CountersByFlow collect_counters(const Sampler& sampler) {
  CountersByFlow counters;
  sampler.visit_records([&](const FlowRecord& record) {
    const uint32_t hops = pack_hops(record.context.previous, record.context.next);
    EXPECT_TRUE(counters.try_emplace({record.key, hops}, record.sum_parts()).second);
  });
  return counters;
}

HashRanges generate_ranges(std::mt19937& random) {
  HashRanges ranges(random() % 40);
  for (HashRange& range : ranges) {
    range.begin = random();
    range.end = std::min(kHashSpaceSize, range.begin + (random() >> random() % 12));
  }
  return normalize_ranges(ranges);
}

// Removes all but the least priorities from `flows`, and returns the sum of what it removed.
Counters shed_reference_flows(CountersByFlow& flows, size_t record_budget, uint64_t& threshold) {
  FlowHasher hasher(kTestHashKey);
  std::vector<uint64_t> priorities(record_budget + 1, kHashSpaceSize);
  for (const auto& entry : flows) priorities.push_back(hasher.hash_key(entry.first.first).priority);
  std::ranges::sort(priorities);
  threshold = priorities[record_budget];
  Counters refused;
  std::erase_if(flows, [&](const auto& entry) {
    if (hasher.hash_key(entry.first.first).priority < threshold) return false;
    refused.packets += entry.second.packets;
    refused.bytes += entry.second.bytes;
    return true;
  });
  return refused;
}

void check_random_epoch(Sampler& sampler, RangesByHops& ranges, std::mt19937& random) {
  FlowHasher hasher(kTestHashKey);
  TestTraffic traffic;
  CountersByFlow expected;
  const uint32_t flow_count = 1 + random() % 1000;
  for (int64_t time_us = 0; time_us < 3000; ++time_us) {
    const uint32_t flow = random() % flow_count;
    const uint32_t hops = random() % 4;
    const size_t ip_length = 60 + random() % 1000;
    traffic.add_packet(time_us, flow, ip_length, hops);
    if (!contains_hash(ranges[hops], hasher.hash_key(make_flow_key(flow)).position)) continue;
    Counters& counters = expected[{make_flow_key(flow), hops}];
    if (counters.packets++ == 0) counters.first_us = time_us;
    counters.bytes += ip_length;
    counters.last_us = time_us;
  }
  sampler.start_epoch(0);
  sampler.process_packets(traffic.packets);

  uint64_t threshold = 0;
  const Counters refused =
      shed_reference_flows(expected, sampler.get_table().get_capacity(), threshold);
  ASSERT_TRUE(collect_counters(sampler) == expected);
  EXPECT_EQ(sampler.get_retained_share() * kHashSpaceSize, threshold);
  EXPECT_EQ(sampler.get_refusals().packet_count, refused.packets);
  EXPECT_EQ(sampler.get_refusals().byte_count, refused.bytes);
}

TEST(SamplerTest, MatchesAReferenceModelOnRandomTraffic) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    RangesByHops ranges;
    for (uint32_t hops = 0; hops < 3; ++hops) ranges[hops] = generate_ranges(random);
    Sampler sampler = create_sampler(1 + seed * seed / 2, ranges);
    for (int epoch = 0; epoch < 2; ++epoch) check_random_epoch(sampler, ranges, random);
  }
}

TEST(SamplerTest, EstimatesRefusedFlowsWithinTwoPercent) {
  constexpr uint32_t kBudget = 3500;
  for (const uint32_t flow_count : {kBudget + 60, 3 * kBudget, 40 * kBudget}) {
    Sampler sampler = create_sampler(kBudget, {{kTestHops, get_all_hashes()}});
    TestTraffic traffic;
    for (uint32_t flow = 0; flow < flow_count; ++flow) traffic.add_packet(0, flow);
    sampler.process_packets(traffic.packets);
    sampler.process_packets(traffic.packets);
    EXPECT_EQ(sampler.get_record_count(), kBudget);
    EXPECT_NEAR(sampler.get_refusals().flow_count / (flow_count - kBudget), 1, 0.02);
  }
}

TEST(SamplerTest, ReserveKeepsLargeFlowsAndTheRetainedShareStaysValid) {
  constexpr uint32_t kLargeFlowCount = 10;  // Half of them start after the table has filled.
  constexpr uint32_t kFlowCount = 10'000;
  Sampler sampler({.record_budget = 1000, .large_flow_share = 0.05}, kTestHashKey);
  sampler.set_claims({{1, {{kTestHops, get_all_hashes()}}}});
  TestTraffic traffic;
  for (uint32_t flow = kLargeFlowCount; flow < kFlowCount; ++flow) {
    traffic.add_packet(0, flow);
    traffic.add_packet(0, flow % (flow < 5000 ? kLargeFlowCount / 2 : kLargeFlowCount), 1500);
  }
  sampler.process_packets(traffic.packets);

  CountersByFlow counters = collect_counters(sampler);
  EXPECT_EQ(counters.size(), 1000);
  FlowHasher hasher(kTestHashKey);
  uint64_t packet_count = sampler.get_refusals().packet_count;
  for (uint32_t flow = 0; flow < kFlowCount; ++flow) {
    const uint64_t packets = counters[{make_flow_key(flow), kTestHops}].packets;
    const bool is_claimed = hasher.hash_key(make_flow_key(flow)).priority <
                            sampler.get_retained_share() * kHashSpaceSize;
    ASSERT_GE(packets, flow < kLargeFlowCount ? 400 : is_claimed) << flow;
    packet_count += packets;
  }
  EXPECT_EQ(packet_count, traffic.packets.size());
}

TEST(SamplerTest, CountsFlowsOnContextsThatOwnNothing) {
  Sampler sampler = create_sampler(3500, {});
  for (const uint32_t first_flow : {0, 15'000}) {  // A quarter continue into the second epoch.
    TestTraffic traffic;
    for (uint32_t index = 0; index < 60'000; ++index) {
      traffic.add_packet(0, first_flow + index % 20'000, 100, index % 10 == 0 ? 1 : 9);
    }
    sampler.start_epoch(0);
    sampler.process_packets(traffic.packets);
  }
  int context_count = 0;
  sampler.visit_contexts([&](uint32_t tenths, const ContextTraffic& traffic) {
    EXPECT_NEAR(traffic.flow_count / (4000.0 * tenths), 1, 0.02);
    EXPECT_NEAR(traffic.new_flow_count / (3500.0 * tenths), 1, 0.02);
    ++context_count;
  });
  EXPECT_EQ(context_count, 2);
  EXPECT_EQ(sampler.get_record_count(), 0);
}

// Offers 200 budgets of flows per epoch to one destination, and returns the sampler.
Sampler shed_without_allocating(size_t ip_length) {
  Sampler sampler =
      create_sampler(1000, {{0, get_all_hashes()}, {1, get_all_hashes()}}, kDefaultLargeFlowShare);
  TestTraffic traffic;
  for (uint32_t index = 0; index < 200'000; ++index) {
    traffic.add_packet(int64_t{100} * index, index % 3 == 0 ? index : index % 500, ip_length,
                       index % 7);
  }
  const uint64_t allocation_count = get_allocation_count();
  EXPECT_GT(allocation_count, 0);
  for (size_t offset = 0; offset < traffic.packets.size(); offset += 10'000) {
    sampler.process_packets(std::span(traffic.packets).subspan(offset, 10'000));
  }
  EXPECT_EQ(get_allocation_count(), allocation_count);

  uint64_t packet_count = sampler.get_refusals().packet_count;
  sampler.visit_records([&](const FlowRecord& record) {
    for (const Counters& part : record.parts) packet_count += part.packets;
  });
  EXPECT_EQ(packet_count, std::ranges::count_if(traffic.packets, [](const Packet& packet) {
              return packet.next < 2;
            }));
  return sampler;
}

TEST(SamplerTest, PacketPathDoesNotAllocateWhileItSplitsAndSheds) {
  EXPECT_LT(shed_without_allocating(1000).get_retained_share(), 0.1);
}

TEST(SamplerTest, PacketPathDoesNotAllocateWhileItSplitsAndShedsAFlood) {
  const Sampler sampler = shed_without_allocating(100);
  ASSERT_EQ(sampler.get_table().get_floods().size(), 2);  // One for each IP version.
  EXPECT_LT(sampler.get_table().get_floods()[0].priority_threshold, kHashSpaceSize / 10);
}

}  // namespace
}  // namespace flowstitch::router
