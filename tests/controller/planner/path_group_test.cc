#include <gtest/gtest.h>

#include <set>

#include "controller/planner/overlap.h"
#include "controller/planner/route_cache.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

using RouterPaths = std::multiset<std::vector<RouterId>>;

void add_routed_paths(const Routing& routing, RouterId target, std::vector<RouterId> path,
                      RouterPaths& paths) {
  if (path.back() == target) paths.insert(path);
  for (const RouterId next_hop : routing.get_next_hops(path.back(), target)) {
    path.push_back(next_hop);
    add_routed_paths(routing, target, path, paths);
    path.pop_back();
  }
}

// `path` has the routers downstream of `node`.
void add_walks_to_node(const ContextGraph& graph, const PathGroup& group, PathNode node,
                       const std::vector<RouterId>& path, RouterPaths& paths) {
  for (const PathStep& step : group.get_steps_to(node)) {
    const Context& context = graph.get_context(step.id);
    EXPECT_EQ(context.next, path.empty() ? kNoRouter : path.front());
    EXPECT_LT(step.tail, node);
    std::vector<RouterId> longer = path;
    longer.insert(longer.begin(), context.router);
    if (context.previous == kNoRouter) {
      EXPECT_EQ(step.tail, context.router);
      paths.insert(longer);
    } else {
      EXPECT_EQ(group.node_routers[step.tail], context.previous);
      add_walks_to_node(graph, group, step.tail, longer, paths);
    }
  }
}

// A grid with few distinct weights has many paths of equal cost.
Topology make_random_grid(RouterId side, uint32_t seed) {
  std::mt19937 random(seed);
  Topology topology;
  for (int router = 0; router < side * side; ++router)
    topology.router_names.push_back(std::to_string(router));
  for (RouterId router = 0; router < side * side; ++router) {
    for (const int offset : {1, int{side}}) {
      const auto other = static_cast<RouterId>(router + offset);
      if (other >= side * side || random() % 8 == 0) continue;
      topology.set_link({router, other, static_cast<uint32_t>(1 + random() % 4)});
      topology.set_link({other, router, static_cast<uint32_t>(1 + random() % 4)});
    }
  }
  return topology;
}

// The first and last third of the rows are areas, whose borders are the rows next to the backbone.
void add_areas(RouterId side, Topology& topology) {
  const int top_border = side / 3;
  const int bottom_border = side - 1 - top_border;
  for (Link& link : topology.links) {
    const int row = link.source / side;
    const int other_row = link.target / side;
    const AreaId area = std::min(row, other_row) < top_border      ? 1
                        : std::max(row, other_row) > bottom_border ? 2
                                                                   : kBackboneArea;
    link.areas = {{area, link.weight, row == top_border || row == bottom_border}};
  }
}

TEST(PathGroup, WalksAreTheRoutedPathsAndShareSteps) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    Topology topology = make_random_grid(14, seed);
    if (seed % 2 == 1) add_areas(14, topology);
    if (seed % 4 >= 2) {
      for (Link& link : topology.links) link.is_source_overloaded = link.source % 11 == seed % 11;
    }
    if (seed % 3 == 2) {
      for (Link& link : topology.links) link.is_up = (link.source < 42) == (link.target < 42);
    }
    PathEndpoints endpoints{.local_routers = {1}};
    for (RouterId router = 0; router < topology.get_router_count(); ++router) {
      if (router % 5 != 0) endpoints.edge_routers.push_back(router);
    }
    RouteCache routes(/*thread_count=*/3);
    const ContextGraph& graph = routes.get_graph(topology, endpoints);
    ASSERT_GT(graph.get_path_groups().size(), 1);
    RouterPaths walks;
    size_t step_count = 0;
    for (const PathGroup& group : graph.get_path_groups()) {
      step_count += group.steps.size();
      for (const PathNode node : group.egress_nodes)
        add_walks_to_node(graph, group, node, {}, walks);
    }
    RouterPaths expected;
    size_t unshared_count = 0;
    for (const RouterId target : endpoints.edge_routers) {
      unshared_count += graph.list_contexts_toward(target).size();
      for (const RouterId source : endpoints.edge_routers) {
        if (source != target || source == 1)
          add_routed_paths(graph.get_routing(), target, {source}, expected);
      }
    }
    EXPECT_TRUE(walks == expected);
    EXPECT_LT(2 * step_count, unshared_count);
  }
}

// The star's group has as many steps as contexts, and the grid's has more.
TEST(PathGroup, UnitedMasksEqualThoseOfEachTarget) {
  Topology star{{"0", "1", "2", "3"}};
  for (RouterId leaf = 1; leaf < 4; ++leaf) {
    star.set_link({0, leaf});
    star.set_link({leaf, 0});
  }
  for (const Topology& topology : {star, make_random_grid(6, 1)}) {
    PathEndpoints endpoints;
    for (RouterId router = 1; router < topology.get_router_count(); ++router)
      endpoints.edge_routers.push_back(router);
    if (topology == star) endpoints.edge_routers.pop_back();
    RouteCache routes;
    const ContextGraph& graph = routes.get_graph(topology, endpoints);
    EXPECT_EQ(graph.get_path_groups()[0].steps.size() > graph.get_routed_count(), topology != star);
    SliceMasks masks;
    for (int id = 0; id < static_cast<int>(graph.get_routed_count()); ++id)
      masks.push_back(SliceMask::make_interval(id % kSliceCount, id % kSliceCount + 1));
    SliceMasks expected(masks.size());
    for (const RouterId target : endpoints.edge_routers) {
      SliceMasks vertex_masks(graph.get_vertex_count());
      for (const ContextId id : graph.list_contexts_toward(target)) {
        const auto [tail, head] = graph.get_arc(id);
        expected[id] |= vertex_masks[head];
        vertex_masks[tail] |= vertex_masks[head] | masks[id];
      }
    }
    EXPECT_TRUE(unite_path_masks(graph, masks, Direction::kDownstream) == expected);
  }
}

}  // namespace
}  // namespace flowstitch::controller
