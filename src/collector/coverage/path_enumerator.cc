#include "collector/coverage/path_enumerator.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <numeric>

namespace flowstitch::collector {

namespace {

constexpr size_t kWordBits = 64;

void add_state(std::vector<uint64_t>& states, size_t state_index, size_t state_count) {
  states.resize((state_count + kWordBits - 1) / kWordBits);
  states[state_index / kWordBits] |= uint64_t{1} << state_index % kWordBits;
}

// The last `hop_count` elements of `routers` receive the path from `router` on, which is a shortest
// one in the states of `group`. Returns false once `visit_path` has.
bool visit_longer_paths(EgressRoutes& routes, RouterId router, const StateGroup& group,
                        std::span<RouterId> routers, size_t hop_count,
                        const PathVisitor& visit_path) {
  routers.last(hop_count).front() = router;
  bool continues =
      !routes.is_edge(router) || visit_path({routers.last(hop_count), group.intervals});
  routes.visit_previous_hops(router, group, [&](RouterId previous, const StateGroup& remaining) {
    continues = continues &&
                visit_longer_paths(routes, previous, remaining, routers, hop_count + 1, visit_path);
  });
  return continues;
}

}  // namespace

EgressRoutes::EgressRoutes(const PathEnumerator& enumerator, RouterId egress)
    : enumerator_(enumerator),
      egress_(egress),
      word_count_(enumerator.all_states_.size()),
      common_states_(word_count_) {
  const auto& states = enumerator_.history_->states;
  std::map<const uint64_t*, StateSet> states_by_distances;  // Most states share their distances.
  for (size_t index = 0; index < states.size(); ++index) {
    add_state(states_by_distances[states[index]->get_distances_to(egress).data()], index,
              states.size());
  }
  const std::vector groups(states_by_distances.begin(), states_by_distances.end());
  link_offsets_.resize(states[0]->get_router_count() + 1);
  for (const auto& [link, up_states] : enumerator_.links_) {
    for (const auto& [distances, group_states] : groups) {
      if (distances[link.target] + link.weight != distances[link.source]) continue;
      size_t& link_count = link_offsets_[link.target + 1];
      if (link_count == 0 || link_sources_.back() != link.source) {
        ++link_count;
        link_sources_.push_back(link.source);
        link_states_.resize(link_states_.size() + word_count_);
      }
      const std::span shortest_states = std::span(link_states_).last(word_count_);
      for (size_t word = 0; word < word_count_; ++word) {
        shortest_states[word] |= up_states[word] & group_states[word];
      }
    }
  }
  std::partial_sum(link_offsets_.begin(), link_offsets_.end(), link_offsets_.begin());
}

const StateGroup* EgressRoutes::restrict_group(const StateGroup& group, size_t link) {
  uint64_t kept_bits = 0;
  uint64_t removed_bits = 0;
  for (size_t word = 0; word < word_count_; ++word) {
    common_states_[word] = group.states[word] & link_states_[link * word_count_ + word];
    kept_bits |= common_states_[word];
    removed_bits |= common_states_[word] ^ group.states[word];
  }
  if (kept_bits == 0) return nullptr;
  return removed_bits == 0 ? &group : &find_group(common_states_);
}

const StateGroup& EgressRoutes::find_group(const StateSet& states) {
  StateGroup& group = groups_[states];
  if (!group.states.empty()) return group;
  group.states = states;
  std::vector<TimeInterval> intervals;
  for (size_t index = 0; index < enumerator_.state_intervals_.size(); ++index) {
    if ((states[index / kWordBits] >> index % kWordBits & 1) == 0) continue;
    std::ranges::copy(enumerator_.state_intervals_[index], std::back_inserter(intervals));
  }
  std::ranges::sort(intervals);
  std::vector<TimeInterval>& joined = group.intervals;
  for (const TimeInterval& interval : intervals) {
    if (joined.empty() || interval.first_us > joined.back().last_us) joined.push_back(interval);
    joined.back().last_us = std::max(joined.back().last_us, interval.last_us);
  }
  return group;
}

PathEnumerator::PathEnumerator(const Timing& timing, Epoch epoch, EpochHistoryPointer history,
                               const std::vector<bool>& is_active,
                               const std::vector<bool>& may_be_edge)
    : history_(std::move(history)), state_intervals_(history_->states.size()) {
  const RoutingState& state = *history_->states.front();
  for (RouterId router = 0; router < state.get_router_count(); ++router) {
    is_edge_.push_back(state.is_edge(router) && (may_be_edge.empty() || may_be_edge[router]));
    if (is_edge_[router] && is_active[router]) edge_routers_.push_back(router);
  }
  const auto is_before = [](const Link& left, const Link& right) {
    return std::tie(left.target, left) < std::tie(right.target, right);
  };
  std::map<Link, StateSet, decltype(is_before)> states_by_link;
  const size_t state_count = history_->states.size();
  for (size_t index = 0; index < state_count; ++index) {
    add_state(all_states_, index, state_count);
    for (const Link& link : history_->states[index]->get_links()) {
      if (is_active[link.source]) add_state(states_by_link[link], index, state_count);
    }
  }
  for (auto& [link, states] : states_by_link) links_.push_back({link, std::move(states)});
  const auto clamp_to_epoch = [&](int64_t time_us) {
    return std::clamp(time_us, timing.get_start_us(epoch), timing.get_end_us(epoch) - 1);
  };
  for (const RoutingPeriod& period : history_->periods) {
    state_intervals_[period.state_index].push_back(
        {clamp_to_epoch(period.begin_us - timing.get_guard_us()), clamp_to_epoch(period.end_us)});
  }
}

void PathEnumerator::visit_paths(RouterId egress, const PathVisitor& visit_path) const {
  EgressRoutes routes(*this, egress);
  std::vector<RouterId> routers(history_->states[0]->get_router_count());
  visit_longer_paths(routes, egress, routes.get_all_states(), routers, 1, visit_path);
}

}  // namespace flowstitch::collector
