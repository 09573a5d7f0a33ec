#include "collector/history/epoch_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch::collector {

bool EpochHistory::has_path_with(const Context& context) const {
  return std::ranges::any_of(states,
                             [&](const auto& state) { return state->has_context(context); });
}

bool EpochHistory::may_share_path(const Context& first, const Context& second) const {
  if ((!is_complete() && !mixed_routes) || first == second) return true;
  const auto has_both = [&](const auto& routes) {
    return routes->has_contexts_in_order(first, second) ||
           routes->has_contexts_in_order(second, first);
  };
  return mixed_routes ? has_both(mixed_routes) : std::ranges::any_of(states, has_both);
}

std::vector<RouterId> EpochHistory::find_ingress_routers(const Context& context) const {
  if (context.previous == kNoRouter) return {context.router};
  std::vector<RouterId> routers;
  for (const RoutingStatePointer& state : states) {
    std::vector<RouterId> united;
    std::ranges::set_union(routers, state->find_ingress_routers(context),
                           std::back_inserter(united));
    routers = std::move(united);
  }
  return routers;
}

}  // namespace flowstitch::collector
