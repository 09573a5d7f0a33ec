#include "common/topology/statistics.h"

#include <algorithm>
#include <numeric>

namespace flowstitch {

size_t count_components(const Topology& topology) {
  std::vector<RouterId> parents(topology.get_router_count());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](RouterId router) {
    while (parents[router] != router) router = parents[router] = parents[parents[router]];
    return router;
  };
  size_t component_count = parents.size();
  for (const Link& link : topology.links) {
    const RouterId source_root = find_root(link.source);
    const RouterId target_root = find_root(link.target);
    parents[source_root] = target_root;
    if (source_root != target_root) --component_count;
  }
  return component_count;
}

size_t count_asymmetric_links(const Topology& topology) {
  return std::ranges::count_if(topology.links, [&](const Link& link) {
    return link.weight < topology.find_link(link.target, link.source)->weight;
  });
}

}  // namespace flowstitch
