// Divides a pass over the targets or the contexts of a graph among its threads. The division
// depends only on the graph, so rounding errors do not depend on the thread count.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "controller/planner/context_graph.h"
#include "controller/planner/task_pool.h"

namespace flowstitch::controller {

// Calls `visit(index)` for each index below `count`, in any order and on any thread.
template <typename Visitor>
void visit_indexes(const ThreadOptions& threads, size_t count, const Visitor& visit) {
  constexpr size_t kChunkSize = 4096;
  run_pooled_tasks((count + kChunkSize - 1) / kChunkSize, threads, [&](size_t chunk, size_t) {
    const size_t end = std::min(count, (chunk + 1) * kChunkSize);
    for (size_t index = chunk * kChunkSize; index < end; ++index) visit(index);
  });
}

// Calls `visit(router)` for each router, in any order and on any thread.
template <typename Visitor>
void visit_routers(const ContextGraph& graph, const Visitor& visit) {
  constexpr size_t kChunkSize = 4;  // Routers with many contexts tend to have adjacent ids.
  const size_t count = graph.get_router_count();
  run_pooled_tasks((count + kChunkSize - 1) / kChunkSize, graph.get_threads(),
                   [&](size_t chunk, size_t) {
                     const size_t end = std::min(count, (chunk + 1) * kChunkSize);
                     for (size_t router = chunk * kChunkSize; router < end; ++router)
                       visit(static_cast<RouterId>(router));
                   });
}

// Returns the results of `compute(group)` for all path groups.
template <typename Function>
auto map_path_groups(const ContextGraph& graph, const Function& compute) {
  const std::vector<PathGroup>& groups = graph.get_path_groups();
  std::vector<decltype(compute(groups[0]))> results(groups.size());
  run_pooled_tasks(groups.size(), graph.get_threads(),
                   [&](size_t group, size_t) { results[group] = compute(groups[group]); });
  return results;
}

// Combines `parts`, which have equal sizes, element by element.
template <typename Value, typename Operation>
std::vector<Value> combine_parts(const ThreadOptions& threads,
                                 std::vector<std::vector<Value>> parts, const Operation& combine) {
  visit_indexes(threads, parts[0].size(), [&](size_t index) {
    for (size_t part = 1; part < parts.size(); ++part) {
      parts[0][index] = combine(parts[0][index], parts[part][index]);
    }
  });
  return std::move(parts[0]);
}

}  // namespace flowstitch::controller
