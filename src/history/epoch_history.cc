#include "history/epoch_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch {

bool EpochHistory::explains_context(const Context& context) const {
  const auto has_context = [&](const auto& routes) { return routes->has_context(context); };
  return std::ranges::any_of(states, has_context) || (mixed_routes && has_context(mixed_routes));
}

bool EpochHistory::may_share_path(const Context& first, const Context& second) const {
  if (!is_complete() || first == second) return true;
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

}  // namespace flowstitch
