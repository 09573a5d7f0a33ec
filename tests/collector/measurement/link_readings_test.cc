#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "collector/measurement/measured_coverage.h"
#include "tests/collector/measurement/measured_network.h"

namespace flowstitch::collector {
namespace {

pb::LinkReading& add_link_reading(EpochInputs& inputs, RouterId router, RouterId neighbor) {
  pb::LinkReading& link =
      *inputs.manifests.find(router)->second.mutable_link_readings()->add_links();
  link.set_neighbor(neighbor);
  return link;
}

TEST(LinkReadings, ReplaceTheSumsOfContexts) {
  MeasuredNetwork network(2, 40);
  network.add_flows(10, {.path = {0, 1}});
  EpochInputs inputs = network.make_inputs();
  pb::LinkReading& link = add_link_reading(inputs, 0, 1);
  link.set_sent_packet_count(60);
  link.set_sent_byte_count(81'000);
  const auto routers = read_router_counters(kMeasuredTiming, inputs.make_snapshot(), 2);
  EXPECT_EQ(get_link_counts(routers[0]).at(1).sent, (TrafficCount{60, 81'000}));
  EXPECT_EQ(get_link_counts(routers[1]).at(0).received, (TrafficCount{10, 1000}));
}

// Router 0 forwards 100 packets, of which the contexts of router 1 have `context_count`.
std::vector<LinkLoss> find_losses_by_readings(size_t context_count,
                                              std::optional<uint64_t> sent_count,
                                              uint64_t received_count) {
  MeasuredNetwork network(2, 40);
  network.add_flows(context_count, {.path = {0, 1}});
  network.add_flows(100 - context_count, {.path = {0}, .exit = 1});
  EpochInputs inputs = network.make_inputs();
  if (sent_count) add_link_reading(inputs, 0, 1).set_sent_compared_count(*sent_count);
  add_link_reading(inputs, 1, 0).set_received_compared_count(received_count);
  const EpochSnapshot snapshot = inputs.make_snapshot();
  const auto routers = read_router_counters(kMeasuredTiming, snapshot, 2);
  return find_link_losses(AuditSample(kMeasuredTiming, snapshot, 2), routers);
}

TEST(LinkReadings, OriginatedAndTranslatedPacketsDoNotOffsetALoss) {
  EXPECT_EQ(find_losses_by_readings(100, 125, 100), (std::vector<LinkLoss>{{0, 1, 25}}));
  EXPECT_EQ(find_losses_by_readings(100, 500, 100), (std::vector<LinkLoss>{{0, 1, 100}}));
  EXPECT_TRUE(find_losses_by_readings(100, 125, 125).empty());
  EXPECT_TRUE(find_losses_by_readings(100, 125, 126).empty());
}

TEST(LinkReadings, FragmentsThatTheTargetJoinsAreNoLoss) {
  EXPECT_TRUE(find_losses_by_readings(50, 100, 100).empty());
}

// Expected to fail: one packet is lost, and one that was sent near the epoch's end takes its place.
TEST(LinkReadings, APacketNearTheBoundaryHidesALoss) {
  const std::vector<LinkLoss> losses = find_losses_by_readings(99, 99, 99);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(losses.empty()), "losses");
}

TEST(LinkReadings, ContextsAreComparedIfOneEndHasNone) {
  EXPECT_EQ(find_losses_by_readings(70, {}, 100), (std::vector<LinkLoss>{{0, 1, 30}}));
  EXPECT_TRUE(find_losses_by_readings(100, {}, 0).empty());
}

}  // namespace
}  // namespace flowstitch::collector
