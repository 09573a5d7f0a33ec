#pragma once

#include <optional>
#include <vector>

#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// For each routed context, the other contexts that share a path with it.
using ConflictGraph = std::vector<std::vector<ContextId>>;

// Returns nullopt at the deadline, or if the graph would need more than about 1 GiB.
std::optional<ConflictGraph> build_conflict_graph(const ContextGraph& graph,
                                                  const DeadlineCheck& is_expired);

}  // namespace flowstitch::controller
