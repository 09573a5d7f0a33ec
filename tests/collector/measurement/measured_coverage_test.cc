#include "collector/measurement/measured_coverage.h"

#include <gtest/gtest.h>

#include "tests/collector/measurement/measured_network.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMeasuredRouterCount = 3;

struct EpochMeasurement {
  explicit EpochMeasurement(const EpochInputs& inputs) : snapshot(inputs.make_snapshot()) {}

  FlowCoverageEstimate estimate_coverage() const {
    return estimate_flow_coverage(kMeasuredTiming, sample, routers).value();
  }

  EpochSnapshot snapshot;
  AuditSample sample{kMeasuredTiming, snapshot, kMeasuredRouterCount};
  std::vector<RouterCounters> routers =
      read_router_counters(kMeasuredTiming, snapshot, kMeasuredRouterCount);
};

TEST(MeasuredCoverage, TheIntervalContainsTheTrueCoverage) {
  constexpr size_t kFlowCount = 2000;
  int hit_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const size_t missing_count = seed * seed / 40;
    MeasuredNetwork network(kMeasuredRouterCount, 4, seed);
    network.add_flows(kFlowCount - missing_count, {.path = {0}});
    network.add_flows(missing_count, {.path = {1, 2}, .is_recorded = false});
    const auto estimate = EpochMeasurement(network.make_inputs()).estimate_coverage();
    const double coverage = 1 - static_cast<double>(missing_count) / kFlowCount;
    hit_count += estimate.lower_limit <= coverage && coverage <= estimate.upper_limit;
    EXPECT_LT(estimate.upper_limit - estimate.lower_limit, 0.3);
  }
  EXPECT_GE(hit_count, 196);
}

TEST(MeasuredCoverage, IgnoresBoundaryFlowsAndTheRoutersOwnTraffic) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(2000, {.path = {1, 2}});
  network.add_flows(50, {.path = {1, 2}, .offset_us = 10, .is_recorded = false});
  network.add_flows(50, {.path = {0, 1}, .exit = kDiscardHop, .is_recorded = false});
  EpochInputs inputs = network.make_inputs();
  inputs.manifests.find(0)->second.mutable_measurement()->clear_audit_list();
  const FlowCoverageEstimate estimate = EpochMeasurement(inputs).estimate_coverage();
  EXPECT_EQ(estimate.sampled_flow_count, 2000);
  EXPECT_EQ(estimate.coverage, 1);
  EXPECT_EQ(estimate.upper_limit, 1);
  EXPECT_NEAR(estimate.lower_limit, 0.996, 0.001);
}

TEST(MeasuredCoverage, TheRecordsThatNoFenceRefusesDoNotCountAsMissing) {
  const auto estimate_with_fence = [](const MeasuredFlow& flow) {
    MeasuredNetwork network(kMeasuredRouterCount, 0);
    network.add_flows(900, {.path = {1, 2}});
    network.add_flows(100, flow);
    EpochInputs inputs = network.make_inputs();
    pb::Measurement& measurement = *inputs.manifests.find(0)->second.mutable_measurement();
    measurement.mutable_audit_list()->clear_record_fingerprints();
    EpochSnapshot snapshot = inputs.make_snapshot();
    for (auto& [id, content] : snapshot.objects) {
      if (id.kind == ObjectKind::kManifest && id.source == 0) id.sequence = 1;
    }
    return estimate_flow_coverage(
               kMeasuredTiming, AuditSample(kMeasuredTiming, snapshot, kMeasuredRouterCount),
               read_router_counters(kMeasuredTiming, snapshot, kMeasuredRouterCount))
        .value();
  };
  for (const MeasuredFlow& flow :
       {MeasuredFlow{.path = {0}}, MeasuredFlow{.path = {1, 0}, .exit = kDiscardHop}}) {
    const FlowCoverageEstimate estimate = estimate_with_fence(flow);
    EXPECT_EQ(estimate.upper_limit, 1);
    EXPECT_LT(estimate.lower_limit, 0.9);
  }
  EXPECT_DOUBLE_EQ(estimate_with_fence({.path = {1, 0}}).coverage, 0.9);
}

TEST(MeasuredCoverage, WidensTheIntervalForFlowsThatOnlyASilentRouterSees) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(3000, {.path = {1, 2}});
  network.add_flows(1000, {.path = {0, 1}});
  network.add_flows(1000, {.path = {0}, .is_recorded = false});
  const auto estimate = EpochMeasurement(network.make_inputs({0})).estimate_coverage();
  EXPECT_EQ(estimate.coverage, 1);
  EXPECT_NEAR(estimate.lower_limit, 0.795, 0.005);
}

TEST(MeasuredCoverage, DoesNotCountFlowsThatARouterOfAnEarlierReleaseMayHoldAsMissing) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(1000, {.path = {0, 1}});
  network.add_flows(1000, {.path = {0, 2}});
  EpochInputs inputs = network.make_inputs();
  inputs.manifests.find(2)->second.clear_measurement();
  const FlowCoverageEstimate estimate = EpochMeasurement(inputs).estimate_coverage();
  EXPECT_EQ(estimate.coverage, 1);
  EXPECT_LT(estimate.lower_limit, 0.5);
}

TEST(MeasuredCoverage, IngressBytesAreUnknownUnlessEveryIngressRouterCountedThem) {
  MeasuredNetwork network(kMeasuredRouterCount, 8);
  network.add_flows(7, {.path = {0, 1, 2}});
  EpochInputs inputs = network.make_inputs({1});
  const auto sum_bytes = [&](const std::vector<RouterId>& edge_routers) {
    return sum_ingress_bytes(EpochMeasurement(inputs).routers, edge_routers);
  };
  EXPECT_EQ(sum_bytes({0, 2}).value().byte_count, 700);
  EXPECT_FALSE(sum_bytes({0, 1, 2}));
  inputs.add_drop(inputs.manifests.find(0)->second, 100, 101);
  EXPECT_FALSE(sum_bytes({2}));
}

TEST(MeasuredCoverage, CountersRevealLinkLossBeyondTheBoundaryPackets) {
  MeasuredNetwork network(kMeasuredRouterCount, 40);
  network.add_flows(100, {.path = {0, 1, 2}});
  network.add_flows(9, {.path = {1}, .exit = 2, .offset_us = 990});
  network.add_flows(3, {.path = {0}, .exit = 1});
  const EpochMeasurement measurement(network.make_inputs());
  EXPECT_EQ(find_link_losses(measurement.sample, measurement.routers),
            (std::vector<LinkLoss>{{0, 1, 3}}));
}

TEST(MeasuredCoverage, CountersTolerateOnlyThePacketsThatMayArriveInAnotherEpoch) {
  for (const auto& [offset_us, is_lost] :
       {std::pair(19, false), {20, true}, {949, true}, {950, false}}) {
    MeasuredNetwork network(kMeasuredRouterCount, 40);
    network.add_flows(1, {.path = {0}, .exit = 1, .offset_us = offset_us});
    const EpochMeasurement measurement(network.make_inputs());
    EXPECT_EQ(!find_link_losses(measurement.sample, measurement.routers).empty(), is_lost)
        << offset_us;
  }
}

TEST(MeasuredCoverage, CountsFlowsThatWereLostOnALinkAsMissing) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(999, {.path = {0, 1}});
  network.add_flows(1, {.path = {0}, .exit = 1, .is_recorded = false});
  EXPECT_DOUBLE_EQ(EpochMeasurement(network.make_inputs()).estimate_coverage().coverage, 0.999);
}

TEST(MeasuredCoverage, IncludesLinkLossThatNeitherTestReveals) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(990, {.path = {0, 1}});
  network.add_flows(10, {.path = {0}, .exit = 1, .is_recorded = false});
  EpochInputs inputs = network.make_inputs();
  inputs.add_drop(inputs.manifests.find(1)->second, 100, 101);  // Its counters prove nothing.
  const EpochMeasurement measurement(inputs);
  EXPECT_TRUE(find_link_losses(measurement.sample, measurement.routers).empty());
  EXPECT_DOUBLE_EQ(measurement.estimate_coverage().coverage, 0.99);
}

TEST(MeasuredCoverage, IngressBytesIncludeLinkLossBelowTheDetectionThreshold) {
  MeasuredNetwork network(kMeasuredRouterCount, 40);
  network.add_flows(100, {.path = {0, 1}, .offset_us = 10});
  network.add_flows(3, {.path = {0}, .exit = 1, .is_recorded = false});
  const EpochMeasurement measurement(network.make_inputs());
  EXPECT_TRUE(find_link_losses(measurement.sample, measurement.routers).empty());
  const std::vector<RouterId> edge_routers = {0, 1};
  EXPECT_EQ(sum_ingress_bytes(measurement.routers, edge_routers).value().byte_count, 10'300);
}

TEST(MeasuredCoverage, CountsTheTimeInWhichAllRoutersWereDownAsMissing) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(3000, {.path = {0, 1}});
  EpochInputs inputs = network.make_inputs();
  for (auto& [router, manifest] : inputs.manifests) {
    manifest.mutable_measurement()->set_end_us(inputs.start_us + 750);
  }
  const FlowCoverageEstimate estimate = EpochMeasurement(inputs).estimate_coverage();
  EXPECT_EQ(estimate.coverage, 0.75);
  EXPECT_LT(estimate.lower_limit, 0.75);
  EXPECT_EQ(estimate.flow_count, 4000);
}

TEST(MeasuredCoverage, TheSampleRevealsLinkLossThatBoundaryPacketsHide) {
  MeasuredNetwork network(kMeasuredRouterCount, 0);
  network.add_flows(100, {.path = {0, 1}, .offset_us = 10});
  network.add_flows(3, {.path = {0}, .exit = 1});
  const EpochMeasurement measurement(network.make_inputs());
  EXPECT_EQ(find_link_losses(measurement.sample, measurement.routers),
            (std::vector<LinkLoss>{{0, 1, 3}}));
}

}  // namespace
}  // namespace flowstitch::collector
