#include "coverage/path_enumerator.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <numeric>

namespace flowstitch {

// Walks backwards from one egress router over the links that are shortest in some state.
class PathEnumerator::Search {
 public:
  using StateIndexes = std::vector<size_t>;  // Ascending.

  Search(const PathEnumerator& enumerator, RouterId egress, const PathVisitor& visit_path)
      : enumerator_(enumerator), visit_path_(visit_path) {
    const auto& states = enumerator.history_->states;
    previous_hops_.resize(states.front()->get_router_count());
    routers_.resize(previous_hops_.size());
    for (size_t state_index = 0; state_index < states.size(); ++state_index) {
      const auto distances = states[state_index]->get_distances_to(egress);
      for (const Link& link : states[state_index]->get_links()) {
        if (distances[link.target] + link.weight == distances[link.source]) {
          previous_hops_[link.target][link.source].push_back(state_index);
        }
      }
    }
  }

  void extend_path(RouterId router, size_t hop_count, const StateIndexes& states) {
    const std::span routers = std::span(routers_).last(hop_count);
    routers.front() = router;
    if (enumerator_.history_->states.front()->is_edge(router)) {
      visit_path_({routers, get_intervals(states)});
    }
    StateIndexes common_states;
    for (const auto& [previous, link_states] : previous_hops_[router]) {
      common_states.clear();
      std::ranges::set_intersection(states, link_states, std::back_inserter(common_states));
      if (!common_states.empty()) extend_path(previous, hop_count + 1, common_states);
    }
  }

 private:
  const std::vector<TimeInterval>& get_intervals(const StateIndexes& states) {
    std::vector<TimeInterval>& joined = intervals_[states];
    if (!joined.empty()) return joined;
    std::vector<TimeInterval> intervals;
    for (const size_t state_index : states) {
      std::ranges::copy(enumerator_.state_intervals_[state_index], std::back_inserter(intervals));
    }
    std::ranges::sort(intervals);
    for (const TimeInterval& interval : intervals) {
      if (joined.empty() || interval.first_us > joined.back().last_us) joined.push_back(interval);
      joined.back().last_us = std::max(joined.back().last_us, interval.last_us);
    }
    return joined;
  }

  const PathEnumerator& enumerator_;
  const PathVisitor& visit_path_;
  std::vector<std::map<RouterId, StateIndexes>> previous_hops_;
  std::vector<RouterId> routers_;  // The current path occupies the end.
  std::map<StateIndexes, std::vector<TimeInterval>> intervals_;
};

PathEnumerator::PathEnumerator(const Timing& timing, Epoch epoch, EpochHistoryPointer history)
    : history_(std::move(history)), state_intervals_(history_->states.size()) {
  const RoutingState& state = *history_->states.front();
  for (RouterId router = 0; router < state.get_router_count(); ++router) {
    if (state.is_edge(router)) edge_routers_.push_back(router);
  }
  const auto clamp_to_epoch = [&](int64_t time_us) {
    return std::clamp(time_us, timing.get_start_us(epoch), timing.get_end_us(epoch) - 1);
  };
  for (const RoutingPeriod& period : history_->periods) {
    state_intervals_[period.state_index].push_back(
        {clamp_to_epoch(period.begin_us - timing.get_guard_us()), clamp_to_epoch(period.end_us)});
  }
}

void PathEnumerator::visit_paths(RouterId egress, const PathVisitor& visit_path) const {
  Search::StateIndexes states(history_->states.size());
  std::iota(states.begin(), states.end(), 0);
  Search(*this, egress, visit_path).extend_path(egress, 1, states);
}

}  // namespace flowstitch
