#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/random.h"
#include "testbed/traffic.h"
#include "topology/routing.h"

namespace flowstitch {

// A time span in which the routes do not change.
struct RoutePeriod {
  TimeSpan span;
  Routing routing;

  // `router` must reach the target and differ from it.
  RouterId select_next_hop(RouteSelector selector, RouterId router) const {
    const std::span<const RouterId> hops = routing.get_next_hops(router, selector.target);
    return hops[scale_fraction(derive_random(selector.ecmp_hash, router), hops.size())];
  }

  // Calls `visit` with each router of the selected path, which must exist.
  template <typename Visitor>
  void visit_routers(RouteSelector selector, const Visitor& visit) const {
    RouterId router = selector.source;
    for (; router != selector.target; router = select_next_hop(selector, router)) visit(router);
    visit(router);
  }
};

// The routes of a scenario over time. A link change moves all traffic at one instant.
class RouteTimeline {
 public:
  explicit RouteTimeline(const Scenario& scenario);

  // The period that contains `time_us`, and all later ones. Periods may be empty.
  std::span<const RoutePeriod> get_periods_from(int64_t time_us) const {
    const auto get_end_us = [](const RoutePeriod& period) { return period.span.end_us; };
    return {std::ranges::upper_bound(periods_, time_us, {}, get_end_us), periods_.end()};
  }

  // Whether `path` is a shortest path after the first `change_count` link changes.
  bool is_routed(size_t change_count, std::span<const RouterId> path) const;

 private:
  std::vector<RoutePeriod> periods_;  // Indexed by the number of preceding link changes.
};

}  // namespace flowstitch
