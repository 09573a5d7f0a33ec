#include "common/topology/link_graph.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace flowstitch {

LinkGraph::LinkGraph(size_t router_count, std::span<const Link> links)
    : outgoing_(build_adjacency(router_count, links, &Link::source, &Link::target)),
      incoming_(build_adjacency(router_count, links, &Link::target, &Link::source)),
      is_overloaded_(router_count) {
  for (const Link& link : links) {
    if (link.is_source_overloaded) is_overloaded_[link.source] = 1;
  }
}

LinkGraph::Adjacency LinkGraph::build_adjacency(size_t router_count, std::span<const Link> links,
                                                RouterId Link::*key, RouterId Link::*neighbor) {
  Adjacency adjacency{std::vector<uint32_t>(router_count + 1), std::vector<Neighbor>(links.size())};
  for (const Link& link : links) ++adjacency.offsets[link.*key];
  std::partial_sum(adjacency.offsets.begin(), adjacency.offsets.end(), adjacency.offsets.begin());
  for (size_t index = links.size(); index-- > 0;) {
    const Link& link = links[index];
    adjacency.neighbors[--adjacency.offsets[link.*key]] = {link.*neighbor, link.weight};
  }
  return adjacency;
}

uint32_t LinkGraph::get_weight(RouterId source, RouterId target) const {
  return std::ranges::lower_bound(get_outgoing(source), target, {}, &Neighbor::router)->weight;
}

void LinkGraph::extend_distances(RouterId target, std::vector<uint64_t>& distances) const {
  DistanceQueue queue;
  for (RouterId router = 0; router < get_router_count(); ++router) {
    if (distances[router] < kUnreachableDistance) queue.push(distances[router], router);
  }
  while (!queue.empty()) {
    const auto [distance, router] = queue.pop();
    if (distance != distances[router] || !accepts_traffic(router, target)) continue;
    for (const Neighbor& previous : get_incoming(router)) {
      if (distance + previous.weight < distances[previous.router]) {
        distances[previous.router] = distance + previous.weight;
        queue.push(distance + previous.weight, previous.router);
      }
    }
  }
}

std::vector<uint64_t> LinkGraph::find_distances(RouterId target) const {
  std::vector<uint64_t> distances(get_router_count(), kUnreachableDistance);
  distances[target] = 0;
  extend_distances(target, distances);
  return distances;
}

}  // namespace flowstitch
