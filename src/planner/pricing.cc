#include "planner/pricing.h"

#include <algorithm>
#include <random>

#include "planner/closure.h"

namespace flowstitch {
namespace {

class IndependentSetSearch {
 public:
  IndependentSetSearch(const ConflictGraph& conflicts, std::span<const float> weights)
      : conflicts_(conflicts),
        weights_(weights),
        is_member_(conflicts.size()),
        blocker_counts_(conflicts.size()) {}

  void insert_start(std::span<const ContextId> start) {
    for (const ContextId id : start) {
      if (is_free(id)) insert_member(id);
    }
    for (ContextId id = 0; id < conflicts_.size(); ++id) {
      if (is_free(id)) freed_.push_back(id);
    }
    insert_freed();
  }

  void search_insertions(size_t work_limit, uint32_t seed) {
    std::minstd_rand random(seed);
    std::vector<std::pair<float, ContextId>> candidates;
    work_count_ = 0;
    for (bool has_improved = true; has_improved && work_count_ < work_limit;) {
      has_improved = false;
      for (ContextId id = 0; id < conflicts_.size(); ++id) {
        if (is_member_[id] || weights_[id] <= 0) continue;
        const float priority = weights_[id] / static_cast<float>(blocker_counts_[id] + 1);
        candidates.emplace_back(priority / static_cast<float>(random()), id);
      }
      std::ranges::make_heap(candidates);
      for (; !candidates.empty() && work_count_ < work_limit; candidates.pop_back()) {
        std::ranges::pop_heap(candidates);
        has_improved |= try_insertion(candidates.back().second);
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
  bool is_free(ContextId id) const {
    return blocker_counts_[id] == 0 && !is_member_[id] && weights_[id] > 0;
  }

  void insert_member(ContextId id) {
    is_member_[id] = 1;
    work_count_ += conflicts_[id].size();
    for (const ContextId other : conflicts_[id]) ++blocker_counts_[other];
  }

  void remove_member(ContextId id) {
    is_member_[id] = 0;
    work_count_ += conflicts_[id].size();
    for (const ContextId other : conflicts_[id]) {
      if (--blocker_counts_[other] == 0 && weights_[other] > 0) freed_.push_back(other);
    }
  }

  // Inserts by descending weight, leaves the inserted contexts in freed_ and returns their weight.
  double insert_freed() {
    std::ranges::sort(freed_, std::greater{}, [&](ContextId id) { return weights_[id]; });
    size_t inserted_count = 0;
    for (const ContextId id : freed_) {
      if (!is_free(id)) continue;
      insert_member(id);
      freed_[inserted_count++] = id;
    }
    freed_.resize(inserted_count);
    return sum_weights(freed_, weights_);
  }

  // Inserts `id`, evicts its conflicts and refills. Undoes this unless the weight has increased.
  bool try_insertion(ContextId id) {
    if (is_member_[id]) return false;
    evicted_.clear();
    freed_.clear();
    for (const ContextId other : conflicts_[id]) {
      if (is_member_[other]) evicted_.push_back(other);
    }
    insert_member(id);
    for (const ContextId other : evicted_) remove_member(other);
    const double loss = sum_weights(evicted_, weights_) - weights_[id];
    if (sum_weights(freed_, weights_) <= loss) freed_.clear();
    if (insert_freed() > loss) return true;
    std::swap(inserted_, freed_);
    inserted_.push_back(id);
    for (const ContextId other : evicted_) insert_member(other);
    for (const ContextId other : inserted_) remove_member(other);
    return false;
  }

  const ConflictGraph& conflicts_;
  std::span<const float> weights_;
  std::vector<uint8_t> is_member_;
  std::vector<uint32_t> blocker_counts_;  // Members in conflict with each context.
  Pattern evicted_;
  Pattern freed_;
  Pattern inserted_;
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
                        std::span<const ContextId> start, size_t work_limit, uint32_t seed) {
  IndependentSetSearch search(conflicts, weights);
  search.insert_start(start);
  search.search_insertions(work_limit, seed);
  return search.list_members();
}

}  // namespace flowstitch
