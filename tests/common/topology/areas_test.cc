#include "common/topology/areas.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/topology/routing.h"

namespace flowstitch {
namespace {

// Routers with areas, whose routing tables are computed one router at a time, as their daemons do.
class AreaNetwork {
 public:
  static constexpr uint64_t kNoRoute = uint64_t{1} << 60;
  static constexpr RouterId kRouterCount = 14;

  explicit AreaNetwork(std::mt19937& random) {
    for (RouterId router = 0; router < kRouterCount; ++router) {
      is_overloaded_.push_back(random() % 10 == 0);
    }
    for (AreaId area = 0; area < 3; ++area) {
      std::vector<RouterId> members;
      for (RouterId router = 0; router < kRouterCount; ++router) {
        flags_[area].push_back({area, 1, random() % 4 != 0, area == 2, random() % 3 == 0});
        if (random() % 2 == 0) members.push_back(router);
      }
      Topology topology;
      for (size_t count = 0; count < 2 * members.size(); ++count) {
        const RouterId first = members[random() % members.size()];
        const RouterId second = members[random() % members.size()];
        if (first == second) continue;
        for (const auto& [source, target] : {std::pair(first, second), std::pair(second, first)}) {
          topology.set_link({source,
                             target,
                             static_cast<uint32_t>(1 + random() % 3),
                             true,
                             is_overloaded_[source],
                             {flags_[area][source]}});
        }
      }
      links_[area] = topology.links;
    }
  }

  Topology unite() const { return {std::vector<std::string>(kRouterCount), unite_areas(links_)}; }

  void remove_random_link(std::mt19937& random) {
    std::vector<Link>& links = links_[random() % 3];
    if (links.empty()) return;
    const Link removed = links[random() % links.size()];
    std::erase_if(links, [&](const Link& link) {
      return std::minmax(link.source, link.target) == std::minmax(removed.source, removed.target);
    });
  }

  std::vector<std::vector<RouterId>> compute_next_hops(RouterId target) const {
    std::vector<AreaId> homes;
    std::vector<AreaId> areas;
    for (const auto& [area, links] : links_) {
      if (std::ranges::count(links, target, &Link::source) == 0) continue;
      areas.push_back(area);
      if (!flags_.at(area)[target].lacks_source_address) homes.push_back(area);
    }
    if (homes.empty() && !areas.empty()) homes = {areas.front()};
    Table table(kRouterCount);
    table[target].cost = 0;
    Costs own(kRouterCount, kNoRoute);
    own[target] = 0;
    const bool is_in_backbone = std::erase(homes, kBackboneArea) > 0;
    add_routes(
        homes, [&](AreaId, RouterId router) { return own[router]; }, table);
    const Table intra = table;
    add_routes(
        {kBackboneArea},
        [&](AreaId, RouterId router) { return is_in_backbone ? own[router] : intra[router].cost; },
        table);
    const Table summarized = table;
    add_routes(
        {1, 2},
        [&](AreaId area, RouterId router) {
          const LinkArea& flags = flags_.at(area)[router];
          if (!flags.is_source_border || summarized[router].cost == kNoRoute) return kNoRoute;
          return flags.has_default_route_only ? 0 : summarized[router].cost;
        },
        table);
    std::vector<std::vector<RouterId>> hops;
    for (const Route& route : table) hops.push_back(route.hops);
    return hops;
  }

 private:
  using Costs = std::vector<uint64_t>;
  struct Route {
    uint64_t cost = kNoRoute;
    std::vector<RouterId> hops;
  };
  using Table = std::vector<Route>;

  // Bellman-Ford from `first_hop`, which the path has just entered, to the cheapest advertisement.
  template <typename GetCost>
  uint64_t compute_cost(AreaId area, RouterId first_hop, const GetCost& get_advertised_cost) const {
    Costs costs(kRouterCount, kNoRoute);
    costs[first_hop] = 0;
    for (int round = 0; round < kRouterCount; ++round) {
      for (const Link& link : links_.at(area)) {
        if (is_overloaded_[link.source]) continue;
        costs[link.target] = std::min(costs[link.target], costs[link.source] + link.weight);
      }
    }
    uint64_t least = kNoRoute;
    for (RouterId router = 0; router < kRouterCount; ++router) {
      least = std::min(least, costs[router] + get_advertised_cost(area, router));
    }
    return least;
  }

  template <typename GetCost>
  void add_routes(const std::vector<AreaId>& areas, const GetCost& get_advertised_cost,
                  Table& table) const {
    const Table preferred = table;
    for (const AreaId area : areas) {
      Table candidates(kRouterCount);
      for (const Link& link : links_.at(area)) {
        const uint64_t cost = link.weight + compute_cost(area, link.target, get_advertised_cost);
        Route& route = candidates[link.source];
        if (cost < route.cost) route = {cost, {}};
        if (cost == route.cost) route.hops.push_back(link.target);
      }
      for (RouterId router = 0; router < kRouterCount; ++router) {
        if (preferred[router].cost == kNoRoute && candidates[router].cost < table[router].cost) {
          table[router] = candidates[router];
        }
      }
    }
  }

  LinksByArea links_;
  std::map<AreaId, std::vector<LinkArea>> flags_;
  std::vector<bool> is_overloaded_;
};

TEST(AreasTest, RoutesMatchEachRoutersOwnCalculationAndReachTheTarget) {
  Routing previous(Topology{std::vector<std::string>(AreaNetwork::kRouterCount), {}});
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const AreaNetwork network(random);
    const Routing routing(network.unite(), previous);
    for (RouterId target = 0; target < AreaNetwork::kRouterCount; ++target) {
      const auto expected = network.compute_next_hops(target);
      for (RouterId source = 0; source < AreaNetwork::kRouterCount; ++source) {
        ASSERT_TRUE(std::ranges::equal(routing.get_next_hops(source, target), expected[source]))
            << "seed " << seed << " from " << source << " to " << target;
        RouterId router = source;
        for (int hop = 0; hop < AreaNetwork::kRouterCount && !expected[router].empty(); ++hop) {
          router = expected[router][random() % expected[router].size()];
        }
        ASSERT_EQ(router, expected[source].empty() ? source : target) << "seed " << seed;
      }
    }
    previous = routing;
  }
}

TEST(AreasTest, UpdatedRoutesEqualNewOnesWhenLinksFailAndReturn) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    AreaNetwork network(random);
    for (int step = 0; step < 10; ++step) {
      const Topology before = network.unite();
      network.remove_random_link(random);
      const Topology after = network.unite();
      for (const auto& [first, second] : {std::pair(before, after), std::pair(after, before)}) {
        const Routing previous(first);
        previous.compute_all_routes({});
        ASSERT_EQ(Routing(second, previous).find_changed_targets(Routing(second), {}),
                  std::vector<RouterId>())
            << "seed " << seed;
      }
    }
  }
}

TEST(AreasTest, LinksHaveAreasOnlyIfTheyDiffer) {
  const std::vector<Link> links = {{0, 1, 5}, {1, 0, 7}, {1, 2, 1, false}};
  EXPECT_EQ(unite_areas({{9, links}}), links);
  EXPECT_EQ(unite_areas({{0, links}, {9, links}}), links);
  EXPECT_EQ(unite_areas({{0, {{0, 1, 5}}}, {9, {{0, 1, 2}}}}),
            (std::vector<Link>{{0, 1, 2, true, false, {{0, 5}, {9, 2}}}}));
}

}  // namespace
}  // namespace flowstitch
