#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/scenario/random.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// A time span in which the routes do not change. It keeps them in a form that fits a CPU cache.
class RoutePeriod {
 public:
  RoutePeriod(TimeSpan span, const Topology& topology);

  TimeSpan get_span() const { return span_; }

  // Empty if `router` is `target` or has no route to it.
  std::span<const RouterId> get_next_hops(RouterId router, RouterId target) const {
    const HopSet hops = hop_sets_[first_set_indexes_[router] + get_set_number(router, target)];
    return {hops_.data() + hops.offset, hops.size};
  }

  bool has_route(RouteSelector selector) const {
    return selector.source == selector.target ||
           get_set_number(selector.source, selector.target) != 0;
  }

  // `router` must reach the target and differ from it.
  RouterId select_next_hop(RouteSelector selector, RouterId router) const {
    const std::span<const RouterId> hops = get_next_hops(router, selector.target);
    return hops[scale_fraction(derive_random(selector.ecmp_hash, router), hops.size())];
  }

  // Calls `visit` with each router of the selected path, which must exist.
  template <typename Visitor>
  void visit_routers(RouteSelector selector, const Visitor& visit) const {
    RouterId router = selector.source;
    for (; router != selector.target; router = select_next_hop(selector, router)) visit(router);
    visit(router);
  }

 private:
  struct HopSet {
    uint32_t offset = 0;  // Into hops_.
    uint32_t size = 0;
  };

  uint16_t get_set_number(RouterId router, RouterId target) const {
    return set_numbers_[router * first_set_indexes_.size() + target];
  }

  TimeSpan span_;
  // A router has few distinct sets of next hops. Its set number 0 is the empty set.
  std::vector<uint16_t> set_numbers_;
  std::vector<uint32_t> first_set_indexes_;  // Into hop_sets_, indexed by router.
  std::vector<HopSet> hop_sets_;
  std::vector<RouterId> hops_;
};

// The routes of a scenario over time. A link change moves all traffic at one instant.
class RouteTimeline {
 public:
  explicit RouteTimeline(const Scenario& scenario);

  // The period that contains `time_us`, and all later ones. Periods may be empty.
  std::span<const RoutePeriod> get_periods_from(int64_t time_us) const {
    const auto get_end_us = [](const RoutePeriod& period) { return period.get_span().end_us; };
    return {std::ranges::upper_bound(periods_, time_us, {}, get_end_us), periods_.end()};
  }

  // Whether `path` is a shortest path after the first `change_count` link changes.
  bool is_routed(size_t change_count, std::span<const RouterId> path) const;

 private:
  std::vector<RoutePeriod> periods_;  // Indexed by the number of preceding link changes.
};

}  // namespace flowstitch::testbed
