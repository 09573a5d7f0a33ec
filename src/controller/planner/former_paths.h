// Remembers the paths that link events have removed, to find where later ranges overlap on them.
#pragma once

#include <deque>
#include <vector>

#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

class FormerPaths {
 public:
  // Adds the paths of `before` that `after` lacks. They were in force until `end_us`.
  void add_route_change(const ContextGraph& before, const ContextGraph& after, int64_t end_us);
  // Removes the changes whose `end_us` is outside [begin_us, end_us].
  void keep_changes(int64_t begin_us, int64_t end_us);
  size_t get_change_count() const { return changes_.size(); }

  // Returns at least the hashes of each context that another context of a former path owns too.
  // The result is exact for ranges that ascend along those paths, or consist of equal slices.
  RangeAssignment find_overlaps(const RangeAssignment& assignment,
                                const ThreadOptions& threads) const;

 private:
  struct RouteChange {
    int64_t end_us = 0;
    size_t vertex_count = 0;
    std::vector<Context> contexts;  // By the ContextId of the former graph.
    std::vector<ContextArc> arcs;
    // For each target with removed paths, their contexts in the order of get_contexts_toward.
    std::vector<std::vector<ContextId>> contexts_by_target;
  };

  static RangeAssignment find_change_overlaps(const RouteChange& change,
                                              const RangeAssignment& assignment);

  std::deque<RouteChange> changes_;
};

}  // namespace flowstitch::controller
