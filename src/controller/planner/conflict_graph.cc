#include "controller/planner/conflict_graph.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <memory>

#include "controller/planner/task_pool.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kMaxConflictEntryCount = 250'000'000;
constexpr size_t kWordBitCount = 64;

template <typename Visitor>
void visit_bits(uint64_t word, const Visitor& visit) {
  for (; word != 0; word &= word - 1) visit(std::countr_zero(word));
}

// Forwarding depends on the target alone, so two contexts share a path exactly if the contexts of
// one target connect them. One walk serves 64 targets, and 64 roots that share a vertex.
class ConflictSearch {
 public:
  explicit ConflictSearch(const ContextGraph& graph)
      : reached_targets_(graph.get_vertex_count()),
        root_sets_(graph.get_routed_count()),
        found_words_(graph.get_routed_count() / kWordBitCount + 1),
        latest_roots_(graph.get_routed_count(), kNoContext) {}

  void start_router(ContextId first_id, ContextId end_id) {
    first_id_ = first_id;
    lists_.resize(std::max<size_t>(lists_.size(), end_id - first_id));
    for (ContextId id = first_id; id < end_id; ++id) lists_[id - first_id].clear();
  }

  // Adds the contexts beyond `vertex` to the lists of `roots`, which end at it.
  void add_conflicts(const WalkIndex& index, VertexId vertex, std::span<const ContextId> roots) {
    if (index.steps[vertex].empty()) return;
    for (size_t first = 0; first < roots.size(); first += kWordBitCount) {
      const std::span chunk = roots.subspan(first, std::min(kWordBitCount, roots.size() - first));
      for (const std::vector<uint64_t>& sets : index.target_sets)
        walk_block(index, vertex, chunk, sets);
      for (size_t word = 0; word < found_words_.size(); ++word) {
        if (found_words_[word] == 0) continue;
        visit_bits(std::exchange(found_words_[word], 0), [&](int bit) {
          const auto id = static_cast<ContextId>(word * kWordBitCount + bit);
          visit_bits(std::exchange(root_sets_[id], 0),
                     [&](int root) { lists_[chunk[root] - first_id_].push_back(id); });
        });
      }
    }
  }

  // A context can be upstream toward one target and downstream toward another; it is listed once.
  void append_list(ContextId root, std::vector<ContextId>& buffer) {
    const std::vector<ContextId>& list = lists_[root - first_id_];
    size_t size = buffer.size();
    buffer.resize(size + list.size());
    for (const ContextId id : list) {
      buffer[size] = id;
      size += static_cast<size_t>(std::exchange(latest_roots_[id], root) != root);
    }
    buffer.resize(size);
  }

  size_t get_list_size(ContextId root) const { return lists_[root - first_id_].size(); }

 private:
  struct Visit {
    VertexId vertex;
    uint64_t targets;
    uint64_t roots;  // Those that lead to one of `targets`.
  };

  void walk_block(const WalkIndex& index, VertexId start, std::span<const ContextId> roots,
                  const std::vector<uint64_t>& sets) {
    std::array<uint64_t, kWordBitCount> roots_by_target{};
    Visit first{start, 0, 0};
    for (size_t root = 0; root < roots.size(); ++root) {
      const uint64_t targets = sets[index.positions[roots[root]]];
      if (targets == 0) continue;
      first.targets |= targets;
      first.roots |= uint64_t{1} << root;
      visit_bits(targets, [&](int target) { roots_by_target[target] |= uint64_t{1} << root; });
    }
    if (first.targets == 0) return;
    queue_.assign(1, first);
    for (size_t position = 0; position < queue_.size(); ++position) {
      const Visit visit = queue_[position];
      for (const WalkIndex::Step& step : index.steps[visit.vertex]) {
        const uint64_t targets = visit.targets & sets[index.get_position(step)];
        if (targets == 0) continue;
        const auto [id, next] = step;
        uint64_t root_set = visit.roots;
        if (targets != visit.targets && !std::has_single_bit(root_set)) {
          root_set = 0;
          visit_bits(targets, [&](int target) { root_set |= roots_by_target[target]; });
        }
        root_sets_[id] |= root_set;
        found_words_[id / kWordBitCount] |= uint64_t{1} << id % kWordBitCount;
        if (index.steps[next].empty() || (targets & ~reached_targets_[next]) == 0) continue;
        reached_targets_[next] |= targets;
        __builtin_prefetch(index.steps[next].data());
        __builtin_prefetch(&sets[index.get_position(index.steps[next][0])]);
        queue_.push_back({next, targets, root_set});
      }
    }
    for (const Visit& visit : queue_) reached_targets_[visit.vertex] = 0;
  }

  std::vector<uint64_t> reached_targets_;  // By vertex.
  std::vector<uint64_t> root_sets_;        // By context.
  std::vector<uint64_t> found_words_;      // One bit per context with a root.
  std::vector<ContextId> latest_roots_;    // By context, the last root whose list has it.
  std::vector<Visit> queue_;
  ContextId first_id_ = 0;
  std::vector<std::vector<ContextId>> lists_;  // Of the router's contexts, from first_id_.
};

}  // namespace

ConflictGraph::ConflictGraph(std::vector<std::vector<ContextId>> lists)
    : buffers_(std::move(lists)) {
  lists_.assign(buffers_.begin(), buffers_.end());
}

void ConflictGraph::assign_subgraph(const ConflictGraph& graph, std::span<const ContextId> ids) {
  std::vector<uint8_t> is_included(graph.size());
  std::vector<ContextId> indexes(graph.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    is_included[ids[index]] = 1;
    indexes[ids[index]] = index;
  }
  buffers_.resize(1);
  std::vector<ContextId>& buffer = buffers_[0];
  std::vector<size_t> offsets = {0};
  for (const ContextId id : ids) {
    const size_t capacity = offsets.back() + graph[id].size();
    if (buffer.size() < capacity) buffer.resize(2 * capacity);
    ContextId* end = buffer.data() + offsets.back();
    for (const ContextId other : graph[id]) {
      *end = other;
      end += is_included[other];
    }
    offsets.push_back(end - buffer.data());
  }
  for (ContextId& id : std::span(buffer).first(offsets.back())) id = indexes[id];
  lists_.clear();
  for (size_t index = 0; index < ids.size(); ++index) {
    lists_.emplace_back(buffer.data() + offsets[index], buffer.data() + offsets[index + 1]);
  }
}

ConflictFinder::ConflictFinder(const ContextGraph& graph)
    : graph_(graph),
      downstream_(graph, &ContextArc::tail, &ContextArc::head),
      upstream_(graph, &ContextArc::head, &ContextArc::tail) {
  std::vector<RouterId> targets;  // Neighbors share a block, so its walk visits few contexts.
  for (const PathGroup& group : graph.get_path_groups())
    targets.insert(targets.end(), group.targets.begin(), group.targets.end());
  const size_t block_count = (targets.size() + kWordBitCount - 1) / kWordBitCount;
  downstream_.target_sets.resize(block_count);
  upstream_.target_sets.resize(block_count);
  run_pooled_tasks(block_count, graph.get_threads(), [&](size_t block, size_t) {
    std::vector<uint64_t> sets(graph.get_routed_count());
    const size_t first = block * kWordBitCount;
    for (size_t bit = 0; bit < std::min(kWordBitCount, targets.size() - first); ++bit) {
      for (const ContextId id : graph.list_contexts_toward(targets[first + bit])) {
        sets[id] |= uint64_t{1} << bit;
      }
    }
    for (WalkIndex* index : {&downstream_, &upstream_}) {
      index->target_sets[block].reserve(sets.size());
      for (const WalkIndex::Step& step : index->steps.get_values()) {
        index->target_sets[block].push_back(sets[step.id]);
      }
    }
  });
}

bool ConflictFinder::find_conflicts(const std::function<bool(ContextId)>& is_selected,
                                    const DeadlineCheck& is_expired, ConflictGraph& result) const {
  result.lists_.assign(graph_.get_routed_count(), {});
  result.buffers_.resize(graph_.get_router_count());
  std::vector<std::unique_ptr<ConflictSearch>> searches(graph_.get_threads().thread_count);
  std::atomic<size_t> entry_count = 0;
  std::atomic<bool> is_abandoned = false;
  run_pooled_tasks(graph_.get_router_count(), graph_.get_threads(),
                   [&](size_t router, size_t thread) {
                     if (entry_count > kMaxConflictEntryCount || (is_expired && is_expired()))
                       is_abandoned = true;
                     if (is_abandoned) return;
                     if (!searches[thread])
                       searches[thread] = std::make_unique<ConflictSearch>(graph_);
                     ConflictSearch& search = *searches[thread];
                     const auto [first_id, end_id] = graph_.get_routed_interval(router);
                     search.start_router(first_id, end_id);
                     std::vector<ContextId> roots;
                     const auto add_conflicts = [&](const WalkIndex& index, VertexId vertex,
                                                    const WalkIndex& opposite) {
                       roots.clear();
                       for (const WalkIndex::Step& step : opposite.steps[vertex]) {
                         if (is_selected(step.id)) roots.push_back(step.id);
                       }
                       search.add_conflicts(index, vertex, roots);
                     };
                     for (ContextId id = first_id; id < end_id; ++id) {
                       const auto [tail, head] = graph_.get_arc(id);
                       if (upstream_.steps[head][0].id == id)
                         add_conflicts(downstream_, head, upstream_);
                       if (downstream_.steps[tail][0].id == id)
                         add_conflicts(upstream_, tail, downstream_);
                     }
                     size_t capacity = 0;
                     for (ContextId id = first_id; id < end_id; ++id)
                       capacity += search.get_list_size(id);
                     std::vector<ContextId>& buffer = result.buffers_[router];
                     buffer.clear();
                     buffer.reserve(capacity);
                     for (ContextId id = first_id; id < end_id; ++id) {
                       const size_t offset = buffer.size();
                       search.append_list(id, buffer);
                       result.lists_[id] = std::span(buffer).subspan(offset);
                     }
                     entry_count += buffer.size();
                   });
  if (is_abandoned) {
    result.lists_.clear();
    result.buffers_.clear();
  }
  return !is_abandoned;
}

}  // namespace flowstitch::controller
