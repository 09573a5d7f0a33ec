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

  // Calls `visit` with each Context of the selected path; with none if there is no route.
  template <typename Visitor>
  void visit_contexts(RouteSelector selector, const Visitor& visit) const {
    if (!routing.is_reachable(selector.source, selector.target)) return;
    RouterId previous = kNoRouter;
    RouterId router = selector.source;
    while (router != selector.target) {
      const std::span<const RouterId> hops = routing.get_next_hops(router, selector.target);
      const uint64_t fraction = derive_random(selector.ecmp_hash, router);
      const RouterId next = hops[scale_fraction(fraction, hops.size())];
      visit(Context{previous, router, next});
      previous = router;
      router = next;
    }
    visit(Context{previous, router, kNoRouter});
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
