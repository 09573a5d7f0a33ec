#include <gtest/gtest.h>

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

// Both routers count 100 packets, of which the receiver finds 30 with an initial TTL.
TEST(LinkReadings, OriginatedPacketsDoNotOffsetALoss) {
  const auto find_losses = [](bool has_sender_reading, uint64_t sent_initial_ttl_count) {
    MeasuredNetwork network(2, 40);
    network.add_flows(100, {.path = {0, 1}});
    EpochInputs inputs = network.make_inputs();
    if (has_sender_reading)
      add_link_reading(inputs, 0, 1).set_sent_initial_ttl_count(sent_initial_ttl_count);
    add_link_reading(inputs, 1, 0).set_received_initial_ttl_count(30);
    const EpochSnapshot snapshot = inputs.make_snapshot();
    const auto routers = read_router_counters(kMeasuredTiming, snapshot, 2);
    return find_link_losses(AuditSample(kMeasuredTiming, snapshot, 2), routers);
  };
  EXPECT_EQ(find_losses(true, 5), (std::vector<LinkLoss>{{0, 1, 25}}));
  EXPECT_TRUE(find_losses(true, 30).empty());
  EXPECT_TRUE(find_losses(true, 31).empty());
  EXPECT_TRUE(find_losses(false, 0).empty());
}

}  // namespace
}  // namespace flowstitch::collector
