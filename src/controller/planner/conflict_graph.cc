#include "controller/planner/conflict_graph.h"

#include <algorithm>

#include "controller/planner/adjacency.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kMaxConflictCount = 100'000'000;
constexpr size_t kWordBitCount = 64;

// One search from a context serves all targets: it tracks the set of targets to which the walk so
// far is a shortest path. Walks that meet at a vertex have equal length, and therefore equal sets.
class DownstreamSearch {
 public:
  explicit DownstreamSearch(const ContextGraph& graph)
      : graph_(graph),
        word_count_((graph.get_router_count() + kWordBitCount - 1) / kWordBitCount),
        target_sets_(graph.get_routed_count() * word_count_),
        walk_sets_(target_sets_.size() + word_count_),
        contexts_by_tail_(graph.get_vertex_count(),
                          [&](const auto& add) {
                            for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
                              add(graph.get_arc(id).tail, id);
                            }
                          }),
        visiting_roots_(graph.get_vertex_count(), kNoContext) {
    for (const RouterId target : graph.get_endpoints().edge_routers) {
      for (const ContextId id : graph.get_contexts_toward(target)) {
        target_sets_[id * word_count_ + target / kWordBitCount] |= uint64_t{1}
                                                                   << target % kWordBitCount;
      }
    }
  }

  std::vector<ContextId> list_downstream_contexts(ContextId root) {
    queue_.assign(1, root);
    std::copy_n(&target_sets_[root * word_count_], word_count_, walk_sets_.begin());
    for (size_t position = 0; position < queue_.size(); ++position) {
      const VertexId head = graph_.get_arc(queue_[position]).head;
      if (visiting_roots_[head] == root) continue;
      visiting_roots_[head] = root;
      for (const ContextId next : contexts_by_tail_[head]) extend_walk(position, next);
    }
    return {queue_.begin() + 1, queue_.end()};
  }

 private:
  void extend_walk(size_t position, ContextId next) {
    uint64_t any_target = 0;
    for (size_t word = 0; word < word_count_; ++word) {
      const uint64_t targets =
          walk_sets_[position * word_count_ + word] & target_sets_[next * word_count_ + word];
      walk_sets_[queue_.size() * word_count_ + word] = targets;
      any_target |= targets;
    }
    if (any_target != 0) queue_.push_back(next);
  }

  const ContextGraph& graph_;
  size_t word_count_;
  std::vector<uint64_t> target_sets_;  // Per context, one bit for each target that it leads to.
  std::vector<uint64_t> walk_sets_;    // The same per entry of queue_, for its whole walk.
  AdjacencyLists<ContextId> contexts_by_tail_;
  std::vector<ContextId> visiting_roots_;
  std::vector<ContextId> queue_;
};

}  // namespace

std::optional<ConflictGraph> build_conflict_graph(const ContextGraph& graph,
                                                  const DeadlineCheck& is_expired) {
  constexpr ContextId kDeadlineCheckInterval = 256;
  DownstreamSearch search(graph);
  ConflictGraph conflicts(graph.get_routed_count());
  std::vector<size_t> downstream_counts;
  std::vector<size_t> upstream_counts(conflicts.size());
  size_t conflict_count = 0;
  for (ContextId id = 0; id < conflicts.size(); ++id) {
    if (id % kDeadlineCheckInterval == 0 && is_expired && is_expired()) return std::nullopt;
    conflicts[id] = search.list_downstream_contexts(id);
    downstream_counts.push_back(conflicts[id].size());
    for (const ContextId other : conflicts[id]) ++upstream_counts[other];
    conflict_count += conflicts[id].size();
    if (conflict_count > kMaxConflictCount) return std::nullopt;
  }
  for (ContextId id = 0; id < conflicts.size(); ++id) {
    conflicts[id].reserve(downstream_counts[id] + upstream_counts[id]);
  }
  for (ContextId id = 0; id < conflicts.size(); ++id) {
    for (size_t index = 0; index < downstream_counts[id]; ++index) {
      conflicts[conflicts[id][index]].push_back(id);
    }
  }
  return conflicts;
}

}  // namespace flowstitch::controller
