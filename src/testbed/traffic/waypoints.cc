#include "testbed/traffic/waypoints.h"

#include <algorithm>
#include <array>
#include <set>

#include "common/topology/shortest_paths.h"
#include "testbed/scenario/random.h"

namespace flowstitch::testbed {
namespace {

using WaypointCandidates = std::array<RouterId, 8>;  // A rejected candidate becomes kNoRouter.

// Indexed by target, then by source.
std::vector<std::vector<uint64_t>> compute_all_distances(const Topology& topology) {
  std::vector<std::vector<Link>> incoming_links(topology.get_router_count());
  for (const Link& link : topology.links) {
    if (link.is_up) incoming_links[link.target].push_back(link);
  }
  std::vector<std::vector<uint64_t>> distances;
  for (RouterId target = 0; target < topology.get_router_count(); ++target) {
    distances.push_back(find_shortest_paths(incoming_links, target).distances);
  }
  return distances;
}

void reject_routed_candidates(const Topology& topology, const std::vector<Demand>& demands,
                              std::vector<WaypointCandidates>& candidates) {
  const std::vector<std::vector<uint64_t>> distances = compute_all_distances(topology);
  for (size_t index = 0; index < demands.size(); ++index) {
    const RouterId source = demands[index].source;
    const std::vector<uint64_t>& target_distances = distances[demands[index].target];
    for (RouterId& router : candidates[index]) {
      if (router != kNoRouter &&
          distances[router][source] + target_distances[router] == target_distances[source]) {
        router = kNoRouter;
      }
    }
  }
}

}  // namespace

std::vector<RouterId> draw_waypoints(const Scenario& scenario) {
  const size_t router_count = scenario.topology.get_router_count();
  RandomSequence random(scenario.derive_seed(RandomStream::kWaypoints));
  std::vector<WaypointCandidates> candidates(scenario.demands.size());
  for (WaypointCandidates& routers : candidates) {
    for (RouterId& router : routers)
      router = static_cast<RouterId>(random.draw_index(router_count));
  }
  std::set<std::vector<Link>> visited_states;
  for (size_t count = 0; count <= scenario.link_changes.size(); ++count) {
    const Topology topology = scenario.build_topology(count);
    if (!visited_states.insert(topology.links).second) continue;
    reject_routed_candidates(topology, scenario.demands, candidates);
  }
  std::vector<RouterId> waypoints(router_count * router_count, kNoRouter);
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Demand& demand = scenario.demands[index];
    const auto waypoint = std::ranges::find_if(candidates[index], is_router);
    if (waypoint == candidates[index].end()) continue;
    waypoints[demand.source * router_count + demand.target] = *waypoint;
  }
  return waypoints;
}

}  // namespace flowstitch::testbed
