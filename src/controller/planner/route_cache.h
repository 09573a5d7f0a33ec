// Keeps what depends only on the topology and the edge routers, for the latest of each.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "controller/planner/conflict_graph.h"
#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Returns the flows on each routed context, which divide equally among next hops.
// `add_ingress_flows(target, source_counts)` adds the flows from each router to `target`.
std::vector<double> route_ingress_flows(
    const ContextGraph& graph,
    const std::function<void(RouterId, std::span<double>)>& add_ingress_flows);

// Each method invalidates earlier results, except that those for conflicts keep the graph.
class RouteCache {
 public:
  explicit RouteCache(int thread_count = 1) : thread_count_(std::max(thread_count, 1)) {}

  // Throws InputError if `input` is invalid.
  const ContextGraph& get_graph(const PlanInput& input);
  const ContextGraph& get_graph(const Topology& topology, PathEndpoints endpoints);
  const ContextGraph& get_latest_graph() const { return *graph_; }
  // The latest graph, which later calls then leave valid.
  std::shared_ptr<const ContextGraph> share_latest_graph() const { return graph_; }
  const Routing& get_latest_routing() const { return routing_.value(); }

  // For the latest graph. Returns nullptr where ConflictFinder::find_conflicts fails.
  const ConflictGraph* get_conflicts(const DeadlineCheck& is_expired);
  // The same without a deadline, but only the lists of `ids` need be complete. That is much faster
  // if they are few. The next call invalidates the result.
  const ConflictGraph* get_some_conflicts(std::span<const ContextId> ids);

  std::vector<ContextLoad> compute_context_loads(const Topology& topology,
                                                 std::span<const Demand> demands);

 private:
  void set_topology(const Topology& topology);
  void build_graph(const Topology& topology, PathEndpoints endpoints);

  size_t thread_count_;
  std::vector<Link> links_;
  std::optional<Routing> routing_;
  std::shared_ptr<const ContextGraph> graph_;
  std::optional<ConflictFinder> finder_;
  ConflictGraph conflicts_;
  bool has_conflicts_ = false;  // Of all contexts.
  ConflictGraph some_conflicts_;
  bool has_too_many_conflicts_ = false;
};

}  // namespace flowstitch::controller
