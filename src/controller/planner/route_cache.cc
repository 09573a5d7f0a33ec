#include "controller/planner/route_cache.h"

#include <algorithm>
#include <numeric>

#include "controller/planner/adjacency.h"
#include "controller/planner/input_checks.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kMinParallelRouterCount = 128;

void sort_unique_routers(std::vector<RouterId>& routers) {
  std::ranges::sort(routers);
  routers.erase(std::ranges::unique(routers).begin(), routers.end());
}

// `nodes` lead to one target, and `node_counts` has the flows of the ingress nodes.
void add_flows_toward(const PathGroup& group, std::span<const PathNode> nodes,
                      std::vector<double>& node_counts, std::vector<double>& step_counts) {
  for (size_t begin = 0, end = 0; begin < nodes.size(); begin = end) {
    const RouterId router = group.node_routers[nodes[begin]];
    while (end < nodes.size() && group.node_routers[nodes[end]] == router) ++end;
    const double share = 1.0 / static_cast<double>(end - begin);
    for (const PathNode node : nodes.subspan(begin, end - begin)) {
      double node_count = 0;
      for (uint32_t index = group.first_steps[node]; index < group.first_steps[node + 1]; ++index) {
        const double flow_count = share * node_counts[group.steps[index].tail];
        step_counts[index] += flow_count;
        node_count += flow_count;
      }
      node_counts[node] = node_count;
    }
  }
}

}  // namespace

std::vector<double> route_ingress_flows(
    const ContextGraph& graph,
    const std::function<void(RouterId, std::span<double>)>& add_ingress_flows) {
  const auto route_group = [&](const PathGroup& group) {
    std::vector<double> node_counts(group.get_node_count());
    std::vector<double> step_counts(group.steps.size());
    const std::span source_counts = std::span(node_counts).first(graph.get_router_count());
    for (size_t index = 0; index < group.targets.size(); ++index) {
      std::ranges::fill(source_counts, 0);
      add_ingress_flows(group.targets[index], source_counts);
      add_flows_toward(group, group.get_nodes_toward(index), node_counts, step_counts);
    }
    std::vector<double> context_counts(graph.get_routed_count());
    for (size_t index = 0; index < step_counts.size(); ++index)
      context_counts[group.steps[index].id] += step_counts[index];
    return context_counts;
  };
  return combine_parts(graph.get_threads(), map_path_groups(graph, route_group), std::plus());
}

void RouteCache::set_topology(const Topology& topology) {
  if (routing_ && routing_->get_router_count() == topology.get_router_count() &&
      links_ == topology.links) {
    return;
  }
  ContextGraph::check_size(topology);
  finder_.reset();
  graph_.reset();
  Routing routing = routing_ && routing_->get_router_count() == topology.get_router_count()
                        ? Routing(topology, *routing_)
                        : Routing(topology);
  // Now, because an incremental update needs the former routes.
  routing.compute_all_routes(
      {topology.get_router_count() < kMinParallelRouterCount ? 1 : thread_count_});
  routing_.emplace(std::move(routing));
  links_ = topology.links;
}

void RouteCache::build_graph(const Topology& topology, PathEndpoints endpoints) {
  finder_.reset();
  has_conflicts_ = false;
  has_too_many_conflicts_ = false;
  graph_ = std::make_shared<const ContextGraph>(topology, *routing_, std::move(endpoints),
                                                thread_count_);
}

const ContextGraph& RouteCache::get_graph(const PlanInput& input) {
  check_plan_input(input);
  PathEndpoints endpoints{input.edge_routers};
  if (input.edge_routers.empty()) {
    endpoints.edge_routers.resize(input.routers.size());
    std::iota(endpoints.edge_routers.begin(), endpoints.edge_routers.end(), 0);
  }
  sort_unique_routers(endpoints.edge_routers);
  for (const auto& [context, flow_count] : input.loads) {
    if (context.previous == kNoRouter && context.next == kNoRouter && flow_count > 0 &&
        std::ranges::binary_search(endpoints.edge_routers, context.router)) {
      endpoints.local_routers.push_back(context.router);
    }
  }
  sort_unique_routers(endpoints.local_routers);
  return get_graph(input.topology, std::move(endpoints));
}

const ContextGraph& RouteCache::get_graph(const Topology& topology, PathEndpoints endpoints) {
  set_topology(topology);
  if (!graph_ || graph_->get_endpoints() != endpoints) build_graph(topology, std::move(endpoints));
  return *graph_;
}

const ConflictGraph* RouteCache::get_conflicts(const DeadlineCheck& is_expired) {
  if (!has_conflicts_ && !has_too_many_conflicts_) {
    if (!finder_) finder_.emplace(*graph_);
    has_conflicts_ =
        finder_->find_conflicts([](ContextId) { return true; }, is_expired, conflicts_);
    has_too_many_conflicts_ = !has_conflicts_ && !(is_expired && is_expired());
  }
  return has_conflicts_ ? &conflicts_ : nullptr;
}

const ConflictGraph* RouteCache::get_some_conflicts(std::span<const ContextId> ids) {
  if (has_conflicts_ || ids.empty()) return &conflicts_;
  std::vector<uint8_t> is_selected(graph_->get_routed_count());
  for (const ContextId id : ids) is_selected[id] = 1;
  if (!finder_) finder_.emplace(*graph_);
  return finder_->find_conflicts([&](ContextId id) { return is_selected[id] != 0; }, {},
                                 some_conflicts_)
             ? &some_conflicts_
             : nullptr;
}

std::vector<ContextLoad> RouteCache::compute_context_loads(const Topology& topology,
                                                           std::span<const Demand> demands) {
  check_demands(demands, topology);
  set_topology(topology);
  PathEndpoints endpoints{list_edge_routers(demands)};
  for (const Demand& demand : demands) {
    if (demand.source == demand.target && demand.flow_count > 0) {
      endpoints.local_routers.push_back(demand.source);
    }
  }
  sort_unique_routers(endpoints.local_routers);
  if (!graph_ ||
      !std::ranges::includes(graph_->get_endpoints().edge_routers, endpoints.edge_routers) ||
      !std::ranges::includes(graph_->get_endpoints().local_routers, endpoints.local_routers)) {
    build_graph(topology, std::move(endpoints));
  }
  const AdjacencyLists<Demand> demands_by_target(topology.get_router_count(), [&](const auto& add) {
    for (const Demand& demand : demands) add(demand.target, demand);
  });
  const auto add_demands = [&](RouterId target, std::span<double> source_counts) {
    for (const Demand& demand : demands_by_target[target]) {
      source_counts[demand.source] += demand.flow_count;
    }
  };
  return list_context_loads(*graph_, route_ingress_flows(*graph_, add_demands));
}

}  // namespace flowstitch::controller
