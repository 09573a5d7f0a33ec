#include "topology/routing.h"

#include <functional>
#include <queue>

namespace flowstitch {
namespace {

constexpr uint64_t kUnreachable = uint64_t{1} << 62;

// Dijkstra's algorithm towards `target`. Appends routers to `order` as their distance is fixed.
std::vector<uint64_t> compute_distances(const std::vector<std::vector<Link>>& incoming_links,
                                        RouterId target, std::vector<RouterId>& order) {
  std::vector<uint64_t> distances(incoming_links.size(), kUnreachable);
  // An entry is distance << 16 | router. A distance is below 2^16 hops * 2^32.
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> queue;
  distances[target] = 0;
  queue.push(target);
  while (!queue.empty()) {
    const auto router = static_cast<RouterId>(queue.top());
    const uint64_t distance = queue.top() >> 16;
    queue.pop();
    if (distance != distances[router]) continue;
    order.push_back(router);
    for (const Link& link : incoming_links[router]) {
      if (distance + link.weight < distances[link.source]) {
        distances[link.source] = distance + link.weight;
        queue.push(distances[link.source] << 16 | link.source);
      }
    }
  }
  return distances;
}

}  // namespace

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
    const std::vector<uint64_t> distances = compute_distances(
        incoming_links, static_cast<RouterId>(target), routes.routers_by_distance);
    routes.offsets.push_back(0);
    for (const std::vector<Link>& links : outgoing_links) {
      for (const Link& link : links) {
        if (distances[link.target] + link.weight == distances[link.source]) {
          routes.next_hops.push_back(link.target);
        }
      }
      routes.offsets.push_back(static_cast<uint32_t>(routes.next_hops.size()));
    }
  }
}

}  // namespace flowstitch
