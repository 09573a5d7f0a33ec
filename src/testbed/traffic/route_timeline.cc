#include "testbed/traffic/route_timeline.h"

#include <map>

#include "common/topology/routing.h"

namespace flowstitch::testbed {

RoutePeriod::RoutePeriod(TimeSpan span, const Topology& topology) : span_(span) {
  const Routing routing(topology);
  std::vector<RouterId> hops;
  for (RouterId router = 0; router < topology.get_router_count(); ++router) {
    first_set_indexes_.push_back(static_cast<uint32_t>(hop_sets_.size()));
    hop_sets_.emplace_back();
    std::map<std::vector<RouterId>, uint16_t> numbers = {{{}, 0}};
    for (RouterId target = 0; target < topology.get_router_count(); ++target) {
      const std::span<const RouterId> next_hops = routing.get_next_hops(router, target);
      hops.assign(next_hops.begin(), next_hops.end());
      const auto [entry, is_new] = numbers.try_emplace(hops, numbers.size());
      set_numbers_.push_back(entry->second);
      if (!is_new) continue;
      hop_sets_.push_back(
          {static_cast<uint32_t>(hops_.size()), static_cast<uint32_t>(hops.size())});
      hops_.insert(hops_.end(), hops.begin(), hops.end());
    }
  }
}

RouteTimeline::RouteTimeline(const Scenario& scenario) {
  const auto& changes = scenario.link_changes;
  for (size_t count = 0; count <= changes.size(); ++count) {
    const TimeSpan span = {count == 0 ? 0 : changes[count - 1].time_us,
                           count == changes.size() ? INT64_MAX : changes[count].time_us};
    periods_.emplace_back(span, scenario.build_topology(count));
  }
}

bool RouteTimeline::is_routed(size_t change_count, std::span<const RouterId> path) const {
  const RoutePeriod& period = periods_.at(change_count);
  for (size_t index = 1; index < path.size(); ++index) {
    if (std::ranges::count(period.get_next_hops(path[index - 1], path.back()), path[index]) == 0) {
      return false;
    }
  }
  return true;
}

}  // namespace flowstitch::testbed
