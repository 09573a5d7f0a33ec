#include "admin/discovery/igp_network.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/common/formats/input_error.h"

namespace flowstitch {
namespace {

using Names = std::vector<std::string>;

struct TestLink {
  IgpId source = 0;
  IgpId target = 0;
  uint32_t cost = 10;
  uint32_t reverse_cost = 10;
};

AreaDatabase make_area(IgpId own_id, const std::vector<TestLink>& links) {
  AreaDatabase area{own_id};
  for (const auto& [source, target, cost, reverse_cost] : links) {
    area.lsas[{false, source, source}].links.insert({LsaLink::Type::kRouter, target, cost});
    area.lsas[{false, target, target}].links.insert({LsaLink::Type::kRouter, source, reverse_cost});
  }
  return area;
}

IgpNetwork make_network(const std::vector<TestLink>& links, IgpRouterNames hostnames) {
  IgpNetwork network{.igp = Igp::kIsis, .hostnames = std::move(hostnames)};
  network.add_database({{kBackboneArea, make_area(1, links)}});
  return network;
}

Names list_links(const Topology& topology) {
  Names links;
  for (const Link& link : topology.links) {
    links.push_back(fmt::format("{}>{} {}", topology.router_names[link.source],
                                topology.router_names[link.target], link.weight));
  }
  std::ranges::sort(links);
  return links;
}

KnownNetwork discover_line() {
  const DiscoveredNetwork line =
      merge_networks(make_network({{1, 2}, {2, 3}}, {{1, "a"}, {2, "b"}, {3, "c"}}), {}, {});
  return {line.topology, {}, line.names};
}

TEST(IgpNetworkTest, TakesTheReachableRoutersWithTheLeastCostOfEachDirection) {
  const IgpNetwork network =
      make_network({{1, 2, 5, 0}, {1, 2, 7, 7}, {8, 9}}, {{1, "a"}, {2, "b"}, {8, "failed"}});
  const DiscoveredNetwork result = merge_networks(network, {}, {});
  EXPECT_EQ(result.names, (IgpRouterNames{{1, "a"}, {2, "b"}}));
  EXPECT_EQ(list_links(result.topology), (Names{"a>b 5", "b>a 1"}));
  EXPECT_THROW(make_network({{8, 9}}, {}), Error);
}

TEST(IgpNetworkTest, ARouterWithoutAUniqueHostnameIsNamedByItsId) {
  const IgpNetwork network = make_network({{1, 2}, {2, 3}, {3, 4}, {4, 5}},
                                          {{1, "debian"}, {2, "debian"}, {4, "d"}, {5, "\xFF"}});
  EXPECT_EQ(merge_networks(network, {}, {}).topology.router_names,
            (Names{"0000.0000.0001", "0000.0000.0002", "0000.0000.0003", "d", "0000.0000.0005"}));
}

TEST(IgpNetworkTest, AKnownRouterKeepsItsNameAndANewOneCannotTakeIt) {
  KnownNetwork known = discover_line();
  known.rename_router("c", "z");
  const IgpNetwork network =
      make_network({{1, 2}, {2, 3}, {3, 4}}, {{1, "other"}, {2, "b"}, {3, "c"}, {4, "a"}});
  EXPECT_EQ(merge_networks(network, known, {}).topology.router_names,
            (Names{"a", "b", "z", "0000.0000.0004"}));
}

TEST(IgpNetworkTest, ARouterWithANewIdAndItsFormerHostnameIsTheSameRouter) {
  const IgpNetwork network = make_network({{1, 2}, {2, 7}}, {{7, "c"}});
  const DiscoveredNetwork result = merge_networks(network, discover_line(), {});
  EXPECT_EQ(result.names, (IgpRouterNames{{1, "a"}, {2, "b"}, {7, "c"}}));
  EXPECT_TRUE(result.warnings.empty());
}

TEST(IgpNetworkTest, ARouterThatIsDownIsRetiredOnlyOnRequest) {
  const IgpNetwork network = make_network({{1, 2, 20, 20}}, {});
  const DiscoveredNetwork kept = merge_networks(network, discover_line(), {});
  EXPECT_EQ(list_links(kept.topology), (Names{"a>b 20", "b>a 20", "b>c 10", "c>b 10"}));
  EXPECT_EQ(kept.names, discover_line().names);
  EXPECT_EQ(kept.warnings.size(), 1);
  const DiscoveredNetwork retired = merge_networks(network, discover_line(), {"c"});
  EXPECT_EQ(retired.topology.router_names, (Names{"a", "b"}));
  EXPECT_FALSE(retired.names.contains(3));
  expect_input_error([&] { merge_networks(network, discover_line(), {"x"}); }, "\"x\" is neither");
}

TEST(IgpNetworkTest, WarnsUntilADaemonOfEachAreaOfABorderRouterIsRead) {
  AreaDatabase area = make_area(1, {{1, 2}});
  area.lsas[{false, 2, 2}].is_border = true;
  IgpNetwork network;
  network.add_database({{1, area}});
  EXPECT_EQ(merge_networks(network, {}, {}).warnings.size(), 1);
  network.add_database({{kBackboneArea, make_area(3, {{2, 3}})}});
  const DiscoveredNetwork result = merge_networks(network, {}, {});
  EXPECT_TRUE(result.warnings.empty());
  EXPECT_EQ(result.topology.router_names, (Names{"0.0.0.1", "0.0.0.2", "0.0.0.3"}));
}

}  // namespace
}  // namespace flowstitch
