#include "controller/planner/pricing.h"

#include <algorithm>
#include <random>

#include "controller/planner/closure.h"

namespace flowstitch::controller {
namespace {

// Weights become integers with this sum, so that undoing a move is exact.
constexpr int32_t kWeightSum = 1 << 29;
constexpr int32_t kLockWeight = 1 << 29;
constexpr float kMaxPriority = 1 << 15;  // Exceeds the square root of any weight.
constexpr size_t kCandidateWork = 20;    // The time to rank a candidate, in visited conflicts.

class IndependentSetSearch {
 public:
  IndependentSetSearch(const ConflictGraph& conflicts, std::span<const float> weights,
                       const MoveFilter& accept_move)
      : conflicts_(conflicts),
        accept_move_(accept_move),
        weights_(conflicts.size()),
        is_member_(conflicts.size()) {
    double sum = 0;
    for (const float weight : weights) sum += std::max(weight, 0.0F);
    const double scale = sum > 0 ? kWeightSum / sum : 0;
    for (ContextId id = 0; id < weights.size(); ++id) {
      if (weights[id] > 0) weights_[id] = 1 + static_cast<int32_t>(scale * weights[id]);
    }
    gains_ = weights_;
  }

  void insert_start(std::span<const ContextId> start) {
    const auto is_free = [&](ContextId id) { return gains_[id] > 0 && gains_[id] == weights_[id]; };
    for (const ContextId id : start) {
      if (is_free(id)) toggle_member(id);
    }
    if (accept_move_) return;
    Pattern free_contexts;
    for (ContextId id = 0; id < conflicts_.size(); ++id) {
      if (is_free(id)) free_contexts.push_back(id);
    }
    std::ranges::sort(free_contexts, std::greater{}, [&](ContextId id) { return weights_[id]; });
    for (const ContextId id : free_contexts) {
      if (is_free(id)) toggle_member(id);
    }
  }

  void search_insertions(size_t work_limit, uint32_t seed) {
    std::minstd_rand random(seed);
    std::vector<std::pair<float, ContextId>> candidates;
    work_count_ = 0;
    for (bool has_changed = true; has_changed && work_count_ < work_limit;) {
      has_changed = false;
      for (ContextId id = 0; id < conflicts_.size(); ++id) {
        if (is_member_[id] || weights_[id] == 0) continue;
        const auto weight = static_cast<float>(weights_[id]);
        const float ratio = weight / (weight - static_cast<float>(std::min(gains_[id], 0)));
        const float priority = std::sqrt(weight) * ratio * ratio;
        // Insertions that gain by themselves come first.
        candidates.emplace_back(gains_[id] > 0 ? kMaxPriority + static_cast<float>(gains_[id])
                                               : priority / static_cast<float>(random()),
                                id);
      }
      work_count_ += kCandidateWork * candidates.size() * size_t{work_count_ > 0};
      std::ranges::make_heap(candidates);
      for (; !candidates.empty() && work_count_ < work_limit; candidates.pop_back()) {
        std::ranges::pop_heap(candidates);
        const auto [priority, id] = candidates.back();
        if (priority < kMaxPriority || gains_[id] > 0) has_changed |= try_insertion(id);
        work_count_ += kCandidateWork;
      }
    }
  }

  Pattern list_members() const {
    Pattern members;
    for (ContextId id = 0; id < conflicts_.size(); ++id) {
      if (is_member_[id]) members.push_back(id);
    }
    return members;
  }

 private:
  void add_to_conflicting_gains(ContextId id, int32_t change) {
    work_count_ += conflicts_[id].size();
    int32_t* const gains = gains_.data();
    for (const ContextId other : conflicts_[id]) gains[other] += change;
  }

  // Returns the change in weight. The caller updates the gains of the conflicting contexts.
  int32_t flip_membership(ContextId id) {
    const int32_t change = is_member_[id] ? -weights_[id] : weights_[id];
    is_member_[id] ^= 1;
    gains_[id] -= change;
    total_weight_ += change;
    return change;
  }

  void toggle_member(ContextId id) { add_to_conflicting_gains(id, -flip_membership(id)); }

  // Inserts `id` and evicts its conflicts. Queues each context whose gain becomes positive.
  void force_insertion(ContextId id, int32_t lock_weight) {
    int32_t* const gains = gains_.data();
    const bool is_free = gains[id] == weights_[id];
    const int32_t weight = flip_membership(id) + lock_weight;
    toggled_.push_back(id);
    if (is_free) return add_to_conflicting_gains(id, -weight);
    const size_t first_evicted = toggled_.size();
    work_count_ += conflicts_[id].size();
    for (const ContextId other : conflicts_[id]) {
      gains[other] -= weight;
      if (is_member_[other]) toggled_.push_back(other);
    }
    for (const ContextId evicted : std::span(toggled_).subspan(first_evicted)) {
      const int32_t evicted_weight = -flip_membership(evicted);
      work_count_ += conflicts_[evicted].size();
      for (const ContextId other : conflicts_[evicted]) {
        gains[other] += evicted_weight;
        if (gains[other] > 0) [[unlikely]]
          queued_.push_back(other);
      }
    }
  }

  // Forces `id` in and then makes every insertion that gains weight. Undoes all of this unless
  // the weight has increased.
  bool try_insertion(ContextId id) {
    if (is_member_[id]) return false;
    const int32_t previous_weight = total_weight_;
    toggled_.clear();
    force_insertion(id, kLockWeight);
    while (!queued_.empty()) {
      batch_.swap(queued_);
      queued_.clear();
      std::erase_if(batch_, [&](ContextId other) { return gains_[other] <= 0; });
      std::ranges::sort(batch_, std::greater{}, [&](ContextId other) { return gains_[other]; });
      for (const ContextId other : batch_) {
        if (gains_[other] > 0) force_insertion(other, 0);
      }
    }
    if (total_weight_ > previous_weight && (!accept_move_ || accept_move_(toggled_))) {
      add_to_conflicting_gains(id, kLockWeight);
      return true;
    }
    add_to_conflicting_gains(id, kLockWeight - flip_membership(id));
    for (const ContextId other : std::span(toggled_).subspan(1)) toggle_member(other);
    return false;
  }

  const ConflictGraph& conflicts_;
  const MoveFilter& accept_move_;
  std::vector<int32_t> weights_;
  std::vector<uint8_t> is_member_;
  // A context's weight minus that of the members in conflict with it; 0 for a member.
  std::vector<int32_t> gains_;
  int32_t total_weight_ = 0;
  Pattern toggled_;
  Pattern queued_;
  Pattern batch_;
  size_t work_count_ = 0;
};

}  // namespace

double sum_weights(const Pattern& pattern, std::span<const float> weights) {
  double sum = 0;
  for (const ContextId id : pattern) sum += weights[id];
  return sum;
}

Pattern find_cut_pattern(const ContextGraph& graph, const LinkOrder& order,
                         std::span<const float> weights) {
  // No context enters the upstream side, so its weight is that of the contexts that leave it.
  std::vector<double> component_weights(order.component_count);
  for (ContextId id = 0; id < weights.size(); ++id) {
    component_weights[order.components[graph.get_arc(id).tail]] += weights[id];
    component_weights[order.components[graph.get_arc(id).head]] -= weights[id];
  }
  std::vector<ClosureArc> arcs;
  for (const OrderArc& arc : order.arcs) arcs.push_back({arc.downstream, arc.upstream});
  std::vector<uint8_t> is_upstream(order.component_count);
  for (const uint32_t component : ClosureSolver().find_closure(component_weights, arcs)) {
    is_upstream[component] = 1;
  }
  Pattern pattern;
  for (ContextId id = 0; id < weights.size(); ++id) {
    const ContextArc arc = graph.get_arc(id);
    if (is_upstream[order.components[arc.tail]] && !is_upstream[order.components[arc.head]]) {
      pattern.push_back(id);
    }
  }
  return pattern;
}

Pattern improve_pattern(const ConflictGraph& conflicts, std::span<const float> weights,
                        std::span<const ContextId> start, size_t work_limit, uint32_t seed,
                        const MoveFilter& accept_move) {
  IndependentSetSearch search(conflicts, weights, accept_move);
  search.insert_start(start);
  search.search_insertions(work_limit, seed);
  return search.list_members();
}

}  // namespace flowstitch::controller
