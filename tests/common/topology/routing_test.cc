#include "common/topology/routing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace flowstitch {
namespace {

using NextHopTable = std::vector<std::vector<std::vector<RouterId>>>;  // By target and router.

// Floyd-Warshall, with no overloaded router as an intermediate one.
NextHopTable compute_reference_hops(const Topology& topology) {
  constexpr uint64_t kInfinity = uint64_t{1} << 60;
  const size_t count = topology.get_router_count();
  std::vector distances(count, std::vector(count, kInfinity));
  std::vector<bool> is_overloaded(count);
  for (size_t router = 0; router < count; ++router) distances[router][router] = 0;
  for (const Link& link : topology.links) {
    if (!link.is_up) continue;
    distances[link.source][link.target] = link.weight;
    if (link.is_source_overloaded) is_overloaded[link.source] = true;
  }
  for (size_t via = 0; via < count; ++via) {
    for (size_t source = 0; source < count && !is_overloaded[via]; ++source) {
      for (size_t target = 0; target < count; ++target) {
        distances[source][target] =
            std::min(distances[source][target], distances[source][via] + distances[via][target]);
      }
    }
  }
  NextHopTable hops(count, std::vector<std::vector<RouterId>>(count));
  for (size_t target = 0; target < count; ++target) {
    for (const Link& link : topology.links) {
      if (link.is_up && (link.target == target || !is_overloaded[link.target]) &&
          link.weight + distances[link.target][target] == distances[link.source][target]) {
        hops[target][link.source].push_back(link.target);
      }
    }
  }
  return hops;
}

void check_routes(const TargetRoutes& routes, const std::vector<std::vector<RouterId>>& expected) {
  size_t reaching_count = 1;
  for (RouterId router = 0; router < expected.size(); ++router) {
    ASSERT_TRUE(std::ranges::equal(routes.get_next_hops(router), expected[router]))
        << "from " << router << " to " << routes.get_target();
    if (!expected[router].empty()) ++reaching_count;
  }
  ASSERT_EQ(routes.get_order().size(), reaching_count);
  ASSERT_EQ(routes.get_order().front(), routes.get_target());
  std::vector<bool> is_listed(expected.size());
  for (const RouterId router : routes.get_order()) {
    ASSERT_FALSE(is_listed[router]);
    for (const RouterId hop : expected[router]) ASSERT_TRUE(is_listed[hop]);
    is_listed[router] = true;
  }
}

void change_random_link(Topology& topology, uint32_t max_weight, std::mt19937& random) {
  const auto source = static_cast<RouterId>(random() % topology.get_router_count());
  const auto target = static_cast<RouterId>(random() % topology.get_router_count());
  const auto weight = static_cast<uint32_t>(1 + random() % max_weight);
  if (topology.links.size() < 3 * topology.get_router_count()) {
    if (source == target) return;
    topology.set_link({source, target, weight});
    if (random() % 8 != 0) topology.set_link({target, source, weight});
    return;
  }
  Link& link = topology.links[random() % topology.links.size()];
  if (random() % 16 == 0) {
    link.is_source_overloaded = !link.is_source_overloaded;
  } else if (random() % 2 == 0) {
    link.is_up = !link.is_up;
  } else {
    link.weight = weight;
  }
}

TEST(RoutingTest, MatchesTheReferenceThroughRandomChanges) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const uint32_t max_weight = std::array{1U, 3U, 100U, UINT32_MAX}[seed % 4];
    Topology topology{std::vector<std::string>(seed % 10 == 0 ? 140 : 2 + random() % 30), {}};
    for (size_t count = 0; count < 1.4 * topology.get_router_count(); ++count) {
      change_random_link(topology, max_weight, random);
    }
    Routing previous(topology);
    NextHopTable previous_hops = compute_reference_hops(topology);
    for (int step = 0; step < 40; ++step) {
      for (size_t count = 1 + random() % 4; count > 0; --count) {
        change_random_link(topology, max_weight, random);
      }
      const Routing routing(topology, previous);
      const NextHopTable hops = compute_reference_hops(topology);
      const std::vector<RouterId> changed_targets = routing.find_changed_targets(previous, {2});
      for (RouterId target = 0; target < hops.size(); ++target) {
        const TargetRoutes& routes = routing.get_routes(target);
        ASSERT_NO_FATAL_FAILURE(check_routes(routes, hops[target]));
        std::vector<RouterId> changed_routers;
        for (RouterId router = 0; router < hops.size(); ++router) {
          if (hops[target][router] != previous_hops[target][router]) {
            changed_routers.push_back(router);
          }
        }
        ASSERT_EQ(routes.find_changed_routers(previous.get_routes(target)), changed_routers);
        ASSERT_EQ(std::ranges::binary_search(changed_targets, target), !changed_routers.empty());
        ASSERT_EQ(&routes == &previous.get_routes(target), changed_routers.empty());
      }
      previous = routing;
      previous_hops = hops;
    }
  }
}

TEST(RoutingTest, ComputesRoutesAfterThePreviousRoutingIsDestroyed) {
  Topology topology{{"a", "b", "c"}, {{0, 1, 1}, {0, 2, 1}, {1, 2, 1}}};
  auto previous = std::make_unique<Routing>(topology);
  previous->compute_all_routes({2});
  topology.set_link({0, 2, 1, false});
  const Routing routing(topology, *previous);
  previous.reset();
  check_routes(routing.get_routes(2), {{1}, {2}, {}});
}

TEST(RoutingTest, HoldsMoreNextHopsThanFitOneBlock) {
  constexpr RouterId kSpineCount = 70;
  constexpr RouterId kRouterCount = 1500;
  Topology topology{std::vector<std::string>(kRouterCount), {}};
  for (RouterId source = 0; source < kRouterCount; ++source) {
    for (RouterId target = 0; target < kRouterCount; ++target) {
      if ((source < kSpineCount) != (target < kSpineCount)) {
        topology.links.push_back({source, target, 1});
      }
    }
  }
  const Routing routing(topology);
  for (RouterId spine = 1; spine < kSpineCount; ++spine) {
    ASSERT_EQ(routing.get_next_hops(spine, 0).size(), kRouterCount - kSpineCount);
    ASSERT_EQ(routing.get_next_hops(spine, 0).back(), kRouterCount - 1);
  }
}

}  // namespace
}  // namespace flowstitch
