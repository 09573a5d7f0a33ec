#include "collector/history/area_timeline.h"

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "common/protocol/link_states.h"
#include "common/protocol/message.h"
#include "common/protocol/routing_history.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kMaxTimeErrorUs = 86'400 * kSecondUs;

// One object: a period in which one feed process missed no event.
struct Observation {
  uint64_t incarnation = 0;
  int64_t end_us = 0;
  int64_t error_us = 0;
  bool is_earlier = false;  // Of an earlier epoch.
  std::vector<AreaChange> changes;

  int64_t get_begin_us() const { return changes.front().time_us; }
};

struct AreaObjects {
  std::vector<Observation> observations;
  std::set<uint64_t> retracted_incarnations;
  bool is_all_retracted = false;
  std::string error;

  bool is_retracted(const Observation& observation) const {
    return is_all_retracted || retracted_incarnations.contains(observation.incarnation);
  }
};

// Throws InputError.
Observation decode_observation(const pb::RoutingHistory& history, size_t router_count) {
  if (history.format_version() != kFlatHistoryFormatVersion &&
      history.format_version() != kAreaHistoryFormatVersion) {
    throw InputError("routing history has format version {}, expected at most {}",
                     history.format_version(), kAreaHistoryFormatVersion);
  }
  Observation observation{.end_us = history.end_us(), .error_us = history.time_error_us()};
  if (observation.error_us < 0 || observation.error_us > kMaxTimeErrorUs) {
    throw InputError("routing history has time_error_us {}", observation.error_us);
  }
  const auto check_order = [&](int64_t time_us) {
    if (!observation.changes.empty() && time_us < observation.changes.back().time_us) {
      throw InputError("routing history goes back from time {} to {}",
                       observation.changes.back().time_us, time_us);
    }
  };
  const auto add_change = [&](int64_t time_us, const LinkStates& links) {
    check_order(time_us);
    Topology topology;
    apply_links(links, router_count, topology);
    observation.changes.push_back(
        {time_us, observation.changes.empty(), std::move(topology.links)});
  };
  add_change(history.begin_us(), history.initial_links());
  for (int index = 0; index < history.events_size(); ++index) {
    const pb::LinkEvent& event = history.events(index);
    if (index > 0 && event.number() != history.events(index - 1).number() + 1) {
      throw InputError("routing history lacks the event before number {}", event.number());
    }
    add_change(event.time_us(), event.links());
  }
  check_order(history.end_us());
  return observation;
}

// Appends the state of `observation` just before `begin_us`, and its changes up to `end_us`.
void append_changes(const Observation& observation, int64_t begin_us, int64_t end_us,
                    AreaTimeline& timeline) {
  Topology state;
  auto change = observation.changes.begin();
  for (; change != observation.changes.end() &&
         (change->is_whole_state || change->time_us < begin_us);
       ++change) {
    for (const Link& link : change->links) state.set_link(link);
  }
  timeline.changes.push_back({std::min(begin_us, end_us), true, std::move(state.links)});
  for (; change != observation.changes.end() && change->time_us <= end_us; ++change) {
    timeline.changes.push_back(*change);
  }
  timeline.time_error_us = std::max(timeline.time_error_us, observation.error_us);
}

// The fewest observations that span the epoch. Two feeds time one event differently, so each must
// overlap the next by both errors. Two of one process never overlap, and an event may lie between.
std::optional<AreaTimeline> join_observations(const Timing& timing, Epoch epoch,
                                              const AreaObjects& objects) {
  AreaTimeline timeline;
  for (const Observation* previous = nullptr;;) {
    const auto get_margin_us = [&](const Observation& observation) {
      return timing.get_guard_us() + observation.error_us;
    };
    const auto get_handover_us = [&](const Observation& observation) {
      return previous != nullptr ? previous->end_us - previous->error_us - observation.error_us - 1
                                 : timing.get_start_us(epoch) - get_margin_us(observation);
    };
    const Observation* next = nullptr;
    for (const Observation& observation : objects.observations) {
      const Observation* best = next != nullptr ? next : previous;
      if (!observation.is_earlier && !objects.is_retracted(observation) &&
          observation.get_begin_us() <= get_handover_us(observation) &&
          (best == nullptr ||
           observation.end_us - observation.error_us > best->end_us - best->error_us)) {
        next = &observation;
      }
    }
    if (next == nullptr) return std::nullopt;
    const int64_t last_us = timing.get_end_us(epoch) + get_margin_us(*next);
    append_changes(*next, get_handover_us(*next), std::min(last_us, next->end_us), timeline);
    if (next->end_us >= last_us) return timeline;
    previous = next;
  }
}

// The links that are up at `begin_us`, without their area flags. Adds the ends of the links that
// change until `end_us` to `changed_ends`.
std::vector<Link> list_up_links(const Observation& observation, int64_t begin_us, int64_t end_us,
                                std::set<std::pair<RouterId, RouterId>>& changed_ends) {
  AreaTimeline timeline;
  append_changes(observation, begin_us, end_us, timeline);
  for (const AreaChange& change : std::span(timeline.changes).subspan(1)) {
    for (const Link& link : change.links) changed_ends.emplace(link.source, link.target);
  }
  std::vector<Link> links = std::move(timeline.changes.front().links);
  std::erase_if(links, [](const Link& link) { return !link.is_up; });
  for (Link& link : links) link.areas.clear();
  return links;
}

// A feed that sees no change of a link within its time error of some instant knows that link's
// state at the instant. This compares the first and the last instant for which both feeds can.
bool have_contradiction(const Observation& first, const Observation& second) {
  const int64_t window_us = 2 * std::max(first.error_us, second.error_us);
  const int64_t first_us = std::max(first.get_begin_us(), second.get_begin_us());
  const int64_t last_us = std::min(first.end_us, second.end_us) - window_us;
  if (last_us < first_us) return false;
  for (const int64_t begin_us : {first_us, last_us}) {
    std::set<std::pair<RouterId, RouterId>> changed_ends;
    std::vector<Link> differences;
    std::ranges::set_symmetric_difference(
        list_up_links(first, begin_us, begin_us + window_us, changed_ends),
        list_up_links(second, begin_us, begin_us + window_us, changed_ends),
        std::back_inserter(differences));
    for (const Link& link : differences) {
      if (!changed_ends.contains({link.source, link.target})) return true;
    }
  }
  return false;
}

// One of two such feeds is wrong, and nothing tells which until it retracts its history.
bool have_contradicting_feeds(const AreaObjects& objects) {
  std::vector<const Observation*> compared;
  for (const Observation& observation : objects.observations) {
    if (observation.is_earlier || objects.is_retracted(observation)) continue;
    for (const Observation* other : compared) {
      if (other->incarnation != observation.incarnation &&
          have_contradiction(*other, observation)) {
        return true;
      }
    }
    compared.push_back(&observation);
  }
  return false;
}

// Every known state, in no time order.
AreaTimeline make_incomplete_timeline(const AreaObjects& objects) {
  AreaTimeline timeline{.incomplete_reason = "the topology feed has saved no history"};
  bool is_retracted = objects.is_all_retracted;
  for (const Observation& observation : objects.observations) {
    append_changes(observation, observation.is_earlier ? INT64_MAX : observation.get_begin_us(),
                   observation.end_us, timeline);
    if (observation.is_earlier) continue;
    timeline.incomplete_reason = "the topology feed observed only part of the epoch";
    is_retracted |= objects.is_retracted(observation);
  }
  if (is_retracted) {
    timeline.incomplete_reason = "the topology feed found later that it may have missed a change";
  }
  if (!objects.error.empty()) timeline.incomplete_reason = objects.error;
  return timeline;
}

}  // namespace

std::map<AreaId, AreaTimeline> read_area_timelines(const Timing& timing,
                                                   const EpochSnapshot& snapshot,
                                                   size_t router_count) {
  std::map<AreaId, AreaObjects> areas;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind != ObjectKind::kRoutingHistory) continue;
    const bool is_earlier = id.epoch < snapshot.epoch;
    pb::RoutingHistory history;
    try {
      history = parse_proto<pb::RoutingHistory>(content.view());
      AreaObjects& objects = areas[history.area()];
      if (history.format_version() == kHistoryRetractionFormatVersion) {
        objects.is_all_retracted |= !is_earlier;
      } else if (history.is_retraction()) {
        if (!is_earlier) objects.retracted_incarnations.insert(id.incarnation);
      } else {
        Observation& observation =
            objects.observations.emplace_back(decode_observation(history, router_count));
        observation.incarnation = id.incarnation;
        observation.is_earlier = is_earlier;
      }
    } catch (const InputError& error) {
      areas[history.area()].error = error.what();
    }
  }
  if (areas.empty()) areas[kBackboneArea];
  std::map<AreaId, AreaTimeline> timelines;
  for (auto& [area, objects] : areas) {
    std::optional<AreaTimeline> timeline;
    if (have_contradicting_feeds(objects)) {
      objects.error = "two topology feeds disagree about a link";
    } else {
      timeline = join_observations(timing, snapshot.epoch, objects);
    }
    timelines[area] = timeline ? std::move(*timeline) : make_incomplete_timeline(objects);
  }
  return timelines;
}

}  // namespace flowstitch::collector
