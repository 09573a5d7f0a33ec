// The statistics of floods, varying demands, connections, busy addresses and edge ports.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "router/capture/packet_parser.h"
#include "testbed/traffic/replay_sizing.h"
#include "testbed/traffic/synthetic_packet.h"
#include "tests/testbed/scenario/test_scenario.h"
#include "tests/testbed/traffic/replay_support.h"

namespace flowstitch::testbed {
namespace {

struct TrueFlow {
  TrafficFlow flow;
  FlowKey key;
  Counters counters;
};

// Also checks that each key leads back to its flow, so no two flows have the same key.
std::vector<TrueFlow> list_true_flows(const GroundTruth& truth, size_t epoch_index,
                                      FlowSample sample = {}) {
  const Traffic& traffic = truth.get_traffic();
  std::vector<TrueFlow> flows;
  traffic.visit_flows(epoch_index, sample, [&](uint64_t flow_id) {
    const TrafficFlow flow = traffic.get_flow(flow_id);
    flows.push_back({flow, traffic.get_key(flow_id), truth.count_packets(flow, epoch_index)});
    ASSERT_EQ(traffic.find_flow_id(flows.back().key), flow_id);
    ASSERT_TRUE(sample.contains(flows.back().key));
  });
  return flows;
}

FlowKey reverse_key(FlowKey key) {
  std::swap(key.src_addr, key.dst_addr);
  std::swap(key.src_port, key.dst_port);
  return key;
}

uint32_t get_ipv4_prefix(const IpAddress& address, int length) {
  return (address[0] << 24 | address[1] << 16 | address[2] << 8 | address[3]) &
         ~static_cast<uint32_t>(uint64_t{UINT32_MAX} >> length);
}

double compute_mean_square(const std::vector<double>& values) {
  return std::inner_product(values.begin(), values.end(), values.begin(), 0.0) / values.size();
}

Scenario make_realistic_scenario() {
  Scenario scenario = make_grid_scenario(4);
  scenario.prefix_count = 5000;
  scenario.busy_address_share = 0.4;
  scenario.bidirectional_share = 0.8;
  scenario.burstiness = 0.3;
  scenario.drift_per_epoch = 0.1;
  scenario.edge_port_count = 7;
  scenario.floods = {{{3 * kSecondUs, 5 * kSecondUs}, kNoRouter, 4, 700},
                     {{4 * kSecondUs, 6 * kSecondUs}, 25, 20, 500, FloodPattern::kScan, 16}};
  return scenario;
}

TEST(Flood, SpoofedFlowsHaveOnePacketAndComeFromAllEdgesAtTheirRate) {
  for (const double bidirectional_share : {0.0, 0.5}) {
    Scenario scenario = make_square_scenario(1000);
    scenario.bidirectional_share = bidirectional_share;
    scenario.floods = {{{3 * kSecondUs, 6 * kSecondUs}, kNoRouter, 3, 9000, {}, 28}};
    const GroundTruth truth(scenario);
    std::map<int64_t, double> counts_by_second;
    std::map<RouterId, double> counts_by_ingress;
    std::set<IpAddress> sources;
    std::set<IpAddress> destinations;
    std::set<uint32_t> source_networks;
    for (size_t index = 0; index < scenario.epoch_count; ++index) {
      double other_count = 0;
      for (const auto& [flow, key, counters] : list_true_flows(truth, index)) {
        other_count += !flow.is_flood;
        if (!flow.is_flood) continue;
        ASSERT_EQ(counters.packets, 1);
        ASSERT_EQ(flow.selector.target, 3);
        ++counts_by_second[counters.first_us / kSecondUs];
        ++counts_by_ingress[flow.selector.source];
        sources.insert(key.src_addr);
        source_networks.insert(get_ipv4_prefix(key.src_addr, 8));
        destinations.insert(key.dst_addr);
      }
      EXPECT_NEAR(other_count, 1000, 10);
    }
    EXPECT_EQ(counts_by_second.size(), 3);
    for (const int64_t second : {3, 4, 5}) EXPECT_NEAR(counts_by_second[second], 9000, 3);
    for (const RouterId router : {0, 1, 3}) EXPECT_NEAR(counts_by_ingress[router], 9000, 30);
    EXPECT_GT(sources.size(), 26'950);
    EXPECT_GT(source_networks.size(), 150);
    EXPECT_EQ(destinations.size(), 16);
    EXPECT_EQ(get_ipv4_prefix(*destinations.begin(), 28),
              get_ipv4_prefix(*destinations.rbegin(), 28));
  }
}

TEST(Flood, ScanHasOneSourceAndRandomDestinationsInItsPrefix) {
  for (const auto& [length, min_destination_count] :
       std::map<int, size_t>{{2, 9990}, {16, 9000}, {22, 1024}}) {
    Scenario scenario = make_square_scenario(0);
    scenario.bidirectional_share = length == 16 ? 1 : 0;
    scenario.floods = {{{kSecondUs, 2 * kSecondUs}, 1, 0, 10'000, FloodPattern::kScan, length}};
    std::set<std::pair<RouterId, IpAddress>> sources;
    std::set<IpAddress> destinations;
    for (const auto& [flow, key, counters] : list_true_flows(GroundTruth(scenario), 0)) {
      sources.insert({flow.selector.source, key.src_addr});
      destinations.insert(key.dst_addr);
    }
    ASSERT_EQ(sources.size(), 1);
    EXPECT_EQ(sources.begin()->first, 1);
    EXPECT_GE(destinations.size(), min_destination_count);
    EXPECT_EQ(get_ipv4_prefix(*destinations.begin(), length),
              get_ipv4_prefix(*destinations.rbegin(), length));
  }
}

TEST(Flood, VictimSharesItsPrefixWithOtherFlowsOfItsEgress) {
  Scenario scenario = make_square_scenario(20'000);
  scenario.prefix_count = 100;
  scenario.floods = {{{0, kSecondUs}, 3, 0, 1}};
  const std::vector<TrueFlow> flows = list_true_flows(GroundTruth(scenario), 0);
  ASSERT_TRUE(flows.back().flow.is_flood);
  size_t flow_count = 0;
  for (const auto& [flow, key, counters] : flows) {
    if (get_ipv4_prefix(key.dst_addr, 24) != get_ipv4_prefix(flows.back().key.dst_addr, 24))
      continue;
    ++flow_count;
    EXPECT_EQ(flow.selector.target, 0);
  }
  EXPECT_GT(flow_count, 2);
}

TEST(Flood, ShortFloodEnlargesTheRingsOnItsPaths) {
  Scenario scenario = make_square_scenario(1000);
  scenario.floods = {{{0, kSecondUs / 10}, 1, 3, 1e6}};
  const std::vector<RouterId> routers = {0, 1, 2, 3};
  const std::vector<size_t> sizes =
      compute_replay_sizing(GroundTruth(scenario), routers).ring_sizes;
  EXPECT_GT(sizes[3], 1e6 * 64);
  EXPECT_LT(sizes[2], sizes[3] / 3);
}

// 25 routers with equal demands to router 0, and 4 s epochs of new flows.
Scenario make_star_scenario(size_t epoch_count, double flows_per_router) {
  Scenario scenario{.seed = 5, .epoch_us = 4 * kSecondUs, .epoch_count = epoch_count};
  scenario.topology = make_grid_scenario(5).topology;
  for (RouterId router = 1; router <= 25; ++router) {
    scenario.demands.push_back({router, 0, flows_per_router});
  }
  scenario.long_lived_share = 0;
  return scenario;
}

// The logarithm of each router's new flows as a multiple of its demand, by time interval.
std::vector<std::vector<double>> measure_log_ratios(const Scenario& scenario,
                                                    int intervals_per_epoch) {
  const FlowModel model(scenario);
  std::vector ratios(scenario.epoch_count * intervals_per_epoch, std::vector<double>(25));
  const double flow_count = 25 * scenario.demands[0].flow_count;
  for (const FlowModel::Cohort& cohort : model.get_cohorts()) {
    EXPECT_EQ(cohort.end_id - cohort.first_id, flow_count);
    for (uint64_t id = cohort.first_id; id < cohort.end_id; ++id) {
      ratios[model.get_start_us(cohort, id) * intervals_per_epoch / scenario.epoch_us]
            [model.select_route(cohort, id).source - 1] += 25 * intervals_per_epoch / flow_count;
    }
  }
  for (std::vector<double>& row : ratios) {
    for (double& ratio : row) ratio = std::log(ratio);
  }
  return ratios;
}

TEST(VaryingDemand, BurstsAddTheirVarianceToThatOfPoissonArrivals) {
  constexpr double kFlowsPerStep = 200;
  for (const double burstiness : {0.0, 1e-6, 0.3}) {
    Scenario scenario = make_star_scenario(3, kFlowsPerStep * kDemandStepsPerEpoch);
    scenario.burstiness = burstiness;
    const auto ratios = measure_log_ratios(scenario, kDemandStepsPerEpoch);
    double variance = 0;
    for (const auto& row : ratios) variance += compute_mean_square(row) / ratios.size();
    const double expected_variance = burstiness * burstiness + 1 / kFlowsPerStep;
    if (burstiness == 0) {
      EXPECT_LT(variance, expected_variance / 10);
    } else {
      EXPECT_NEAR(variance / expected_variance, 1, 0.15);
    }
  }
}

TEST(VaryingDemand, DriftAccumulatesOverEpochs) {
  Scenario scenario = make_star_scenario(30, 2000);
  scenario.drift_per_epoch = 0.1;
  const auto ratios = measure_log_ratios(scenario, 1);
  const auto compute_change_deviation = [&](size_t lag) {
    std::vector<double> changes;
    for (size_t index = 0; index + lag < ratios.size(); ++index) {
      std::ranges::transform(ratios[index], ratios[index + lag], std::back_inserter(changes),
                             std::minus());
    }
    return std::sqrt(compute_mean_square(changes));
  };
  // The means of a random walk over adjacent epochs differ by sqrt(2/3) of its step.
  EXPECT_NEAR(compute_change_deviation(1), 0.1 * std::sqrt(2.0 / 3), 0.015);
  EXPECT_NEAR(compute_change_deviation(9), 0.1 * 3, 0.07);
}

TEST(VaryingDemand, FactorsRepeatInALongRun) {
  Scenario scenario = make_star_scenario(2 * kMaxDemandEpochCount + 1, 100);
  scenario.drift_per_epoch = 0.2;
  const auto ratios = measure_log_ratios(scenario, 1);
  std::vector<double> changes;
  std::ranges::transform(ratios[50], ratios[50 + kMaxDemandEpochCount], std::back_inserter(changes),
                         std::minus());
  EXPECT_LT(compute_mean_square(changes), compute_mean_square(ratios[50]) / 3);
}

TEST(Connections, ResponsesMirrorRequestsAndEveryPairKeepsItsDemand) {
  constexpr double kFlowCount = 20'000;
  Scenario scenario = make_square_scenario(kFlowCount);
  scenario.bidirectional_share = 0.8;
  scenario.prefix_count = 300;
  const GroundTruth truth(scenario);
  std::map<FlowKey, TrueFlow> flows;
  for (const TrueFlow& flow : list_true_flows(truth, 1)) flows.emplace(flow.key, flow);
  std::map<RouterId, double> counts_by_source;
  std::map<uint32_t, std::set<RouterId>> routers_by_client_network;
  double paired_count = 0;
  double request_bytes = 0;
  double response_bytes = 0;
  for (const auto& [key, request] : flows) {
    ++counts_by_source[request.flow.selector.source];
    const auto entry = flows.find(reverse_key(key));
    if (entry == flows.end() || key.src_port < kFirstClientPort) continue;
    const TrueFlow& response = entry->second;
    paired_count += 2;
    ASSERT_EQ(response.flow.selector.source, request.flow.selector.target);
    ASSERT_EQ(response.flow.selector.target, request.flow.selector.source);
    ASSERT_EQ(response.flow.is_long_lived, request.flow.is_long_lived);
    request_bytes += request.counters.bytes;
    response_bytes += response.counters.bytes;
    if (key.ip_version == 6) continue;
    routers_by_client_network[get_ipv4_prefix(key.src_addr, 13)].insert(
        request.flow.selector.source);
  }
  // The pair 0-3 has demands of 0.7 and 0.2, and router 1 has 0.1 to itself.
  EXPECT_NEAR(paired_count / kFlowCount, 0.8 * (2 * 0.2 + 0.1), 0.005);
  for (const Demand& demand : scenario.demands) {
    EXPECT_NEAR(counts_by_source[demand.source], demand.flow_count, demand.flow_count / 100);
  }
  EXPECT_GT(response_bytes, 4 * request_bytes);
  EXPECT_EQ(routers_by_client_network.size(), 3);
  for (const auto& [network, routers] : routers_by_client_network) EXPECT_EQ(routers.size(), 1);
}

TEST(BusyAddresses, SomeLeaveAtOneEgressAndSomeAtAll) {
  constexpr double kFlowCount = 40'000;
  for (const double share : {0.0, 0.4}) {
    Scenario scenario = make_square_scenario(kFlowCount);
    scenario.prefix_count = 100'000;
    scenario.busy_address_share = share;
    std::map<IpAddress, std::map<RouterId, double>> counts;
    for (const auto& [flow, key, counters] : list_true_flows(GroundTruth(scenario), 0)) {
      ++counts[key.dst_addr][flow.selector.target];
    }
    std::map<bool, double> top_counts;  // By whether the address has several egresses.
    for (auto& [address, counts_by_egress] : counts) {
      double& top_count = top_counts[counts_by_egress.size() > 1];
      top_count = std::max(top_count, counts_by_egress[3]);
    }
    // The first rank has a tenth of the anycast flows, and an eighth of the other busy ones.
    const double egress_flow_count = 0.7 * kFlowCount;
    EXPECT_NEAR(top_counts[true] / egress_flow_count, share * 0.25 / 10, 0.002);
    EXPECT_NEAR(top_counts[false] / egress_flow_count, share * 0.75 / 8, 0.004);
  }
}

TEST(RealisticTraffic, SampleHasItsShareOfEveryKindOfFlow) {
  const GroundTruth truth(make_realistic_scenario());
  const FlowSample sample = select_flow_sample(2, 1, 2);
  std::map<bool, double> counts;
  std::vector<uint64_t> expected_ids;
  for (const auto& [flow, key, counters] : list_true_flows(truth, 1)) {
    counts[flow.is_flood] += sample.contains(key) ? 0.75 : -0.25;
    if (sample.contains(key)) expected_ids.push_back(flow.id);
  }
  EXPECT_NEAR(counts[false], 0, 120);
  EXPECT_NEAR(counts[true], 0, 70);
  std::vector<uint64_t> flow_ids;
  for (const TrueFlow& flow : list_true_flows(truth, 1, sample)) flow_ids.push_back(flow.flow.id);
  EXPECT_EQ(flow_ids, expected_ids);
}

TEST(RealisticTraffic, WorkersTogetherReplayWhatOneDoes) {
  Scenario scenario = make_realistic_scenario();
  scenario.epoch_us = kSecondUs;  // The filter's windows then have several epochs.
  scenario.epoch_count = 11;
  scenario.long_lived_share = 0.7;
  const GroundTruth truth(scenario);
  const uint64_t digest = compute_replay_digest(truth);
  for (const size_t worker_count : {3, 26}) {
    EXPECT_EQ(compute_replay_digest(truth, worker_count), digest) << worker_count;
  }
}

TEST(RealisticTraffic, WorkerGeneratesLittleMoreThanItsOwnPackets) {
  Scenario scenario = make_realistic_scenario();
  scenario.link_changes.resize(4);
  const GroundTruth truth(scenario);
  for (const RouterId router : {0, 8, 12}) {
    const FlowFilter filter(truth, {&router, 1});
    const auto schedule = truth.get_traffic().make_schedule(0, 1, &filter);
    double generated_count = 0;
    double local_count = 0;
    std::vector<PacketHop> hops;
    for (int64_t time_us = 0; time_us < scenario.get_duration_us(); time_us += schedule->kSliceUs) {
      schedule->generate_slice([&](auto packets, auto selectors) {
        for (size_t index = 0; index < packets.size(); ++index, ++generated_count) {
          truth.get_forwarding().trace_packet(selectors[index], packets[index].time_us, hops);
          local_count += std::ranges::any_of(
              hops, [&](const PacketHop& hop) { return hop.context.router == router; });
        }
      });
    }
    EXPECT_GT(local_count, 1000);
    EXPECT_LT(generated_count, 1.25 * local_count) << router;
  }
}

TEST(RealisticTraffic, ReplayMatchesTheTruthAndUsesOnePortPerSubnet) {
  Scenario scenario = make_realistic_scenario();
  scenario.reentry_share = 0;
  const GroundTruth truth(scenario);
  std::map<std::pair<size_t, uint64_t>, uint64_t> byte_counts;  // By epoch and flow id.
  std::map<uint32_t, std::set<router::PortIndex>> ports_by_subnet;
  std::map<std::string, double> packet_counts_by_port;
  std::set<router::PortIndex> flood_ports;
  visit_replayed_packets(truth, [&](RouterId, const RingSource& source, const auto& packet) {
    router::ParsedPacket parsed;
    ASSERT_EQ(router::parse_packet(packet, parsed), router::ParseStatus::kParsed);
    ASSERT_EQ(packet.input_port != router::kNoPort, packet.previous == kNoRouter);
    ASSERT_EQ(packet.output_port != router::kNoPort, packet.next == kNoRouter);
    const FlowKey& key = parsed.key;
    if (packet.next == kNoRouter && key.ip_version == 4) {
      ports_by_subnet[get_ipv4_prefix(key.dst_addr, 24)].insert(packet.output_port);
    }
    if (packet.previous != kNoRouter) return;
    const uint64_t flow_id = truth.get_traffic().find_flow_id(key).value();
    byte_counts[{packet.time_us / scenario.epoch_us, flow_id}] += parsed.ip_length;
    if (truth.get_traffic().get_flow(flow_id).is_flood) {
      flood_ports.insert(packet.input_port);
    } else if (key.ip_version == 4) {
      ports_by_subnet[get_ipv4_prefix(key.src_addr, 24)].insert(packet.input_port);
      ++packet_counts_by_port[source.get_port_names().at(packet.input_port)];
    }
  });
  std::map<std::pair<size_t, uint64_t>, uint64_t> expected_byte_counts;
  for (size_t index = 0; index < scenario.epoch_count; ++index) {
    for (const TrueFlow& flow : list_true_flows(truth, index)) {
      expected_byte_counts[{index, flow.flow.id}] = flow.counters.bytes;
    }
  }
  EXPECT_TRUE(byte_counts == expected_byte_counts);
  for (const auto& [subnet, ports] : ports_by_subnet) ASSERT_EQ(ports.size(), 1);
  EXPECT_EQ(packet_counts_by_port.size(), 7);
  EXPECT_GT(packet_counts_by_port["edge1"], 2 * packet_counts_by_port["edge7"]);
  EXPECT_LE(flood_ports.size(), scenario.floods.size());
}

}  // namespace
}  // namespace flowstitch::testbed
