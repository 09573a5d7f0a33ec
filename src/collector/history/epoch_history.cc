#include "collector/history/epoch_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch::collector {

std::vector<RouterId> EpochHistory::find_ingress_routers(const Context& context) const {
  if (context.previous == kNoRouter) return {context.router};
  const auto has_areas = [](const auto& state) { return state->get_routing().has_areas(); };
  if (std::ranges::any_of(states, has_areas))
    return get_route_index().find_ingress_routers(context);
  std::vector<RouterId> routers;
  for (const RoutingStatePointer& state : states) {
    std::vector<RouterId> united;
    std::ranges::set_union(routers, state->find_ingress_routers(context),
                           std::back_inserter(united));
    routers = std::move(united);
  }
  return routers;
}

const RouteIndex& EpochHistory::get_route_index(const ThreadOptions& threads) const {
  std::call_once(index_once_, [&] { index_.emplace(states, threads).remove_unreached_links(); });
  return *index_;
}

}  // namespace flowstitch::collector
