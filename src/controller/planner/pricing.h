// Searches for patterns of large weight. A pattern is a set of routed contexts with at most one on
// any path. Weights are indexed by ContextId.
#pragma once

#include <functional>

#include <cstdint>
#include <span>
#include <vector>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/link_order.h"

namespace flowstitch::controller {

using Pattern = std::vector<ContextId>;

double sum_weights(const Pattern& pattern, std::span<const float> weights);

// The best pattern among the cuts of `order`, ascending.
Pattern find_cut_pattern(const ContextGraph& graph, const LinkOrder& order,
                         std::span<const float> weights);

// Lets a caller whose objective is not linear approve each move that gains weight. A context that
// enters and leaves is listed twice.
using MoveFilter = std::function<bool(const Pattern& toggled)>;

// Local search for an independent set of `conflicts`. It starts from each context of `start` that
// conflicts with no earlier one, and visits about `work_limit` conflicts. Without
// `accept_move`, it first fills the gaps. The result is ascending.
Pattern improve_pattern(const ConflictGraph& conflicts, std::span<const float> weights,
                        std::span<const ContextId> start, size_t work_limit, uint32_t seed,
                        const MoveFilter& accept_move = {});

}  // namespace flowstitch::controller
