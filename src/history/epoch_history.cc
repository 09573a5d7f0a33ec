#include "history/epoch_history.h"

#include <algorithm>
#include <iterator>

namespace flowstitch {

bool EpochHistory::may_share_path(const Context& first, const Context& second) const {
  if (!is_complete() || first == second) return true;
  return std::ranges::any_of(states, [&](const RoutingStatePointer& state) {
    return state->has_contexts_in_order(first, second) ||
           state->has_contexts_in_order(second, first);
  });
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
