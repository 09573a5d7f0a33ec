#include "testbed/traffic/waypoints.h"

#include <array>
#include <numeric>
#include <utility>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kWaypointCandidateCount = 8;

// Finds out whether a router is on a route of a pair in any period.
class RouteSearch {
 public:
  explicit RouteSearch(const RouteTable& table)
      : table_(table), search_numbers_(table.get_router_count()) {}

  // Most routers are not even on a mixture of the periods' routes, which takes one search.
  bool is_on_route(const Demand& demand, RouterId router, PeriodRange periods) {
    if (!is_on_mixed_route(demand, router, periods)) return false;
    const uint32_t middle = std::midpoint(periods.first, periods.last);
    return periods.first == periods.last || is_on_route(demand, router, {periods.first, middle}) ||
           is_on_route(demand, router, {middle + 1, periods.last});
  }

 private:
  bool is_on_mixed_route(const Demand& demand, RouterId router, PeriodRange periods) {
    search_numbers_[demand.source] = search_numbers_[demand.target] = ++search_number_;
    pending_routers_.assign(1, demand.source);
    while (!pending_routers_.empty() && search_numbers_[router] != search_number_) {
      const RouterId current = pending_routers_.back();
      pending_routers_.pop_back();
      table_.visit_next_hops(current, demand.target, periods, [&](std::span<const RouterId> hops) {
        for (const RouterId next : hops) {
          if (std::exchange(search_numbers_[next], search_number_) == search_number_) continue;
          pending_routers_.push_back(next);
        }
      });
    }
    return search_numbers_[router] == search_number_;
  }

  const RouteTable& table_;
  uint64_t search_number_ = 0;
  std::vector<uint64_t> search_numbers_;  // Of the last search that visited each router.
  std::vector<RouterId> pending_routers_;
};

}  // namespace

std::vector<RouterId> draw_waypoints(const Scenario& scenario, const RouteTable& table) {
  const size_t router_count = table.get_router_count();
  RandomSequence random(scenario.derive_seed(RandomStream::kWaypoints));
  RouteSearch search(table);
  std::vector<RouterId> waypoints(router_count * router_count, kNoRouter);
  for (const Demand& demand : scenario.demands) {
    std::array<RouterId, kWaypointCandidateCount> candidates;
    for (RouterId& id : candidates) id = static_cast<RouterId>(random.draw_index(router_count));
    for (const RouterId router : candidates) {
      if (search.is_on_route(demand, router, table.get_all_periods())) continue;
      waypoints[demand.source * router_count + demand.target] = router;
      break;
    }
  }
  return waypoints;
}

}  // namespace flowstitch::testbed
