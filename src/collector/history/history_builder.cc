#include "collector/history/history_builder.h"

#include <algorithm>
#include <utility>

#include "common/protocol/format_versions.h"
#include "common/protocol/history_retraction.h"
#include "common/protocol/link_states.h"
#include "common/protocol/message.h"
#include "common/protocol/routing.pb.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxRecentStateCount = 24;
constexpr int64_t kMaxTimeErrorUs = 86'400 * kSecondUs;

pb::RoutingHistory parse_feed_history(const StoredObject& object) {
  auto feed_history = parse_proto<pb::RoutingHistory>(object.content.view());
  if (feed_history.format_version() != kRoutingHistoryFormatVersion) {
    throw InputError("routing history has format version {}, expected {}",
                     feed_history.format_version(), kRoutingHistoryFormatVersion);
  }
  return feed_history;
}

bool is_retraction(const StoredObject& object) {
  return parse_proto<pb::RoutingHistory>(object.content.view()).format_version() ==
         kHistoryRetractionFormatVersion;
}

Topology read_last_topology(const StoredObject& object, size_t router_count) {
  const pb::RoutingHistory feed_history = parse_feed_history(object);
  Topology topology;
  apply_links(feed_history.initial_links(), router_count, topology);
  for (const auto& event : feed_history.events()) {
    apply_links(event.links(), router_count, topology);
  }
  return topology;
}

}  // namespace

HistoryBuilder::HistoryBuilder(const Timing& timing, const Topology& initial_topology,
                               std::vector<bool> is_edge)
    : timing_(timing), initial_topology_(initial_topology), is_edge_(std::move(is_edge)) {}

EpochHistoryPointer HistoryBuilder::build_history(const EpochSnapshot& snapshot) {
  auto history = std::make_shared<EpochHistory>();
  try {
    bool is_observed = false;
    bool is_spanned = false;
    bool is_retracted = false;
    for (const StoredObject& object : snapshot.objects) {
      if (object.id.kind != ObjectKind::kRoutingHistory) continue;
      if (is_retraction(object)) {
        is_retracted = is_retracted || object.id.epoch == snapshot.epoch;
        continue;
      }
      if (object.id.epoch < snapshot.epoch) {
        add_period(read_last_topology(object, is_edge_.size()), 0, 0, *history);
        continue;
      }
      is_observed = true;
      is_spanned = add_feed_history(object, *history) || is_spanned;
    }
    if (is_retracted)
      throw InputError("the topology feed found later that it may have missed a change");
    if (!is_observed) throw InputError("the topology feed has saved no history");
    if (!is_spanned) throw InputError("the topology feed observed only part of the epoch");
    return history;
  } catch (const InputError& error) {
    history->incomplete_reason = error.what();
  }

  if (history->states.empty()) add_period(initial_topology_, 0, 0, *history);
  history->periods.clear();
  for (size_t state_index = 0; state_index < history->states.size(); ++state_index) {
    history->periods.push_back(
        {timing_.get_start_us(snapshot.epoch), timing_.get_end_us(snapshot.epoch), state_index});
  }
  return history;
}

bool HistoryBuilder::add_feed_history(const StoredObject& object, EpochHistory& history) {
  const pb::RoutingHistory feed_history = parse_feed_history(object);
  const int64_t error_us = feed_history.time_error_us();
  if (error_us < 0 || error_us > kMaxTimeErrorUs) {
    throw InputError("routing history has time_error_us {}", error_us);
  }
  const int64_t margin_us = timing_.get_guard_us() + error_us;
  const int64_t first_us = timing_.get_start_us(object.id.epoch) - margin_us;
  const int64_t last_us = timing_.get_end_us(object.id.epoch) + margin_us;
  Topology topology;
  apply_links(feed_history.initial_links(), is_edge_.size(), topology);
  int64_t begin_us = feed_history.begin_us();
  const auto end_period = [&](int64_t end_us) {
    if (end_us < begin_us) {
      throw InputError("routing history goes back from time {} to {}", begin_us, end_us);
    }
    if (end_us >= first_us && begin_us <= last_us) {
      add_period(topology, std::max(begin_us, first_us) - error_us,
                 std::min(end_us, last_us) + error_us, history);
    }
    begin_us = end_us;
  };
  for (int index = 0; index < feed_history.events_size(); ++index) {
    const pb::LinkEvent& event = feed_history.events(index);
    if (index > 0 && event.number() != feed_history.events(index - 1).number() + 1) {
      throw InputError("routing history lacks the event before number {}", event.number());
    }
    end_period(event.time_us());
    apply_links(event.links(), is_edge_.size(), topology);
  }
  end_period(feed_history.end_us());
  return feed_history.begin_us() <= first_us && feed_history.end_us() >= last_us;
}

void HistoryBuilder::add_period(const Topology& topology, int64_t begin_us, int64_t end_us,
                                EpochHistory& history) {
  std::vector<Link> links = topology.links;
  std::erase_if(links, [](const Link& link) { return !link.is_up; });
  const auto state_index = static_cast<size_t>(
      std::ranges::find(history.states, links, &RoutingState::get_links) - history.states.begin());
  if (state_index == history.states.size()) history.states.push_back(get_state(std::move(links)));
  history.periods.push_back({begin_us, end_us, state_index});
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
