#pragma once

#include <span>
#include <vector>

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

  // Replaces the content, and reuses its memory. Returns false, and leaves the graph empty, at the
  // deadline or if it would need more than about 1 GiB.
  bool find_conflicts(const ContextGraph& graph, const DeadlineCheck& is_expired);

  // Replaces the content by the conflicts of `graph` among `ids`, numbered by their index in `ids`.
  void assign_subgraph(const ConflictGraph& graph, std::span<const ContextId> ids);

  size_t size() const { return lists_.size(); }
  std::span<const ContextId> operator[](ContextId id) const { return lists_[id]; }

 private:
  std::vector<std::span<const ContextId>> lists_;
  std::vector<std::vector<ContextId>> buffers_;  // The memory of lists_.
};

}  // namespace flowstitch::controller
