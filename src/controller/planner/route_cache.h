// Keeps what depends only on the topology and the edge routers, for the latest of each.
#pragma once

#include <optional>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Each method invalidates earlier results, except that get_conflicts keeps the graph.
class RouteCache {
 public:
  // Throws InputError if `input` is invalid.
  const ContextGraph& get_graph(const PlanInput& input);

  // For the latest graph. Returns nullptr where build_conflict_graph returns nullopt.
  const ConflictGraph* get_conflicts(const DeadlineCheck& is_expired);

  std::vector<ContextLoad> compute_context_loads(const Topology& topology,
                                                 std::span<const Demand> demands);

 private:
  void set_topology(const Topology& topology);
  void build_graph(const Topology& topology, PathEndpoints endpoints);

  std::vector<Link> links_;
  std::optional<Routing> routing_;
  std::optional<ContextGraph> graph_;
  std::optional<ConflictGraph> conflicts_;
};

}  // namespace flowstitch::controller
