#include "controller/planner/path_tracer.h"

#include <xxhash.h>

#include <algorithm>

namespace flowstitch::controller {
namespace {

absl::uint128 hash_node(PathNode node) {
  const XXH128_hash_t hash = XXH3_128bits(&node, sizeof(node));
  return absl::MakeUint128(hash.high64, hash.low64);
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
      vertices_(graph.get_link_count() + graph.get_router_count()) {
  group_.first_steps.resize(graph.get_router_count() + 1);
  group_.node_routers.resize(graph.get_router_count(), kNoRouter);
  group_.first_target_nodes.push_back(0);
  for (const Link& link : graph.get_links()) link_targets_.push_back(link.target);
  for (const RouterId source : graph.get_endpoints().edge_routers) {
    ingress_arrivals_[source] = {hash_node(source), graph.get_ingress_vertex(source)};
    vertices_[graph.get_ingress_vertex(source)].node = source;
  }
}

void PathTracer::add_target(RouterId target) {
  arrivals_ = ingress_arrivals_;
  const PathEndpoints& endpoints = graph_.get_endpoints();
  if (!std::ranges::binary_search(endpoints.local_routers, target)) arrivals_[target] = {};
  const TargetRoutes& routes = graph_.get_routing().get_routes(target);
  const std::span<const RouterId> routers = routes.get_order();
  for (size_t rank = routers.size(); rank-- > 1;) {
    const RouterId router = routers[rank];
    if (arrivals_[router].first == kNoVertex) continue;
    // Links and next hops both ascend. A scan avoids the cache misses of the graph's port table.
    const VertexId first_vertex = graph_.first_links_[router];
    VertexId vertex = first_vertex;
    for (const RouterId next_hop : routes.get_next_hops(router)) {
      while (link_targets_[vertex] != next_hop) ++vertex;
      const uint32_t port = vertex - first_vertex;
      VertexState& state = vertices_[vertex];
      if (state.arrival_digest != arrivals_[router].digest) update_node(router, port, vertex);
      group_.target_nodes.push_back(state.node);
      Arrivals& arrivals = arrivals_[next_hop];
      state.next_arrival = arrivals.first;
      arrivals = {arrivals.digest + state.node_hash, vertex};
    }
  }
  group_.egress_nodes.push_back(add_node(target, graph_.get_exit_port(target, kNoRouter)));
  group_.target_nodes.push_back(group_.egress_nodes.back());
  group_.first_target_nodes.push_back(group_.target_nodes.size());
}

void PathTracer::update_node(RouterId router, uint32_t port, VertexId vertex) {
  VertexState& state = vertices_[vertex];
  state.arrival_digest = arrivals_[router].digest;
  const Digest key = state.arrival_digest + vertex;
  const auto [entry, is_new] =
      nodes_by_digest_.try_emplace({absl::Uint128High64(key), absl::Uint128Low64(key)});
  if (is_new) entry->second = add_node(router, port);
  state.node = entry->second;
  state.node_hash = hash_node(state.node);
}

PathNode PathTracer::add_node(RouterId router, uint32_t port) {
  const auto node = static_cast<PathNode>(group_.get_node_count());
  for (VertexId tail = arrivals_[router].first; tail != kNoVertex;
       tail = vertices_[tail].next_arrival) {
    group_.steps.push_back({graph_.first_sorted_indexes_[tail] + port, vertices_[tail].node, node});
  }
  group_.first_steps.push_back(group_.steps.size());
  group_.node_routers.push_back(router);
  return node;
}

}  // namespace flowstitch::controller
