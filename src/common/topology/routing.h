#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/topology/topology.h"

namespace flowstitch {

// Shortest-path ECMP routes between all routers, over the links that are up. Immutable.
class Routing {
 public:
  explicit Routing(const Topology& topology);

  // Ascending by id. Empty if `router` equals `target` or cannot reach it.
  std::span<const RouterId> get_next_hops(RouterId router, RouterId target) const {
    const TargetRoutes& routes = routes_[target];
    return {routes.next_hops.data() + routes.offsets[router],
            routes.next_hops.data() + routes.offsets[router + 1]};
  }

  // The routers that reach `target`, by ascending distance; the first is `target`.
  std::span<const RouterId> get_routers_by_distance(RouterId target) const {
    return routes_[target].routers_by_distance;
  }

  bool is_reachable(RouterId source, RouterId target) const {
    return source == target || !get_next_hops(source, target).empty();
  }

  size_t get_router_count() const { return routes_.size(); }

 private:
  struct TargetRoutes {
    std::vector<uint32_t> offsets;  // Into next_hops, indexed by router.
    std::vector<RouterId> next_hops;
    std::vector<RouterId> routers_by_distance;
  };

  std::vector<TargetRoutes> routes_;
};

}  // namespace flowstitch
