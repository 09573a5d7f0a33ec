#include "controller/planner/path_sample.h"

#include <iterator>
#include <random>

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr double kSampledPathsPerRouter = 16;

// Returns false if the last of `routers` cannot reach `target`.
bool extend_route(const Routing& routing, RouterId target, std::minstd_rand& random,
                  std::vector<RouterId>& routers) {
  if (!routing.is_reachable(routers.back(), target)) return false;
  while (routers.back() != target) {
    const std::span<const RouterId> next_hops = routing.get_next_hops(routers.back(), target);
    routers.push_back(next_hops[random() % next_hops.size()]);
  }
  return true;
}

ContextPath list_path_contexts(const ContextGraph& graph, std::span<const RouterId> routers,
                               RouterId exit_hop) {
  ContextPath path;
  for (size_t index = 0; index < routers.size(); ++index) {
    path.push_back(
        graph.find_context({index == 0 ? kNoRouter : routers[index - 1], routers[index],
                            index + 1 == routers.size() ? exit_hop : routers[index + 1]}));
  }
  return path;
}

void add_pair_paths(const ContextGraph& graph, const Routing& routing, const Demand& pair,
                    std::minstd_rand& random, PathSample& sample) {
  std::vector<RouterId> routers = {pair.source};
  if (!extend_route(routing, pair.target, random, routers)) return;
  sample.planned_paths.push_back(list_path_contexts(graph, routers, kNoRouter));
  if (sample.planned_paths.size() % 2 == 0) {
    routers.resize(1 + random() % routers.size());
    sample.unplanned_paths.push_back(list_path_contexts(graph, routers, kDiscardHop));
    return;
  }
  routers.resize(1);
  const auto waypoint = static_cast<RouterId>(random() % graph.get_router_count());
  if (extend_route(routing, waypoint, random, routers) &&
      extend_route(routing, pair.target, random, routers)) {
    sample.unplanned_paths.push_back(list_path_contexts(graph, routers, kNoRouter));
  }
}

}  // namespace

PathSample draw_path_sample(const ContextGraph& graph, const Routing& routing,
                            const TrafficMatrix& matrix) {
  const std::vector<RouterId>& edge_routers = graph.get_endpoints().edge_routers;
  const auto sum_flows = [&](const PathGroup& group) {
    double count = 0;
    for (const RouterId target : group.targets) {
      for (const RouterId source : edge_routers) count += matrix.get_flow_count(source, target);
    }
    return count;
  };
  double total_count = 0;
  for (const double count : map_path_groups(graph, sum_flows)) total_count += count;
  PathSample sample;
  if (total_count == 0) return sample;
  const double paths_per_flow =
      kSampledPathsPerRouter * static_cast<double>(graph.get_router_count()) / total_count;
  const auto draw_paths = [&](const PathGroup& group) {
    const std::vector<RouterId>& targets = group.targets;
    PathSample part;
    std::minstd_rand random(targets.empty() ? 1 : targets[0] + 1);
    double due_path_count = 0.5;  // Systematic sampling: one path per equal share of the flows.
    for (const RouterId target : targets) {
      for (const RouterId source : edge_routers) {
        due_path_count += paths_per_flow * matrix.get_flow_count(source, target);
        while (due_path_count >= 1) {
          add_pair_paths(graph, routing, {source, target}, random, part);
          due_path_count -= 1;
        }
      }
    }
    return part;
  };
  for (PathSample& part : map_path_groups(graph, draw_paths)) {
    std::ranges::move(part.planned_paths, std::back_inserter(sample.planned_paths));
    std::ranges::move(part.unplanned_paths, std::back_inserter(sample.unplanned_paths));
  }
  return sample;
}

double compute_uncovered_share(const std::vector<ContextPath>& paths, const SliceMasks& masks) {
  double slice_count = 0;
  for (const ContextPath& path : paths) {
    SliceMask covered_mask;
    for (const ContextId id : path) covered_mask |= masks[id];
    slice_count += (~covered_mask).count_slices();
  }
  return paths.empty() ? 0 : slice_count / kSliceCount / static_cast<double>(paths.size());
}

}  // namespace flowstitch::controller
