#include "controller/planner/path_tracer.h"

#include <algorithm>

namespace flowstitch::controller {
namespace {

// Sums of these values serve as digests of sets. A collision only prevents sharing.
uint64_t scramble_number(uint64_t number) {
  number = (number + 1) * 0x9E3779B97F4A7C15;
  return (number ^ number >> 32) * 0xD6E8FEB86659FD93;
}

// The preorder of a tree of routes to one router, followed by the routers outside that tree.
std::vector<RouterId> list_routers_by_proximity(const Routing& routing, RouterId root) {
  std::vector<std::vector<RouterId>> children(routing.get_router_count());
  std::vector<RouterId> stack;
  for (RouterId router = 0; router < children.size(); ++router) {
    const std::span<const RouterId> next_hops = routing.get_next_hops(router, root);
    (next_hops.empty() ? stack : children[next_hops.front()]).push_back(router);
  }
  std::vector<RouterId> order;
  while (!stack.empty()) {
    order.push_back(stack.back());
    stack.pop_back();
    stack.insert(stack.end(), children[order.back()].begin(), children[order.back()].end());
  }
  return order;
}

}  // namespace

std::vector<std::vector<RouterId>> group_targets(const Routing& routing,
                                                 std::span<const RouterId> edge_routers,
                                                 size_t link_count) {
  constexpr size_t kMaxGroupCount = 8;
  constexpr size_t kMinLinkVisitsPerGroup = 20'000;
  std::vector<std::vector<RouterId>> groups(std::clamp<size_t>(
      edge_routers.size() * link_count / kMinLinkVisitsPerGroup, 1, kMaxGroupCount));
  if (edge_routers.empty()) return groups;
  size_t rank = 0;
  for (const RouterId router : list_routers_by_proximity(routing, edge_routers.front())) {
    if (std::ranges::binary_search(edge_routers, router))
      groups[rank++ * groups.size() / edge_routers.size()].push_back(router);
  }
  return groups;
}

PathGroup PathTracer::trace_paths(const ContextGraph& graph, std::vector<RouterId> targets) {
  PathTracer tracer(graph);
  for (const RouterId target : targets) tracer.add_target(target);
  PathGroup group = std::move(tracer.group_);
  group.targets = std::move(targets);
  group.nodes_by_router = {graph.get_router_count(), [&](const auto& add) {
                             for (PathNode node = graph.get_router_count();
                                  node < group.get_node_count(); ++node) {
                               add(group.node_routers[node], node);
                             }
                           }};
  return group;
}

PathTracer::PathTracer(const ContextGraph& graph)
    : graph_(graph),
      ingress_arrivals_(graph.get_router_count()),
      vertices_(graph.get_link_count() + graph.get_router_count()),
      latest_targets_(graph.get_router_count(), kNoRouter),
      node_ports_(graph.get_router_count()) {
  group_.first_steps.resize(graph.get_router_count() + 1);
  group_.node_routers.resize(graph.get_router_count(), kNoRouter);
  group_.first_target_nodes.push_back(0);
  for (const RouterId source : graph.get_endpoints().edge_routers) {
    ingress_arrivals_[source] = {scramble_number(source), graph.get_ingress_vertex(source), 1};
    vertices_[graph.get_ingress_vertex(source)].node = source;
  }
}

void PathTracer::add_target(RouterId target) {
  target_ = target;
  arrivals_ = ingress_arrivals_;
  const PathEndpoints& endpoints = graph_.get_endpoints();
  if (!std::ranges::binary_search(endpoints.local_routers, target)) arrivals_[target] = {};
  for (const RouterId source : endpoints.edge_routers) latest_targets_[source] = target;
  const TargetRoutes& routes = graph_.get_routing().get_routes(target);
  const std::span<const RouterId> routers = routes.get_order();
  for (size_t rank = routers.size(); rank-- > 1;) {
    const RouterId router = routers[rank];
    if (arrivals_[router].count == 0) continue;
    for (const RouterId next_hop : routes.get_next_hops(router)) {
      const uint32_t port = graph_.get_port(router, next_hop);
      const VertexId vertex = graph_.first_links_[router] + port;
      const PathNode node = find_node(router, port, vertex);
      latest_targets_[node] = target;
      group_.target_nodes.push_back(node);
      Arrivals& arrivals = arrivals_[next_hop];
      vertices_[vertex].next_arrival = arrivals.first;
      arrivals = {arrivals.digest + scramble_number(node), vertex, arrivals.count + 1};
    }
  }
  group_.egress_nodes.push_back(add_node(target, graph_.get_exit_port(target, kNoRouter)));
  group_.target_nodes.push_back(group_.egress_nodes.back());
  group_.first_target_nodes.push_back(group_.target_nodes.size());
}

PathNode PathTracer::find_node(RouterId router, uint32_t port, VertexId vertex) {
  VertexState& state = vertices_[vertex];
  const uint64_t digest = arrivals_[router].digest;
  if (state.digest != digest) {
    state.digest = digest;
    const auto [entry, is_new] = nodes_by_digest_.try_emplace(digest + vertex);
    if (is_new) return state.node = entry->second = add_node(router, port);
    state.node = entry->second;
  }
  if (!has_present_arrivals(state.node, router, port)) state.node = add_node(router, port);
  return state.node;
}

// A target uses at most one node of each vertex, so equal counts imply equal sets.
bool PathTracer::has_present_arrivals(PathNode node, RouterId router, uint32_t port) const {
  const std::span<const PathStep> steps = group_.get_steps_to(node);
  uint32_t present_count = 0;
  for (const PathStep& step : steps) present_count += latest_targets_[step.tail] == target_;
  return present_count == steps.size() && present_count == arrivals_[router].count &&
         group_.node_routers[node] == router && node_ports_[node] == port;
}

PathNode PathTracer::add_node(RouterId router, uint32_t port) {
  const auto node = static_cast<PathNode>(group_.get_node_count());
  for (VertexId tail = arrivals_[router].first; tail != kNoVertex;
       tail = vertices_[tail].next_arrival) {
    group_.steps.push_back({graph_.first_sorted_indexes_[tail] + port, vertices_[tail].node, node});
  }
  group_.first_steps.push_back(group_.steps.size());
  group_.node_routers.push_back(router);
  latest_targets_.push_back(kNoRouter);
  node_ports_.push_back(static_cast<uint16_t>(port));
  return node;
}

}  // namespace flowstitch::controller
