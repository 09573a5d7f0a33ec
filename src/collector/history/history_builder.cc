#include "collector/history/history_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/topology/areas.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxRecentStateCount = 24;

// The changes of all areas that take effect together.
struct NetworkChange {
  int64_t earliest_us = INT64_MAX;
  std::vector<std::pair<AreaId, const AreaChange*>> changes;
};

// Keyed by a time that never goes back within an area, and a rank among its changes at that time.
// The first is every area's initial state.
using NetworkChanges = std::map<std::pair<int64_t, size_t>, NetworkChange>;

NetworkChanges interleave_changes(const std::map<AreaId, AreaTimeline>& timelines) {
  NetworkChanges steps;
  for (const auto& [area, timeline] : timelines) {
    std::pair<int64_t, size_t> key = {INT64_MIN, 0};
    for (const AreaChange& change : timeline.changes) {
      if (&change != &timeline.changes.front()) {
        key = std::max({change.time_us, 0}, std::pair(key.first, key.second + 1));
      }
      NetworkChange& step = steps[key];
      step.earliest_us = std::min(step.earliest_us, change.time_us);
      step.changes.emplace_back(area, &change);
    }
  }
  return steps;
}

void apply_change(const AreaChange& change, std::vector<Link>& links) {
  Topology topology{{}, change.is_whole_state ? std::vector<Link>() : std::move(links)};
  for (const Link& link : change.links) topology.set_link(link);
  links = std::move(topology.links);
}

}  // namespace

HistoryBuilder::HistoryBuilder(const Timing& timing, const Topology& initial_topology,
                               std::vector<bool> is_edge)
    : timing_(timing), initial_topology_(initial_topology), is_edge_(std::move(is_edge)) {}

EpochHistoryPointer HistoryBuilder::build_history(const EpochSnapshot& snapshot) {
  auto history = std::make_shared<EpochHistory>();
  const auto timelines = read_area_timelines(timing_, snapshot, is_edge_.size());
  history->incomplete_reason = find_incomplete_reason(timelines);
  add_periods(snapshot.epoch, timelines, *history);
  if (history->is_complete()) return history;

  if (history->states.empty()) add_state(initial_topology_.links, *history);
  history->periods.clear();
  for (size_t state_index = 0; state_index < history->states.size(); ++state_index) {
    history->periods.push_back(
        {timing_.get_start_us(snapshot.epoch), timing_.get_end_us(snapshot.epoch), state_index});
  }
  return history;
}

std::string HistoryBuilder::find_incomplete_reason(
    const std::map<AreaId, AreaTimeline>& timelines) const {
  std::vector<size_t> area_counts(is_edge_.size());
  std::map<RouterId, AreaId> borders;
  for (const auto& [area, timeline] : timelines) {
    if (!timeline.incomplete_reason.empty()) {
      return timeline.incomplete_reason +
             (timelines.size() > 1 ? fmt::format(" in area {}", area) : "");
    }
    std::vector<bool> is_member(is_edge_.size());
    for (const AreaChange& change : timeline.changes) {
      for (const Link& link : change.links) {
        if (!link.is_up) continue;
        if (!is_member[link.source]) ++area_counts[link.source];
        is_member[link.source] = true;
        if (std::ranges::any_of(link.areas, &LinkArea::is_source_border)) {
          borders[link.source] = area;
        }
      }
    }
  }
  // A border router's other area may have no other router, so the deployment must name one.
  for (const Link& link : initial_topology_.links) {
    if (borders.contains(link.source) && area_counts[link.source] == 1 &&
        area_counts[link.target] == 0) {
      return fmt::format("no topology feed observes an area that borders area {}",
                         borders.at(link.source));
    }
  }
  return {};
}

void HistoryBuilder::add_periods(Epoch epoch, const std::map<AreaId, AreaTimeline>& timelines,
                                 EpochHistory& history) {
  int64_t error_us = 0;
  for (const auto& [area, timeline] : timelines) {
    error_us = std::max(error_us, timeline.time_error_us);
  }
  const int64_t end_us = timing_.get_end_us(epoch) + timing_.get_guard_us();
  const int64_t last_us = end_us + error_us;
  LinksByArea links;
  for (const auto& [key, step] : interleave_changes(timelines)) {
    if (!history.periods.empty()) history.periods.back().end_us = key.first + error_us;
    for (const auto& [area, change] : step.changes) apply_change(*change, links[area]);
    history.periods.push_back(
        {step.earliest_us - error_us, last_us + error_us, add_state(unite_areas(links), history)});
    if (step.earliest_us <= end_us || history.periods.size() == 1)
      history.first_late_state_index = history.states.size();
  }
}

size_t HistoryBuilder::add_state(std::vector<Link> links, EpochHistory& history) {
  std::erase_if(links, [](const Link& link) { return !link.is_up; });
  const auto state_index = static_cast<size_t>(
      std::ranges::find(history.states, links, &RoutingState::get_links) - history.states.begin());
  if (state_index == history.states.size()) history.states.push_back(get_state(std::move(links)));
  return state_index;
}

RoutingStatePointer HistoryBuilder::get_state(std::vector<Link> links) {
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find(recent_states_, links, &RoutingState::get_links);
  if (known != recent_states_.end()) {
    recent_states_.splice(recent_states_.begin(), recent_states_, known);
  } else {
    recent_states_.push_front(std::make_shared<RoutingState>(
        std::move(links), is_edge_, recent_states_.empty() ? nullptr : recent_states_.front()));
    if (recent_states_.size() > kMaxRecentStateCount) recent_states_.pop_back();
  }
  return recent_states_.front();
}

}  // namespace flowstitch::collector
