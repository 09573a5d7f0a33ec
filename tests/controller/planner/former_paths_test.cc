#include "controller/planner/former_paths.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/planner/route_cache.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

using OverlapsByContext = std::map<uint64_t, HashRanges>;

// Enumerates every path that continues `path` toward `target`, and compares each pair of contexts.
void add_path_overlaps(const Routing& routing, const RangeAssignment& assignment, RouterId target,
                       std::vector<RouterId> path, OverlapsByContext& overlaps) {
  if (path.back() != target) {
    for (const RouterId next : routing.get_next_hops(path.back(), target)) {
      path.push_back(next);
      add_path_overlaps(routing, assignment, target, path, overlaps);
      path.pop_back();
    }
    return;
  }
  path.push_back(kNoRouter);
  std::vector<Context> contexts;
  for (size_t hop = 1; hop + 1 < path.size(); ++hop)
    contexts.push_back({path[hop - 1], path[hop], path[hop + 1]});
  for (const Context& context : contexts) {
    for (const Context& other : contexts) {
      const HashRanges shared = intersect_ranges(find_context_ranges(assignment, context),
                                                 find_context_ranges(assignment, other));
      if (other != context && !shared.empty())
        overlaps[context.pack()] = unite_ranges(overlaps[context.pack()], shared);
    }
  }
}

OverlapsByContext list_path_overlaps(const std::vector<Topology>& topologies,
                                     const std::vector<Demand>& demands,
                                     const RangeAssignment& assignment) {
  OverlapsByContext overlaps;
  for (const Topology& topology : topologies) {
    const Routing routing(topology);
    for (const Demand& demand : demands)
      add_path_overlaps(routing, assignment, demand.target, {kNoRouter, demand.source}, overlaps);
  }
  return overlaps;
}

// Gives each context 8 random slices of `slice_count`.
RangeAssignment draw_assignment(const ContextGraph& graph, uint64_t slice_count, uint32_t seed) {
  std::mt19937 random(seed);
  const uint64_t width = kHashSpaceSize / slice_count;
  RangeAssignment assignment;
  for (const ContextId id : graph.get_sorted_ids()) {
    HashRanges ranges(8);
    for (HashRange& range : ranges) {
      range.begin = random() % slice_count * width;
      range.end = range.begin + width;
    }
    assignment.push_back({graph.get_context(id), normalize_ranges(ranges)});
  }
  return assignment;
}

TEST(FormerPaths, FindsTheOverlapsOnAllEarlierRoutes) {
  size_t overlap_count = 0;
  for (uint32_t seed = 0; seed < 12; ++seed) {
    TestNetwork network = make_network(seed % 2 == 0 ? kMesh : kHierarchy, seed);
    const std::vector<RouterId> edge_routers = list_edge_routers(network.demands);
    std::vector<Topology> topologies;
    FormerPaths paths;
    RouteCache routes;
    for (int64_t event = 1; event <= 3; ++event) {
      topologies.push_back(network.topology);
      const ContextGraph before = routes.get_graph(network.topology, {edge_routers});
      network = fail_link(network, seed + 7 * event);
      paths.add_route_change(before, routes.get_graph(network.topology, {edge_routers}), event);
    }
    const bool has_equal_slices = seed % 4 < 2;
    const RangeAssignment assignment =
        draw_assignment(routes.get_latest_graph(), has_equal_slices ? 256 : 1000, seed);
    OverlapsByContext former = list_path_overlaps(topologies, network.demands, assignment);
    OverlapsByContext present = list_path_overlaps({network.topology}, network.demands, assignment);
    const ContextGraph& graph = routes.get_latest_graph();
    const IndexedRanges indexed(graph, index_ranges(graph, assignment));
    const RangeAssignment overlaps = paths.find_overlaps(graph, indexed);
    for (const auto& [context, ranges] : assignment) {
      const HashRanges expected = subtract_ranges(former[context.pack()], present[context.pack()]);
      const HashRanges& found = find_context_ranges(overlaps, context);
      EXPECT_EQ(subtract_ranges(expected, found), HashRanges());
      EXPECT_EQ(subtract_ranges(found, has_equal_slices ? former[context.pack()] : ranges),
                HashRanges());
      overlap_count += expected.size();
    }
    paths.keep_changes(4, 5);
    EXPECT_TRUE(paths.find_overlaps(graph, indexed).empty());
  }
  EXPECT_GT(overlap_count, 100);
}

}  // namespace
}  // namespace flowstitch::controller
