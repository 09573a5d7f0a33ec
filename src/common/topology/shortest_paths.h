#pragma once

#include <cstdint>
#include <vector>

#include "common/topology/link_graph.h"

namespace flowstitch {

struct ShortestPaths {
  std::vector<uint64_t> distances;            // To the target, indexed by RouterId.
  std::vector<RouterId> routers_by_distance;  // Those that reach the target, which is the first.
};

// Dijkstra's algorithm towards `target`. `incoming_links` is indexed by Link::target.
ShortestPaths find_shortest_paths(const std::vector<std::vector<Link>>& incoming_links,
                                  RouterId target);

}  // namespace flowstitch
