#include "collector/history/routing_state.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

Routing make_routing(const Topology& topology, const RoutingStatePointer& similar_state) {
  return similar_state ? Routing(topology, similar_state->get_routing()) : Routing(topology);
}

}  // namespace

RoutingState::RoutingState(std::vector<Link> links, std::vector<bool> is_edge,
                           const RoutingStatePointer& similar_state)
    : is_edge_(std::move(is_edge)),
      routing_(make_routing({std::vector<std::string>(is_edge_.size()), std::move(links)},
                            similar_state)) {}

std::vector<RouterId> RoutingState::find_ingress_routers(const Context& context) const {
  const RouterId last = context.next == kNoRouter ? context.router : context.next;
  if (std::max({context.previous, context.router, last}) >= get_router_count()) return {};
  const TargetRoutes& routes = routing_.get_routes(last);
  const auto has_hop = [&](RouterId source, RouterId target) {
    return std::ranges::binary_search(routes.get_next_hops(source), target);
  };
  if (!has_hop(context.previous, context.router) ||
      (context.next != kNoRouter && !has_hop(context.router, context.next))) {
    return {};
  }
  std::vector<RouterId> routers = {context.previous};
  std::vector<bool> is_found(get_router_count());
  for (size_t index = 0; index < routers.size(); ++index) {
    for (const LinkGraph::Neighbor& neighbor : routing_.get_graph().get_incoming(routers[index])) {
      if (is_found[neighbor.router] || !has_hop(neighbor.router, routers[index])) continue;
      is_found[neighbor.router] = true;
      routers.push_back(neighbor.router);
    }
  }
  std::erase_if(routers, [&](RouterId router) { return !is_edge_[router]; });
  std::ranges::sort(routers);
  return routers;
}

}  // namespace flowstitch::collector
