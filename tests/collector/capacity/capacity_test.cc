// tests/cluster/test_capacity.py compares the routes with the true traffic.
#include <gtest/gtest.h>

#include "collector/capacity/traffic_loads.h"
#include "collector/capacity/traffic_matrix.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kEpochUs = Timing().epoch_us;

TEST(LinkLoadsTest, CountsEachLinkOnceAtTheRouterThatCountedLonger) {
  const RouterCounters source{
      kEpochUs, true, {{{kNoRouter, 0, 1}, {{10, 1000}}}, {{1, 0, kDiscardHop}, {{1, 40}}}}};
  const RouterCounters target{kEpochUs, true, {{{0, 1, kNoRouter}, {{9, 900}}}}};
  const RouterCounters idle{kEpochUs, true};
  const RouterCounters restarted{kEpochUs / 2, false, {{{kNoRouter, 0, 1}, {{5, 500}}}}};
  TrafficLoads loads;
  const auto add_epoch = [&](Epoch epoch, const std::vector<RouterCounters>& routers) {
    list_load_entries(epoch, routers, std::bind_front(&TrafficLoads::add_entry, &loads));
  };
  add_epoch(1, std::vector{restarted, target});
  EXPECT_EQ(loads.list_links().at({0, 1}).inexact_epoch_count, 0);
  add_epoch(2, std::vector{source, target});
  add_epoch(3, std::vector{idle, idle});
  add_epoch(4, std::vector{restarted, RouterCounters{}});
  const auto links = loads.list_links();
  ASSERT_EQ(links.size(), 1);
  const TrafficLoad& load = links.at({0, 1});
  EXPECT_EQ(load.traffic, (TrafficCount{24, 2400}));
  EXPECT_EQ(load.complete_bytes, 1900);
  EXPECT_EQ(load.complete_epoch_count, 3);
  EXPECT_EQ(load.inexact_epoch_count, 1);
  EXPECT_EQ(load.peak_bytes, 1000);
  EXPECT_EQ(load.peak_epoch, 2);
}

TEST(PortLoadsTest, FollowsThePortCountersInsteadOfTheProcess) {
  const RouterCounters without_process{.ports = {{"p", {{1, 100}, {}, kEpochUs, true}}}};
  const RouterCounters without_filter{kEpochUs, true, {}, {{"p", {{1, 20}, {}, kEpochUs / 2}}}};
  TrafficLoads loads;
  const auto add_entry = std::bind_front(&TrafficLoads::add_entry, &loads);
  list_load_entries(1, std::vector{without_process}, add_entry);
  list_load_entries(2, std::vector{without_filter}, add_entry);
  const TrafficLoad& load = loads.get_ports().at(0).at("p").ingress;
  EXPECT_EQ(load.traffic, (TrafficCount{2, 120}));
  EXPECT_EQ(load.complete_bytes, 100);
}

TEST(TrafficMatrixTest, AveragesWeightsOverCountedTimeAndListsIdleEdgeRouters) {
  const Deployment deployment{.routers = {{"a"},
                                          {"b"},
                                          {"idle"},
                                          {.name = "core", .is_edge = false},
                                          {.name = "retired", .retired_epoch = 1}}};
  const std::vector<AuditFlow> flows{
      {.weight = 256, .ingress = 0, .egress = 1, .pair_weight = 256, .is_interior = true},
      {.weight = 256, .ingress = 0, .egress = 1, .pair_weight = 256, .is_interior = true},
      {.weight = 256, .ingress = 0, .egress = 3},
      {.ingress = 3, .egress = 1, .is_from_router = true}};
  TrafficMatrix matrix(deployment);
  const auto add_entry = std::bind_front(&TrafficMatrix::add_entry, &matrix);
  list_matrix_entries(1, flows, std::vector(5, RouterCounters{kEpochUs}), add_entry);
  list_matrix_entries(2, {}, std::vector(5, RouterCounters{kEpochUs / 2}), add_entry);
  const std::vector<MatrixEntry> entries = matrix.list_entries();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].demand.flow_count, 512);
  EXPECT_EQ(entries[0].sample_count, 2);
  EXPECT_EQ(entries[1].demand.source, 2);
  EXPECT_EQ(entries[1].demand.flow_count, 0);
}

TEST(TrafficMatrixTest, OmitsTheEpochsInWhichNoRouterCouldSampleAPair) {
  const Deployment deployment{.routers = {{"a"}, {"b"}, {"c"}, {"d"}}};
  const auto make_flow = [](RouterId ingress, RouterId egress, double weight) {
    return AuditFlow{.weight = weight,
                     .ingress = ingress,
                     .egress = egress,
                     .pair_weight = weight,
                     .is_interior = true};
  };
  TrafficMatrix matrix(deployment);
  const auto add_entry = std::bind_front(&TrafficMatrix::add_entry, &matrix);
  std::vector routers(4, RouterCounters{kEpochUs});
  list_matrix_entries(1, std::vector{make_flow(0, 1, 8), make_flow(1, 3, 4), make_flow(2, 2, 2)},
                      routers, add_entry);
  // Only c counts, which lies between b and d.
  routers[0] = routers[1] = routers[3] = {};
  for (const Epoch epoch : {2, 3, 4}) {
    list_matrix_entries(epoch, std::vector{make_flow(1, 3, 4), make_flow(2, 2, 2)}, routers,
                        add_entry);
  }
  const std::vector<MatrixEntry> entries = matrix.list_entries();
  ASSERT_EQ(entries.size(), 3);
  for (size_t index = 0; index < entries.size(); ++index) {
    EXPECT_DOUBLE_EQ(entries[index].demand.flow_count, 8 >> index);
    EXPECT_EQ(entries[index].incomplete_epoch_count, index < 2 ? 3 : 0);
  }
}

}  // namespace
}  // namespace flowstitch::collector
