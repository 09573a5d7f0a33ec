#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/scenario/random.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// The shortest paths between two link changes, in a form that fits a CPU cache.
class RoutePeriod {
 public:
  RoutePeriod(TimeSpan span, const Topology& topology);

  TimeSpan get_span() const { return span_; }
  size_t get_max_path_length() const { return max_path_length_; }  // In routers.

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
  size_t max_path_length_ = 1;
  // A router has few distinct sets of next hops. Its set number 0 is the empty set.
  std::vector<uint16_t> set_numbers_;
  std::vector<uint32_t> first_set_indexes_;  // Into hop_sets_, indexed by router.
  std::vector<HopSet> hop_sets_;
  std::vector<RouterId> hops_;
};

// How one router forwards at some time.
struct RouterState {
  const RoutePeriod* period = nullptr;                    // The routes that it has adopted.
  std::span<const Scenario::LinkChange> pending_changes;  // In effect, but not adopted yet.
  int64_t end_us = 0;                                     // When either member changes next.

  // The next hop of selector.source, which must be this router and differ from the target. Returns
  // kDiscardHop if there is no route, or if the route uses a link that is down.
  RouterId select_next_hop(RouteSelector selector) const;
};

// The routes of a scenario over time. Each router adopts the link changes in order, each after a
// convergence delay of its own.
class RouteTimeline {
 public:
  // `scenario` must outlive the timeline.
  explicit RouteTimeline(const Scenario& scenario);

  // Indexed by the number of preceding link changes. Periods may be empty.
  std::span<const RoutePeriod> get_periods() const { return periods_; }
  size_t get_max_path_length() const;

  // The number of link changes that every router has adopted at `time_us`.
  size_t count_converged_changes(int64_t time_us) const {
    return std::ranges::upper_bound(converged_times_us_, time_us) - converged_times_us_.begin();
  }

  // `converged_count` is count_converged_changes of `time_us` or of an earlier time.
  RouterState get_state(RouterId router, int64_t time_us, size_t converged_count) const;

  // Whether `path` is a shortest path after the first `change_count` link changes.
  bool is_routed(size_t change_count, std::span<const RouterId> path) const;
  // Whether `path` is a shortest path under all routes that some router may use during `span`.
  bool is_routed_throughout(TimeSpan span, std::span<const RouterId> path) const;
  // Whether `path` is a shortest path under routes that some router may use during `span`.
  bool is_routed_during(TimeSpan span, std::span<const RouterId> path) const;

 private:
  std::span<const Scenario::LinkChange> changes_;
  std::vector<RoutePeriod> periods_;
  // By link change, then by router. A last row of INT64_MAX follows.
  std::vector<std::vector<int64_t>> adoption_times_us_;
  std::vector<int64_t> converged_times_us_;  // The last adoption of each link change.
};

}  // namespace flowstitch::testbed
