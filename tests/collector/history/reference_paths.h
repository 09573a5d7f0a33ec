#pragma once

#include <random>
#include <vector>

#include "common/topology/routing.h"

namespace flowstitch::collector {

using RouterPath = std::vector<RouterId>;

inline std::vector<RouterPath> list_reference_paths(const Topology& topology,
                                                    const std::vector<bool>& is_edge) {
  const Routing routing(topology);
  std::vector<RouterPath> paths;
  for (RouterId source = 0; source < is_edge.size(); ++source) {
    for (RouterId target = 0; target < is_edge.size(); ++target) {
      if (!is_edge[source] || !is_edge[target]) continue;
      for (std::vector<RouterPath> stack = {{source}}; !stack.empty();) {
        const RouterPath path = std::move(stack.back());
        stack.pop_back();
        if (path.back() == target) paths.push_back(path);
        for (const RouterId next : routing.get_next_hops(path.back(), target)) {
          stack.emplace_back(path).push_back(next);
        }
      }
    }
  }
  return paths;
}

inline std::vector<Context> list_path_contexts(RouterPath path) {
  path.insert(path.begin(), kNoRouter);
  path.push_back(kNoRouter);
  std::vector<Context> contexts;
  for (size_t index = 2; index < path.size(); ++index) {
    contexts.push_back({path[index - 2], path[index - 1], path[index]});
  }
  return contexts;
}

// Small weights give many equal-cost paths.
inline Link make_random_link(size_t router_count, std::mt19937& random) {
  const auto source = static_cast<RouterId>(random() % router_count);
  const auto target =
      static_cast<RouterId>((source + 1 + random() % (router_count - 1)) % router_count);
  return {source, target, static_cast<uint32_t>(1 + random() % 2), random() % 4 != 0};
}

// Links are asymmetric, and the graph may be disconnected.
inline Topology make_random_topology(size_t router_count, std::mt19937& random) {
  Topology topology{std::vector<std::string>(router_count)};
  for (size_t index = 0; index < 4 * router_count; ++index) {
    topology.set_link(make_random_link(router_count, random));
  }
  return topology;
}

inline std::vector<bool> make_random_edge_flags(size_t router_count, std::mt19937& random) {
  std::vector<bool> is_edge;
  while (is_edge.size() < router_count) is_edge.push_back(random() % 3 != 0);
  return is_edge;
}

}  // namespace flowstitch::collector
