// Remembers the paths that link events have removed, to find where later ranges overlap on them.
#pragma once

#include <deque>
#include <vector>

#include "controller/planner/indexed_ranges.h"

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
  // `graph` has all links of the former ones, and is that of `ranges`.
  RangeAssignment find_overlaps(const ContextGraph& graph, const IndexedRanges& ranges) const;

  // The part of a PathGroup that has removed paths, with its nodes numbered anew.
  struct RemovedPaths {
    struct Step {
      Context context;
      PathNode tail = 0;
      PathNode head = 0;
    };

    std::vector<Step> steps;
    size_t node_count = 0;
  };

 private:
  struct RouteChange {
    int64_t end_us = 0;
    std::vector<RemovedPaths> groups;
  };

  std::deque<RouteChange> changes_;
};

}  // namespace flowstitch::controller
