#include "common/topology/shortest_paths.h"

#include <functional>
#include <queue>

namespace flowstitch {

ShortestPaths find_shortest_paths(const std::vector<std::vector<Link>>& incoming_links,
                                  RouterId target) {
  std::vector<uint64_t> distances(incoming_links.size(), kUnreachableDistance);
  std::vector<RouterId> order;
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
  return {std::move(distances), std::move(order)};
}

}  // namespace flowstitch
