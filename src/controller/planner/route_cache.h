// Keeps what depends only on the topology and the edge routers, for the latest of each.
#pragma once

#include <optional>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Sends the flows in `vertex_counts` to `target`, dividing them equally among next hops.
void add_flows_toward(const ContextGraph& graph, RouterId target,
                      std::vector<double>& vertex_counts, std::vector<double>& context_counts);

// Each method invalidates earlier results, except that get_conflicts keeps the graph.
class RouteCache {
 public:
  // Throws InputError if `input` is invalid.
  const ContextGraph& get_graph(const PlanInput& input);
  const ContextGraph& get_graph(const Topology& topology, PathEndpoints endpoints);
  const ContextGraph& get_latest_graph() const { return graph_.value(); }
  const Routing& get_latest_routing() const { return routing_.value(); }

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
  bool has_too_many_conflicts_ = false;
};

}  // namespace flowstitch::controller
