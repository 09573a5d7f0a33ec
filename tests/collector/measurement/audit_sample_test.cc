#include "collector/measurement/audit_sample.h"

#include <gtest/gtest.h>

#include "collector/measurement/router_counters.h"
#include "tests/collector/measurement/measured_network.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kSampledRouterCount = 4;

// Also checks that the thread count does not affect the result.
AuditSample read_sample(const EpochInputs& inputs) {
  const auto manifests = decode_manifests(inputs.make_snapshot(), kSampledRouterCount);
  AuditSample sample(kMeasuredTiming, manifests, kSampledRouterCount);
  const AuditSample parallel(kMeasuredTiming, manifests, kSampledRouterCount, {}, 8);
  EXPECT_TRUE(std::ranges::equal(sample.get_flows(), parallel.get_flows(), {},
                                 &AuditFlow::fingerprint, &AuditFlow::fingerprint));
  EXPECT_TRUE(std::ranges::equal(sample.get_flows(), parallel.get_flows(), {},
                                 &AuditFlow::is_recorded, &AuditFlow::is_recorded));
  EXPECT_EQ(sample.get_lost_flow_counts(), parallel.get_lost_flow_counts());
  EXPECT_EQ(sample.get_unseen_flow_counts(), parallel.get_unseen_flow_counts());
  return sample;
}

TEST(RouterCounters, CountEveryPacketByContextAndPort) {
  MeasuredNetwork network(kSampledRouterCount, 8);
  network.add_flows(30, {.path = {0, 1}, .port = 1, .is_recorded = false});
  network.add_flows(5, {.path = {1, 0}, .offset_us = 19, .port = 2});
  EpochInputs inputs = network.make_inputs({3});
  inputs.add_drop(inputs.manifests.find(1)->second, 100, 300);
  inputs.add_drop(inputs.manifests.find(1)->second, 200, 400);
  const auto routers =
      read_router_counters(kMeasuredTiming, inputs.make_snapshot(), kSampledRouterCount);
  EXPECT_EQ(routers[0].contexts.at({kNoRouter, 0, 1}).traffic, (TrafficCount{30, 3000}));
  EXPECT_EQ(routers[0].contexts.at({kNoRouter, 0, 1}).boundary_packet_count, 0);
  EXPECT_EQ(routers[0].contexts.at({1, 0, kNoRouter}).boundary_packet_count, 5);
  EXPECT_EQ(routers[0].ports.at("east").ingress, (TrafficCount{30, 3000}));
  EXPECT_EQ(routers[0].ports.at("east").egress, TrafficCount{});
  EXPECT_EQ(routers[0].ports.at("west").egress, (TrafficCount{5, 500}));
  EXPECT_TRUE(routers[0].is_complete);
  EXPECT_FALSE(routers[1].is_complete);
  EXPECT_EQ(routers[1].counted_us, 700);
  EXPECT_EQ(routers[3].counted_us, 0);
}

TEST(AuditSample, FindsWhereAFlowFirstEnteredAndFinallyLeft) {
  MeasuredNetwork network(kSampledRouterCount, 0);
  const uint64_t scrubbed = network.add_flows(1, {.path = {2, 1, kNoRouter, 0, 3}, .port = 2});
  const uint64_t discarded =
      network.add_flows(1, {.path = {0, 1}, .exit = kDiscardHop, .is_recorded = false});
  const uint64_t late = network.add_flows(1, {.path = {0}, .offset_us = 950});
  const AuditSample sample = read_sample(network.make_inputs());
  ASSERT_EQ(sample.get_flows().size(), 3);
  EXPECT_EQ(sample.find_flow(scrubbed)->ingress, 2);
  EXPECT_EQ(sample.find_flow(scrubbed)->egress, 3);
  EXPECT_EQ(sample.get_port_name(sample.find_flow(scrubbed)->ingress_port), "west");
  EXPECT_TRUE(sample.find_flow(scrubbed)->is_recorded);
  EXPECT_TRUE(sample.find_flow(discarded)->is_discarded);
  EXPECT_FALSE(sample.find_flow(discarded)->is_recorded);
  EXPECT_TRUE(sample.find_flow(discarded)->is_interior);
  EXPECT_FALSE(sample.find_flow(late)->is_interior);
  EXPECT_EQ(sample.find_flow(late ^ uint64_t{1} << 63), nullptr);
  EXPECT_TRUE(sample.get_lost_flow_counts().empty());
}

TEST(AuditSample, DistinguishesALossyLinkFromASilentRouter) {
  MeasuredNetwork network(kSampledRouterCount, 0);
  network.add_flows(4, {.path = {0, 1}, .exit = 2});
  const uint64_t fingerprint = network.add_flows(6, {.path = {3, 1}});
  network.add_flows(9, {.path = {0, 3, 1}});
  const AuditSample sample = read_sample(network.make_inputs({3}));
  EXPECT_EQ(sample.get_lost_flow_counts(), (AuditSample::FlowCountsByLink{{{1, 2}, 4}}));
  EXPECT_EQ(sample.find_flow(fingerprint)->ingress, 3);
  EXPECT_EQ(sample.get_unseen_flow_counts()[3], 6);
}

TEST(AuditSample, AFullBufferThinsOnlyTheFlowsThatNoOtherRouterSamples) {
  constexpr size_t kSurgeFlowCount = 3 * router::AuditBuffer::kCapacity;
  MeasuredNetwork network(kSampledRouterCount, 0);
  network.add_flows(100, {.path = {1, 0}});
  network.add_flows(kSurgeFlowCount, {.path = {0}});
  const AuditSample sample = read_sample(network.make_inputs());
  std::array<double, 2> flow_counts{};
  for (const AuditFlow& flow : sample.get_flows()) {
    ASSERT_TRUE(flow.is_recorded);
    ASSERT_EQ(flow.weight, flow.ingress == 0 ? 4 : 1);
    flow_counts.at(flow.ingress) += flow.weight;
  }
  EXPECT_NEAR(flow_counts[0], kSurgeFlowCount, 0.05 * kSurgeFlowCount);
  EXPECT_EQ(flow_counts[1], 100);
  EXPECT_TRUE(sample.get_lost_flow_counts().empty());
}

TEST(AuditSample, FullBuffersUpstreamDoNotMakeATransitRouterTheIngress) {
  constexpr size_t kSurgeFlowCount = 2 * router::AuditBuffer::kCapacity;
  constexpr size_t kTransitFlowCount = 4000;
  MeasuredNetwork network(kSampledRouterCount, 0);
  network.add_flows(kSurgeFlowCount, {.path = {0, 1, 3}});
  network.add_flows(kTransitFlowCount, {.path = {0, 1, 2}});
  network.add_flows(1000, {.path = {2, 1, 0}});
  const AuditSample sample = read_sample(network.make_inputs());
  std::array<double, kSampledRouterCount> ingress_counts{};
  std::array<double, kSampledRouterCount> egress_counts{};
  for (const AuditFlow& flow : sample.get_flows()) {
    ingress_counts.at(flow.ingress) += flow.ingress_weight;
    egress_counts.at(flow.egress) += flow.pair_weight;
  }
  EXPECT_NEAR(ingress_counts[0], kSurgeFlowCount + kTransitFlowCount, 1000);
  EXPECT_EQ(ingress_counts[1], 0);
  EXPECT_EQ(ingress_counts[2], 1000);
  EXPECT_EQ(egress_counts[1], 0);
  EXPECT_NEAR(egress_counts[2], kTransitFlowCount, 500);
}

TEST(AuditSample, AFlowThatEnteredInThePreviousEpochHasNoKnownIngress) {
  MeasuredNetwork network(kSampledRouterCount, 0);
  const uint64_t fingerprint = network.add_flows(1, {.path = {0, 1, 2}, .offset_us = 5});
  EpochInputs inputs = MeasuredNetwork(kSampledRouterCount, 0).make_inputs();
  inputs.manifests.find(2)->second = network.make_inputs().manifests.find(2)->second;
  const AuditSample sample = read_sample(inputs);
  EXPECT_EQ(sample.find_flow(fingerprint)->ingress_weight, 0);
  EXPECT_EQ(sample.find_flow(fingerprint)->pair_weight, 0);
}

TEST(AuditSample, IgnoresManifestsWithoutAConsistentMeasurement) {
  MeasuredNetwork network(kSampledRouterCount, 0);
  for (const RouterId router : {0, 1, 2, 3}) network.add_flows(1, {.path = {router}});
  EpochInputs inputs = network.make_inputs();
  const auto get_list = [&](RouterId router) {
    return inputs.manifests.find(router)->second.mutable_measurement()->mutable_audit_list();
  };
  inputs.manifests.find(0)->second.clear_measurement();
  get_list(1)->set_context_indexes(0, 1);
  get_list(2)->clear_levels();
  const AuditSample sample = read_sample(inputs);
  ASSERT_EQ(sample.get_flows().size(), 1);
  EXPECT_EQ(sample.get_flows()[0].ingress, 3);
}

}  // namespace
}  // namespace flowstitch::collector
