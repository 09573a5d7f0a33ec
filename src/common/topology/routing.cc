#include "common/topology/routing.h"

#include "common/topology/shortest_paths.h"

namespace flowstitch {

Routing::Routing(const Topology& topology) : routes_(topology.get_router_count()) {
  std::vector<std::vector<Link>> incoming_links(routes_.size());
  std::vector<std::vector<Link>> outgoing_links(routes_.size());
  for (const Link& link : topology.links) {
    if (!link.is_up) continue;
    incoming_links[link.target].push_back(link);
    outgoing_links[link.source].push_back(link);
  }
  for (size_t target = 0; target < routes_.size(); ++target) {
    TargetRoutes& routes = routes_[target];
    ShortestPaths paths = find_shortest_paths(incoming_links, static_cast<RouterId>(target));
    routes.routers_by_distance = std::move(paths.routers_by_distance);
    routes.offsets.push_back(0);
    for (const std::vector<Link>& links : outgoing_links) {
      for (const Link& link : links) {
        if (paths.distances[link.target] + link.weight == paths.distances[link.source]) {
          routes.next_hops.push_back(link.target);
        }
      }
      routes.offsets.push_back(static_cast<uint32_t>(routes.next_hops.size()));
    }
  }
}

}  // namespace flowstitch
