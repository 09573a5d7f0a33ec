#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/base/parallel.h"
#include "common/topology/link_graph.h"
#include "common/topology/target_routes.h"
#include "common/topology/topology.h"

namespace flowstitch {

// The IGP's ECMP routes between all routers, over the links that are up. The routes to a target are
// computed on first use. Immutable and thread-safe; copies share all routes.
//
// Forwarding is hop by hop and by target alone. With overloaded routers or areas, the routes are
// not the shortest paths by Link::weight, a prefix of a route need not be a route, and
// reachability is neither symmetric nor transitive.
class Routing {
 public:
  explicit Routing(const Topology& topology);

  // The same routes as Routing(topology). Those that `previous` has computed by then are updated
  // incrementally and share its memory, provided that `previous` or a copy still exists.
  Routing(const Topology& topology, const Routing& previous);

  // Has the same address as in `previous` if it was updated incrementally and did not change.
  const TargetRoutes& get_routes(RouterId target) const {
    const TargetRoutes* routes = ready_routes_[target].load(std::memory_order_acquire);
    return routes != nullptr ? *routes : compute_routes(target);
  }

  // Computes the routes to every target in parallel.
  void compute_all_routes(const ThreadOptions& options) const;

  // The targets towards which some router has other next hops in `other`, ascending. Computes all
  // routes of both. Both must have the same router count.
  std::vector<RouterId> find_changed_targets(const Routing& other,
                                             const ThreadOptions& options) const;

  // Ascending by id. Empty if `router` equals `target` or cannot reach it.
  std::span<const RouterId> get_next_hops(RouterId router, RouterId target) const {
    return get_routes(target).get_next_hops(router);
  }

  // TargetRoutes::get_order, which is topological and not by distance.
  std::span<const RouterId> get_routers_by_distance(RouterId target) const {
    return get_routes(target).get_order();
  }

  bool is_reachable(RouterId source, RouterId target) const {
    return source == target || !get_next_hops(source, target).empty();
  }

  size_t get_router_count() const { return ready_routes_.size(); }

  // The links that are up, sorted by (source, target).
  const std::vector<Link>& get_links() const;
  const LinkGraph& get_graph() const;
  // Without areas, a prefix of a route is a route to its last router.
  bool has_areas() const;

 private:
  struct State;

  const TargetRoutes& compute_routes(RouterId target) const;

  std::shared_ptr<State> state_;
  std::span<std::atomic<const TargetRoutes*>> ready_routes_;  // Part of state_.
};

}  // namespace flowstitch
