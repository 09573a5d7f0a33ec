#pragma once

#include <memory>
#include <vector>

#include "common/topology/routing.h"

namespace flowstitch::collector {

// The routes between the edge routers of one topology. Thread-safe.
class RoutingState {
 public:
  // `links` are sorted by (source, target). `is_edge` is indexed by router. Routes that
  // `similar_state`, which may be null, has computed are updated incrementally.
  RoutingState(std::vector<Link> links, std::vector<bool> is_edge,
               const std::shared_ptr<const RoutingState>& similar_state);

  size_t get_router_count() const { return is_edge_.size(); }
  bool is_edge(RouterId router) const { return is_edge_[router]; }
  // Those that are up.
  const std::vector<Link>& get_links() const { return routing_.get_links(); }
  const Routing& get_routing() const { return routing_; }

  // The edge routers that have a route ending with the hops of `context`, ascending. It needs the
  // routes to one target only, and is valid only without areas. `context.previous` must be a
  // router.
  std::vector<RouterId> find_ingress_routers(const Context& context) const;

 private:
  std::vector<bool> is_edge_;
  Routing routing_;
};

using RoutingStatePointer = std::shared_ptr<const RoutingState>;

}  // namespace flowstitch::collector
