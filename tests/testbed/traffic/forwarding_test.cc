#include <gtest/gtest.h>

#include <map>
#include <set>

#include "router/capture/packet_parser.h"
#include "testbed/traffic/flow_filter.h"
#include "tests/testbed/traffic/replay_support.h"

namespace flowstitch::testbed {
namespace {

constexpr RouterId kRingSize = 8;
constexpr int64_t kFailureUs = 2 * kSecondUs;

// Traffic takes 0-1-2-3 on a ring, which has a spur from router 1 to router 8.
Scenario make_ring_scenario() {
  Scenario scenario{.seed = 3, .epoch_us = 4 * kSecondUs, .epoch_count = 1};
  for (RouterId router = 0; router <= kRingSize; ++router) {
    const RouterId next = (router + 1) % kRingSize;
    scenario.topology.router_names.push_back(std::to_string(router));
    scenario.topology.set_link({router, next});
    scenario.topology.set_link({next, router});
  }
  scenario.demands = {{0, 3, 2000}};
  scenario.clock_skew_us = 10 * kMillisecondUs;
  scenario.path_delay_us = 80 * kMillisecondUs;
  scenario.convergence_delay = {50 * kMillisecondUs, 1500 * kMillisecondUs};
  return scenario;
}

std::vector<PacketHop> trace_packet(const GroundTruth& truth, int64_t time_us) {
  std::vector<PacketHop> hops;
  truth.get_forwarding().trace_packet({0, 3, 5}, time_us, hops);
  return hops;
}

TEST(Forwarding, FailedLinkDiscardsPacketsUntilTheRoutersConverge) {
  Scenario scenario = make_ring_scenario();
  scenario.path_delay_us = 8 * kMillisecondUs;
  scenario.link_changes = {{kFailureUs, LinkChangeKind::kDown, 3, 2}};
  const GroundTruth truth(scenario);
  EXPECT_EQ(trace_packet(truth, kSecondUs).back().context, (Context{2, 3, kNoRouter}));
  EXPECT_EQ(trace_packet(truth, kFailureUs - 1).back().context, (Context{1, 2, kDiscardHop}));
  const PacketHop egress = trace_packet(truth, kFailureUs + 1500 * kMillisecondUs).back();
  EXPECT_EQ(egress.context, (Context{4, 3, kNoRouter}));
  EXPECT_EQ(egress.delay_us, 5 * kMillisecondUs);  // The longest path without a loop has 8 links.
}

TEST(FlowFilter, KeepsEveryFlowThatPassesTheRouterAndDropsOthers) {
  Scenario scenario = make_ring_scenario();
  scenario.demands = {{0, 3, 60}, {0, 4, 60}, {8, 5, 60}, {6, 7, 60}, {2, 2, 10}};
  scenario.detour_share = 0.3;
  scenario.link_changes = {{kSecondUs, LinkChangeKind::kDown, 3, 2},
                           {kFailureUs, LinkChangeKind::kDown, 1, 8}};
  for (scenario.seed = 0; scenario.seed < 5; ++scenario.seed) {
    const GroundTruth truth(scenario);
    for (RouterId router = 0; router <= kRingSize; ++router) {
      const FlowFilter filter(truth, {&router, 1});
      size_t dropped_count = 0;
      std::vector<PacketHop> hops;
      truth.get_traffic().visit_flows(0, [&](uint64_t flow_id) {
        const RouteSelector selector = truth.get_traffic().get_flow(flow_id).selector;
        if (filter.may_pass_local_router(selector, scenario.get_epoch_span(0))) return;
        ++dropped_count;
        for (int64_t time_us = 0; time_us < scenario.epoch_us; time_us += 200 * kMillisecondUs) {
          truth.get_forwarding().trace_packet(selector, time_us, hops);
          for (const PacketHop& hop : hops) ASSERT_NE(hop.context.router, router);
        }
      });
      EXPECT_GT(dropped_count, 0);  // After the failures, only one pair avoids routers 6 and 7.
    }
  }
}

// Such a packet takes routes that did not exist when it entered the network.
TEST(FlowFilter, KeepsPacketsThatAreReroutedInTransit) {
  Scenario scenario = make_ring_scenario();
  scenario.path_delay_us = 800 * kMillisecondUs;
  scenario.convergence_delay = {};
  scenario.link_changes = {{kFailureUs, LinkChangeKind::kDown, 3, 2}};
  const GroundTruth truth(scenario);
  const RouterId router = 6;
  const FlowFilter filter(truth, {&router, 1});
  const int64_t time_us = kFailureUs - 150 * kMillisecondUs;
  ASSERT_EQ(trace_packet(truth, time_us).back().context, (Context{4, 3, kNoRouter}));
  EXPECT_TRUE(filter.may_pass_local_router({0, 3, 5}, {time_us, time_us + 1}));
}

// A loop needs router 2 to converge before 1, or 1 before 0, so only some seeds have one.
TEST(Forwarding, PacketsLoopUntilTheirTtlExpires) {
  Scenario scenario = make_ring_scenario();
  scenario.path_delay_us = 8 * kMillisecondUs;
  scenario.link_changes = {{kFailureUs, LinkChangeKind::kDown, 3, 2}};
  size_t expired_count = 0;
  for (scenario.seed = 0; scenario.seed < 30; ++scenario.seed) {
    const std::vector<PacketHop> hops =
        trace_packet(GroundTruth(scenario), kFailureUs + 700 * kMillisecondUs);
    for (size_t index = 1; index < hops.size(); ++index) {
      ASSERT_EQ(hops[index].ttl, hops[index - 1].ttl - 1);
      ASSERT_EQ(hops[index].context.router, hops[index - 1].context.next);
    }
    if (hops.back().ttl > 1) continue;
    ++expired_count;
    EXPECT_EQ(hops.back().context.next, kDiscardHop);
    EXPECT_GT(hops.back().delay_us, scenario.path_delay_us);
  }
  EXPECT_GT(expired_count, 3);
}

TEST(Forwarding, PoliciesApplyToTheirSharesOfFlows) {
  Scenario scenario = make_ring_scenario();
  scenario.detour_share = 0.3;
  scenario.discard_share = 0.2;
  const GroundTruth truth(scenario);
  scenario.detour_share = scenario.discard_share = 0;
  scenario.reentry_share = 0.1;
  const GroundTruth reentry_truth(scenario);
  std::map<RouterPath, double> shares;
  std::map<RouterPath, double> reentry_shares;
  truth.get_traffic().visit_flows(0, [&](uint64_t flow_id) {
    const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
    shares[truth.list_paths(flow, 0, 0).at(0)] += 1.0 / 2000;
    reentry_shares[reentry_truth.list_paths(flow, 0, 0).at(0)] += 1.0 / 2000;
  });
  EXPECT_NEAR((shares[{0, 1, 2, 3}]), 0.7 * 0.8, 0.04);
  EXPECT_NEAR((shares[{0, 1, 2, 3, kDiscardHop}]), 0.7 * 0.2 / 4, 0.02);
  std::erase_if(shares, [](const auto& entry) {
    return entry.first.back() == kDiscardHop || entry.first.size() == 4;
  });
  double detour_share = 0;
  for (const auto& entry : shares) detour_share += entry.second;
  EXPECT_NEAR(detour_share, 0.3 * 0.8, 0.04);
  EXPECT_EQ(reentry_shares.size(), 5);
  EXPECT_NEAR((reentry_shares[{0, 1, kNoRouter, 1, 2, 3}]), 0.1 / 4, 0.015);
}

TEST(Forwarding, FeedDetectsChangesWithinItsErrorBound) {
  Scenario scenario = make_ring_scenario();
  scenario.link_changes.assign(100, {kFailureUs, LinkChangeKind::kDown, 3, 2});
  for (const auto& [error_us, limit_us] :
       std::map<int64_t, int64_t>{{0, 0}, {kSecondUs, kSecondUs}, {6 * kSecondUs, 2 * kSecondUs}}) {
    scenario.feed_time_error_us = error_us;
    std::set<int64_t> delays_us;
    for (size_t index = 0; index < 100; ++index) {
      delays_us.insert(scenario.get_detection_time_us(index) - kFailureUs);
    }
    EXPECT_GE(*delays_us.begin(), 0);
    EXPECT_GE(*delays_us.rbegin(), limit_us * 9 / 10);
    EXPECT_LE(*delays_us.rbegin(), limit_us);
  }
}

// A flow id, the true time of the arrival, the TTL and the context.
using Arrival = std::tuple<uint64_t, int64_t, int, Context>;

Arrival parse_arrival(const GroundTruth& truth, const router::Packet& packet, RouterId router) {
  router::ParsedPacket parsed;
  EXPECT_EQ(router::parse_packet(packet, parsed), router::ParseStatus::kParsed);
  return {truth.get_traffic().find_flow_id(parsed.key).value(), packet.time_us, parsed.ttl,
          Context{packet.previous, router, packet.next}};
}

std::vector<Arrival> replay_arrivals(const GroundTruth& truth) {
  std::vector<Arrival> arrivals;
  visit_replayed_packets(truth, [&](RouterId router, const auto& /*source*/, const auto& packet) {
    arrivals.push_back(parse_arrival(truth, packet, router));
  });
  return arrivals;
}

// The replay has a fast path, and the ground truth skips packets. Neither may differ from tracing
// every packet.
TEST(Forwarding, ReplayAndGroundTruthAgreeWithEveryPacketsTrace) {
  Scenario scenario = make_ring_scenario();
  scenario.demands = {{0, 3, 500}, {3, 3, 50}, {4, 8, 200}};
  scenario.detour_share = scenario.discard_share = scenario.reentry_share = 0.1;
  scenario.link_changes = {{kSecondUs, LinkChangeKind::kDown, 3, 2},
                           {kSecondUs + 200 * kMillisecondUs, LinkChangeKind::kDown, 1, 8},
                           {kFailureUs, LinkChangeKind::kUp, 2, 3}};
  const GroundTruth truth(scenario);
  std::vector<Arrival> expected_arrivals;
  std::map<uint64_t, std::set<std::vector<Context>>> paths_by_flow;
  std::vector<PacketHop> hops;
  const auto schedule = truth.get_traffic().make_schedule(0, 1);
  for (int64_t time_us = 0; time_us < scenario.epoch_us; time_us += PacketSchedule::kSliceUs) {
    schedule->generate_slice([&](auto packets, auto selectors) {
      for (size_t index = 0; index < packets.size(); ++index) {
        const uint64_t flow_id = std::get<0>(parse_arrival(truth, packets[index], 0));
        truth.get_forwarding().trace_packet(selectors[index], packets[index].time_us, hops);
        std::vector<Context> contexts;
        for (const PacketHop& hop : hops) {
          expected_arrivals.emplace_back(flow_id, packets[index].time_us + hop.delay_us, hop.ttl,
                                         hop.context);
          contexts.push_back(hop.context);
        }
        paths_by_flow[flow_id].insert(contexts);
      }
    });
  }
  std::vector<Arrival> arrivals = replay_arrivals(truth);
  std::ranges::sort(arrivals);
  std::ranges::sort(expected_arrivals);
  EXPECT_GT(arrivals.size(), 10'000);
  EXPECT_TRUE(arrivals == expected_arrivals);
  for (const auto& [flow_id, paths] : paths_by_flow) {
    ASSERT_EQ(truth.list_paths(truth.get_traffic().get_flow(flow_id), 0, 0).size(), paths.size());
  }
}

}  // namespace
}  // namespace flowstitch::testbed
