#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/traffic/route_table.h"

namespace flowstitch::testbed {

// The routes between two link changes.
class RoutePeriod {
 public:
  // `table` must outlive the period.
  RoutePeriod(const RouteTable& table, uint32_t index, TimeSpan span)
      : table_(&table), index_(index), span_(span) {}

  TimeSpan get_span() const { return span_; }

  // Empty if `router` is `target` or has no route to it.
  std::span<const RouterId> get_next_hops(RouterId router, RouterId target) const {
    return table_->get_next_hops(router, target, index_);
  }

  bool has_route(RouteSelector selector) const {
    return selector.source == selector.target ||
           !get_next_hops(selector.source, selector.target).empty();
  }

  // `router` must reach the target and differ from it.
  RouterId select_next_hop(RouteSelector selector, RouterId router) const {
    return select_ecmp_hop(get_next_hops(router, selector.target), selector.ecmp_hash, router);
  }

  // Calls `visit` with each router of the selected path, which must exist.
  template <typename Visitor>
  void visit_routers(RouteSelector selector, const Visitor& visit) const {
    RouterId router = selector.source;
    for (; router != selector.target; router = select_next_hop(selector, router)) visit(router);
    visit(router);
  }

 private:
  const RouteTable* table_;
  uint32_t index_;
  TimeSpan span_;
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
  RouteTimeline(const RouteTimeline&) = delete;
  RouteTimeline& operator=(const RouteTimeline&) = delete;

  const RouteTable& get_table() const { return table_; }

  // Indexed by the number of preceding link changes. Periods may be empty.
  std::span<const RoutePeriod> get_periods() const { return periods_; }
  // The periods whose routes or link states apply at some router during `span`.
  PeriodRange find_periods(TimeSpan span) const;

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
  RouteTable table_;
  std::vector<RoutePeriod> periods_;
  // By link change, then by router. A last row of INT64_MAX follows.
  std::vector<std::vector<int64_t>> adoption_times_us_;
  std::vector<int64_t> converged_times_us_;  // The last adoption of each link change.
};

}  // namespace flowstitch::testbed
