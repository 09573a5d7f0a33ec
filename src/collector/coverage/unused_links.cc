#include "collector/coverage/unused_links.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace flowstitch::collector {
namespace {

bool may_have_used_neighbor(const RouterRecording& router, RouterId neighbor) {
  const auto has_neighbor = [neighbor](uint32_t hops) {
    const Context context = unpack_hops(kNoRouter, hops);
    return context.previous == neighbor || context.next == neighbor;
  };
  return !router.has_observed_all || std::ranges::any_of(router.observed_hops, has_neighbor) ||
         std::ranges::any_of(router.context_keys, has_neighbor, &ContextKey::hops);
}

RoutingStatePointer make_state_with_links(const RoutingStatePointer& state,
                                          std::vector<Link> links) {
  if (links == state->get_links()) return state;
  std::vector<bool> is_edge(state->get_router_count());
  for (RouterId router = 0; router < is_edge.size(); ++router)
    is_edge[router] = state->is_edge(router);
  return std::make_shared<RoutingState>(std::move(links), std::move(is_edge), state);
}

}  // namespace

EpochHistoryPointer remove_unused_new_links(const EpochHistoryPointer& history,
                                            const EpochRecordings& recordings) {
  if (history->first_late_state_index >= history->states.size()) return history;
  const std::span states(history->states);
  const auto get_ends = [](const Link& link) { return std::pair(link.source, link.target); };
  const auto is_unused_new_link = [&](const Link& link) {
    const auto has_link = [&](const RoutingStatePointer& state) {
      return std::ranges::binary_search(state->get_links(), get_ends(link), {}, get_ends);
    };
    return std::ranges::none_of(states.first(history->first_late_state_index), has_link) &&
           !may_have_used_neighbor(recordings.routers[link.source], link.target) &&
           !may_have_used_neighbor(recordings.routers[link.target], link.source);
  };
  if (std::ranges::none_of(states.subspan(history->first_late_state_index),
                           [&](const RoutingStatePointer& state) {
                             return std::ranges::any_of(state->get_links(), is_unused_new_link);
                           })) {
    return history;
  }
  auto result = std::make_shared<EpochHistory>();
  result->incomplete_reason = history->incomplete_reason;
  for (RoutingPeriod period : history->periods) {
    const RoutingStatePointer& state = history->states[period.state_index];
    std::vector<Link> links = state->get_links();
    std::erase_if(links, is_unused_new_link);
    period.state_index =
        std::ranges::find(result->states, links, &RoutingState::get_links) - result->states.begin();
    if (period.state_index == result->states.size())
      result->states.push_back(make_state_with_links(state, std::move(links)));
    result->periods.push_back(period);
  }
  return result;
}

}  // namespace flowstitch::collector
