#include "collector/coverage/path_enumerator.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "collector/coverage/bit_ranges.h"

namespace flowstitch::collector {
namespace {

// Most groups recur for other egress routers, so they are kept up to this count.
constexpr size_t kMaxKeptGroupCount = 16'384;

}  // namespace

EpochRoutes::EpochRoutes(const Timing& timing, Epoch epoch, EpochHistoryPointer history,
                         std::vector<bool> is_active, const std::vector<bool>& may_be_edge)
    : history_(std::move(history)),
      is_active_(std::move(is_active)),
      state_intervals_(history_->states.size()) {
  const RoutingState& state = *history_->states.front();
  for (RouterId router = 0; router < get_router_count(); ++router) {
    const bool is_edge =
        state.is_edge(router) && is_active_[router] && (may_be_edge.empty() || may_be_edge[router]);
    is_edge_.push_back(is_edge ? 1 : 0);
    if (is_edge) edge_routers_.push_back(router);
  }
  const auto clamp_to_epoch = [&](int64_t time_us) {
    return std::clamp(time_us, timing.get_start_us(epoch), timing.get_end_us(epoch) - 1);
  };
  for (const RoutingPeriod& period : history_->periods) {
    state_intervals_[period.state_index].push_back(
        {clamp_to_epoch(period.begin_us - timing.get_guard_us()), clamp_to_epoch(period.end_us)});
  }
}

std::vector<int64_t> EpochRoutes::list_start_times_us() const {
  std::vector<int64_t> times_us;
  for (const std::vector<TimeInterval>& intervals : state_intervals_) {
    for (const TimeInterval& interval : intervals) times_us.push_back(interval.first_us);
  }
  return times_us;
}

bool EpochRoutes::has_same_paths(const EpochRoutes& other) const {
  return is_active_ == other.is_active_ && is_edge_ == other.is_edge_ &&
         std::ranges::equal(history_->states, other.history_->states, {}, &RoutingState::get_links,
                            &RoutingState::get_links) &&
         state_intervals_ == other.state_intervals_;
}

PathEnumerator::PathEnumerator(const EpochRoutes& routes)
    : routes_(routes),
      word_count_(count_words(routes.state_intervals_.size())),
      changing_states_(routes.get_router_count()),
      common_states_(word_count_),
      path_routers_(routes.get_router_count()) {}

void PathEnumerator::select_egress(RouterId egress) {
  egress_ = egress;
  if (groups_.size() > kMaxKeptGroupCount) groups_.clear();
  StateSet all_states(word_count_);
  set_bit_range(0, routes_.state_intervals_.size() - 1, all_states.data());
  all_states_ = &find_group(all_states);

  state_routes_.clear();
  for (const RoutingStatePointer& state : routes_.history_->states) {
    const TargetRoutes& target_routes = state->get_routing().get_routes(egress);
    if (!state_routes_.empty() && state_routes_.back() != &target_routes) {
      for (const RouterId router : target_routes.find_changed_routers(*state_routes_.back())) {
        if (routes_.is_active_[router]) changing_states_[router].push_back(state_routes_.size());
      }
    }
    state_routes_.push_back(&target_routes);
  }
  outgoing_links_.clear();
  link_states_.clear();
  for (RouterId router = 0; router < routes_.get_router_count(); ++router) {
    if (!changing_states_[router].empty()) {
      add_changing_links(router);
    } else if (routes_.is_active_[router]) {
      for (const RouterId next : state_routes_[0]->get_next_hops(router)) {
        outgoing_links_.push_back({router, next});
      }
    }
  }

  // A counting sort, which leaves the start of each target's links in link_offsets_.
  link_offsets_.assign(routes_.get_router_count() + 2, 0);
  for (const RoutedLink& link : outgoing_links_) ++link_offsets_[link.target + 2];
  std::partial_sum(link_offsets_.begin(), link_offsets_.end(), link_offsets_.begin());
  incoming_links_.resize(outgoing_links_.size());
  for (const RoutedLink& link : outgoing_links_) {
    incoming_links_[link_offsets_[link.target + 1]++] = link;
  }
}

void PathEnumerator::add_changing_links(RouterId router) {
  std::vector<uint32_t>& end_states = changing_states_[router];
  end_states.push_back(state_routes_.size());
  const auto first_index = std::ssize(outgoing_links_);
  uint32_t first_state = 0;
  for (const uint32_t end_state : end_states) {
    for (const RouterId next : state_routes_[first_state]->get_next_hops(router)) {
      auto link = std::ranges::find(outgoing_links_.begin() + first_index, outgoing_links_.end(),
                                    next, &RoutedLink::target);
      if (link == outgoing_links_.end()) {
        link = outgoing_links_.insert(link,
                                      {router, next, static_cast<uint32_t>(link_states_.size())});
        link_states_.resize(link_states_.size() + word_count_);
      }
      set_bit_range(first_state, end_state - 1, &link_states_[link->states_offset]);
    }
    first_state = end_state;
  }
  end_states.clear();
}

void PathEnumerator::mark_later_routers(RouterId via) {
  is_later_.assign(routes_.get_router_count(), false);
  std::vector<RouterId> queue = {via};
  for (size_t index = 0; index < queue.size(); ++index) {
    for (const RoutedLink& link :
         std::ranges::equal_range(outgoing_links_, queue[index], {}, &RoutedLink::source)) {
      if (!is_later_[link.target]) queue.push_back(link.target);
      is_later_[link.target] = true;
    }
  }
}

const StateGroup* PathEnumerator::restrict_group(const StateGroup& group, const RoutedLink& link) {
  uint64_t kept_bits = 0;
  uint64_t removed_bits = 0;
  for (size_t word = 0; word < word_count_; ++word) {
    common_states_[word] = group.states[word] & link_states_[link.states_offset + word];
    kept_bits |= common_states_[word];
    removed_bits |= common_states_[word] ^ group.states[word];
  }
  if (kept_bits == 0) return nullptr;
  return removed_bits == 0 ? &group : &find_group(common_states_);
}

const StateGroup& PathEnumerator::find_group(const StateSet& states) {
  StateGroup& group = groups_[states];
  if (!group.states.empty()) return group;
  group.states = states;
  std::vector<TimeInterval> intervals;
  for (size_t index = 0; index < routes_.state_intervals_.size(); ++index) {
    if ((states[index / kWordBits] >> index % kWordBits & 1) == 0) continue;
    std::ranges::copy(routes_.state_intervals_[index], std::back_inserter(intervals));
  }
  std::ranges::sort(intervals);
  std::vector<TimeInterval>& joined = group.intervals;
  for (const TimeInterval& interval : intervals) {
    if (joined.empty() || interval.first_us > joined.back().last_us) joined.push_back(interval);
    joined.back().last_us = std::max(joined.back().last_us, interval.last_us);
  }
  return group;
}

}  // namespace flowstitch::collector
