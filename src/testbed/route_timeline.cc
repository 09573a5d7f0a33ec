#include "testbed/route_timeline.h"

namespace flowstitch {

RouteTimeline::RouteTimeline(const Scenario& scenario) {
  const auto& changes = scenario.link_changes;
  for (size_t count = 0; count <= changes.size(); ++count) {
    const TimeSpan span = {count == 0 ? 0 : changes[count - 1].time_us,
                           count == changes.size() ? INT64_MAX : changes[count].time_us};
    periods_.push_back({span, Routing(scenario.build_topology(count))});
  }
}

bool RouteTimeline::is_routed(size_t change_count, std::span<const RouterId> path) const {
  const Routing& routing = periods_.at(change_count).routing;
  for (size_t index = 1; index < path.size(); ++index) {
    if (std::ranges::count(routing.get_next_hops(path[index - 1], path.back()), path[index]) == 0) {
      return false;
    }
  }
  return true;
}

}  // namespace flowstitch
