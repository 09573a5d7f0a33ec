#include "collector/history/counted_routes.h"

#include <numeric>

namespace flowstitch::collector {
namespace {

std::vector<LinkSets::Ends> list_known_links(const EpochHistory& history,
                                             std::span<const RouterCounters> counters) {
  std::vector<LinkSets::Ends> links;
  const auto add_link = [&](RouterId source, RouterId target) {
    if (std::max(source, target) < counters.size()) links.emplace_back(source, target);
  };
  for (const RouterCounters& router : counters) {
    for (const auto& [context, count] : router.contexts) {
      add_link(context.previous, context.router);
      add_link(context.router, context.next);
    }
  }
  for (const RoutingStatePointer& state : history.states) {
    for (const Link& link : state->get_links()) {
      if (link.source < counters.size() && !counters[link.source].is_complete) {
        add_link(link.source, link.target);
      }
    }
  }
  return links;
}

}  // namespace

CountedRoutes::CountedRoutes(const EpochHistory& history, std::span<const RouterCounters> counters)
    : router_count_(counters.size()),
      ingresses_(router_count_, list_known_links(history, counters)) {
  const RoutingState& state = *history.states.front();
  std::vector<std::vector<uint32_t>> next_links(ingresses_.get_link_count());
  for (const RouterCounters& router : counters) {
    for (const auto& [context, count] : router.contexts) {
      const auto next_link = ingresses_.find_link(context.router, context.next);
      if (!next_link) continue;
      if (const auto link = ingresses_.find_link(context.previous, context.router)) {
        next_links[*link].push_back(*next_link);
      } else if (context.previous == kNoRouter) {
        add_to_set(ingresses_.get_set(*next_link), context.router);
      }
    }
  }
  for (size_t link = 0; link < next_links.size(); ++link) {
    const auto [source, target] = ingresses_.get_ends(link);
    if (!counters[source].is_complete &&
        (source >= state.get_router_count() || state.is_edge(source))) {
      add_to_set(ingresses_.get_set(link), source);
    }
    if (counters[target].is_complete) continue;
    const size_t first_link = ingresses_.get_first_link(target);
    next_links[link].resize(ingresses_.get_first_link(target + 1) - first_link);
    std::iota(next_links[link].begin(), next_links[link].end(), first_link);
  }
  std::vector<uint32_t> links(next_links.size());
  std::iota(links.begin(), links.end(), 0);
  run_worklist(links.size(), links, [&](size_t link, const auto& enqueue) {
    const std::span<const uint64_t> set = ingresses_.get_set(link);
    for (const uint32_t next_link : next_links[link]) {
      if (add_intersection(ingresses_.get_set(next_link), set, set)) enqueue(next_link);
    }
  });
}

std::vector<RouterId> CountedRoutes::find_ingress_routers(const Context& context) const {
  if (context.previous == kNoRouter) return {context.router};
  std::vector<RouterId> routers;
  const auto link = ingresses_.find_link(context.previous, context.router);
  for (RouterId router = 0; link && router < router_count_; ++router) {
    if (is_in_set(ingresses_.get_set(*link), router)) routers.push_back(router);
  }
  return routers;
}

}  // namespace flowstitch::collector
