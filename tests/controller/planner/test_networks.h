// Seeded topologies and demands for the planner's tests and benchmarks.
#pragma once

#include <cmath>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "controller/planner/planner.h"

namespace flowstitch::controller {

struct TestNetwork {
  Topology topology;
  std::vector<Demand> demands;
};

inline Topology make_unlinked_routers(size_t router_count) {
  Topology topology;
  for (size_t router = 0; router < router_count; ++router) {
    topology.router_names.push_back(std::to_string(router));
  }
  return topology;
}

inline void connect_routers(Topology& topology, RouterId first, RouterId second, uint32_t weight,
                            bool is_up = true) {
  topology.set_link({first, second, weight, is_up});
  topology.set_link({second, first, weight, is_up});
}

// A gravity model with lognormal sizes, between the routers from `first_edge_router` on.
inline std::vector<Demand> make_gravity_demands(size_t first_edge_router, size_t router_count,
                                                double total_flow_count, std::mt19937& random) {
  std::lognormal_distribution<double> size_distribution(0, 1);
  std::vector<double> sizes(router_count);
  for (size_t router = first_edge_router; router < router_count; ++router) {
    sizes[router] = size_distribution(random);
  }
  const double scale = total_flow_count / std::pow(std::reduce(sizes.begin(), sizes.end()), 2);
  std::vector<Demand> demands;
  for (RouterId source = first_edge_router; source < router_count; ++source) {
    for (RouterId target = first_edge_router; target < router_count; ++target) {
      if (source == target) continue;
      demands.push_back({source, target, scale * sizes[source] * sizes[target]});
    }
  }
  return demands;
}

// A ring of `site_count` sites with `chord_count` random chords. Each site has one core router per
// plane. Edge routers connect to all core routers of one site; with none, the core has the demands.
struct NetworkShape {
  size_t site_count = 0;
  size_t chord_count = 0;
  size_t plane_count = 1;
  size_t edge_router_count = 0;
  uint32_t max_weight = 1000;
  double flows_per_router = 30'000;
};

inline TestNetwork make_network(const NetworkShape& shape, uint32_t seed) {
  constexpr uint32_t kSiteWeight = 5;
  constexpr uint32_t kAccessWeight = 10;
  std::mt19937 random(seed);
  const size_t core_count = shape.site_count * shape.plane_count;
  const size_t router_count = core_count + shape.edge_router_count;
  Topology topology = make_unlinked_routers(router_count);
  for (size_t index = 0; index < shape.site_count + shape.chord_count; ++index) {
    const size_t site = index % shape.site_count;
    const size_t distance = index < shape.site_count ? 1 : 1 + random() % (shape.site_count - 1);
    const size_t other_site = (site + distance) % shape.site_count;
    const uint32_t weight = 1 + random() % shape.max_weight;
    for (size_t plane = 0; plane < shape.plane_count; ++plane) {
      connect_routers(topology, site * shape.plane_count + plane,
                      other_site * shape.plane_count + plane, weight);
    }
  }
  for (size_t router = 0; router < router_count; ++router) {
    const bool is_core = router < core_count;
    const size_t site = is_core ? router / shape.plane_count : random() % shape.site_count;
    for (size_t core = site * shape.plane_count; core < (site + 1) * shape.plane_count; ++core) {
      if (core == router) continue;
      connect_routers(topology, router, core, is_core ? kSiteWeight : kAccessWeight);
    }
  }
  const double total_flow_count = shape.flows_per_router * static_cast<double>(router_count);
  return {topology, make_gravity_demands(shape.edge_router_count > 0 ? core_count : 0, router_count,
                                         total_flow_count, random)};
}

inline constexpr NetworkShape kHierarchy{
    .site_count = 4, .chord_count = 1, .plane_count = 3, .edge_router_count = 16};
inline constexpr NetworkShape kMesh{.site_count = 12, .chord_count = 4, .max_weight = 3};
inline constexpr double kAmpleBudget = 150'000;
inline constexpr double kTightBudget = 28'000;  // Below the mean flow count per router.

inline TestNetwork fail_link(TestNetwork network, size_t link_index) {
  const Link link = network.topology.links[link_index % network.topology.links.size()];
  connect_routers(network.topology, link.source, link.target, link.weight, false);
  return network;
}

// Routers 0 - 1 - 2.
inline TestNetwork make_line(std::vector<Demand> demands) {
  Topology topology = make_unlinked_routers(3);
  connect_routers(topology, 0, 1, 1);
  connect_routers(topology, 1, 2, 1);
  return {topology, std::move(demands)};
}

inline PlanInput make_plan_input(Planner& planner, const TestNetwork& network, double budget) {
  return {.topology = network.topology,
          .edge_routers = list_edge_routers(network.demands),
          .loads = planner.compute_context_loads(network.topology, network.demands),
          .routers = std::vector<RouterCapacity>(network.topology.get_router_count(), {budget})};
}

// Four planes, with one site per 20 routers.
inline TestNetwork make_benchmark_network(size_t router_count) {
  const size_t site_count = router_count / 20;
  return make_network({.site_count = site_count,
                       .chord_count = site_count * 3 / 2,
                       .plane_count = 4,
                       .edge_router_count = router_count - 4 * site_count},
                      1);
}

}  // namespace flowstitch::controller
