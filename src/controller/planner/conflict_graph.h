#pragma once

#include <functional>
#include <span>
#include <vector>

#include "controller/planner/adjacency.h"
#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// For each routed context, the other contexts that share a path with it.
class ConflictGraph {
 public:
  ConflictGraph() = default;
  // `lists` must be symmetric.
  explicit ConflictGraph(std::vector<std::vector<ContextId>> lists);
  ConflictGraph(const ConflictGraph&) = delete;
  ConflictGraph& operator=(const ConflictGraph&) = delete;

  // Replaces the content by the conflicts of `graph` among `ids`, numbered by their index in `ids`.
  void assign_subgraph(const ConflictGraph& graph, std::span<const ContextId> ids);

  size_t size() const { return lists_.size(); }
  std::span<const ContextId> operator[](ContextId id) const { return lists_[id]; }

 private:
  friend class ConflictFinder;

  std::vector<std::span<const ContextId>> lists_;
  std::vector<std::vector<ContextId>> buffers_;  // The memory of lists_.
};

// The routed contexts, grouped by the vertex from which a walk in one direction enters them.
struct WalkIndex {
  struct Step {
    ContextId id;
    VertexId next;
  };

  WalkIndex(const ContextGraph& graph, VertexId ContextArc::*from, VertexId ContextArc::*to)
      : steps(graph.get_vertex_count(),
              [&](const auto& add) {
                for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
                  add(graph.get_arc(id).*from, Step{id, graph.get_arc(id).*to});
                }
              }),
        positions(graph.get_routed_count()) {
    for (const Step& step : steps.get_values()) positions[step.id] = get_position(step);
  }

  uint32_t get_position(const Step& step) const { return &step - steps.get_values().data(); }

  AdjacencyLists<Step> steps;
  std::vector<uint32_t> positions;  // By context, its index among all steps.
  // By block of 64 targets and by position, one bit for each target that the context leads to.
  std::vector<std::vector<uint64_t>> target_sets;
};

// Finds the conflicts of some or all contexts of a graph, which must outlive it.
class ConflictFinder {
 public:
  explicit ConflictFinder(const ContextGraph& graph);

  // Replaces `result`, and reuses its memory. Contexts that are not selected get empty lists.
  // Returns false, and leaves `result` empty, at the deadline or if it would need more than about 1
  // GiB.
  bool find_conflicts(const std::function<bool(ContextId)>& is_selected,
                      const DeadlineCheck& is_expired, ConflictGraph& result) const;

 private:
  const ContextGraph& graph_;
  WalkIndex downstream_;
  WalkIndex upstream_;
};

}  // namespace flowstitch::controller
