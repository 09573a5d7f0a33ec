#include "testbed/traffic/route_timeline.h"

namespace flowstitch::testbed {

RouterId RouterState::select_next_hop(RouteSelector selector) const {
  const std::span<const RouterId> hops = period->get_next_hops(selector.source, selector.target);
  if (hops.empty()) return kDiscardHop;
  const RouterId next = select_ecmp_hop(hops, selector.ecmp_hash, selector.source);
  bool is_up = true;
  for (const Scenario::LinkChange& change : pending_changes) {
    if (change.kind != LinkChangeKind::kWeight &&
        std::minmax(change.source, change.target) == std::minmax(selector.source, next)) {
      is_up = change.kind == LinkChangeKind::kUp;
    }
  }
  return is_up ? next : kDiscardHop;
}

RouteTimeline::RouteTimeline(const Scenario& scenario)
    : changes_(scenario.link_changes), table_(scenario) {
  for (uint32_t count = 0; count <= changes_.size(); ++count) {
    const TimeSpan span = {count == 0 ? 0 : changes_[count - 1].time_us,
                           count == changes_.size() ? INT64_MAX : changes_[count].time_us};
    periods_.emplace_back(table_, count, span);
  }
  std::vector<int64_t> times_us(scenario.topology.get_router_count());
  for (size_t index = 0; index < changes_.size(); ++index) {
    const uint64_t seed = derive_random(scenario.derive_seed(RandomStream::kConvergence), index);
    for (size_t router = 0; router < times_us.size(); ++router) {
      const int64_t delay_us =
          scenario.convergence_delay.select_delay_us(derive_random(seed, router));
      times_us[router] = std::max(times_us[router], changes_[index].time_us + delay_us);
    }
    adoption_times_us_.push_back(times_us);
    converged_times_us_.push_back(std::ranges::max(times_us));
  }
  adoption_times_us_.emplace_back(times_us.size(), INT64_MAX);
}

PeriodRange RouteTimeline::find_periods(TimeSpan span) const {
  const auto end =
      std::ranges::lower_bound(changes_, span.end_us, {}, &Scenario::LinkChange::time_us);
  return {static_cast<uint32_t>(count_converged_changes(span.begin_us)),
          static_cast<uint32_t>(end - changes_.begin())};
}

RouterState RouteTimeline::get_state(RouterId router, int64_t time_us,
                                     size_t converged_count) const {
  size_t adopted_count = converged_count;
  while (adoption_times_us_[adopted_count][router] <= time_us) ++adopted_count;
  size_t change_count = adopted_count;
  while (periods_[change_count].get_span().end_us <= time_us) ++change_count;
  return {&periods_[adopted_count], changes_.subspan(adopted_count, change_count - adopted_count),
          std::min(adoption_times_us_[adopted_count][router],
                   periods_[change_count].get_span().end_us)};
}

bool RouteTimeline::is_routed_during(TimeSpan span, std::span<const RouterId> path) const {
  for (size_t count = count_converged_changes(span.begin_us);
       count < periods_.size() && periods_[count].get_span().begin_us < span.end_us; ++count) {
    const bool is_skipped = count > 0 && adoption_times_us_[count - 1] == adoption_times_us_[count];
    if (!is_skipped && is_routed(count, path)) return true;
  }
  return false;
}

bool RouteTimeline::is_routed_throughout(TimeSpan span, std::span<const RouterId> path) const {
  size_t count = count_converged_changes(span.begin_us);
  while (count < periods_.size() && periods_[count].get_span().begin_us < span.end_us) {
    if (!is_routed(count++, path)) return false;
  }
  return true;
}

bool RouteTimeline::is_routed(size_t change_count, std::span<const RouterId> path) const {
  if (!std::ranges::all_of(path, is_router)) return false;
  const RoutePeriod& period = periods_.at(change_count);
  for (size_t index = 1; index < path.size(); ++index) {
    if (std::ranges::count(period.get_next_hops(path[index - 1], path.back()), path[index]) == 0) {
      return false;
    }
  }
  return true;
}

}  // namespace flowstitch::testbed
