#include "controller/planner/link_order.h"

#include <algorithm>

#include "controller/planner/adjacency.h"

namespace flowstitch::controller {
namespace {

constexpr uint32_t kNoComponent = UINT32_MAX;

std::vector<ContextArc> list_ordering_arcs(const ContextGraph& graph, OrderScope scope) {
  std::vector<ContextArc> arcs;
  if (scope == OrderScope::kNone) return arcs;
  const auto is_transit = [](const Context& context) {
    return context.previous != kNoRouter && context.next != kNoRouter &&
           context.previous != context.next;
  };
  std::vector<uint8_t> has_transit(graph.get_router_count());
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    arcs.push_back(graph.get_arc(id));
    if (is_transit(graph.get_context(id))) has_transit[graph.get_router(id)] = 1;
  }
  if (scope == OrderScope::kRouted) return arcs;
  for (ContextId id = graph.get_routed_count(); id < graph.get_context_count(); ++id) {
    if (has_transit[graph.get_router(id)] && is_transit(graph.get_context(id))) {
      arcs.push_back(graph.get_arc(id));
    }
  }
  return arcs;
}

// Depth-first search from `root` that skips visited vertices. Appends to `vertices` in postorder.
void append_postorder(const AdjacencyLists<VertexId>& neighbors, VertexId root,
                      std::vector<uint8_t>& is_visited, std::vector<VertexId>& vertices) {
  if (is_visited[root]) return;
  is_visited[root] = 1;
  std::vector<std::pair<VertexId, uint32_t>> stack = {{root, 0}};
  while (!stack.empty()) {
    auto& [vertex, next_index] = stack.back();
    if (next_index == neighbors[vertex].size()) {
      vertices.push_back(vertex);
      stack.pop_back();
    } else if (const VertexId neighbor = neighbors[vertex][next_index++]; !is_visited[neighbor]) {
      is_visited[neighbor] = 1;
      stack.emplace_back(neighbor, 0);
    }
  }
}

// Kosaraju's algorithm.
LinkOrder find_strong_components(size_t vertex_count, const std::vector<ContextArc>& arcs) {
  const AdjacencyLists<VertexId> successors(vertex_count, [&](const auto& add) {
    for (const ContextArc& arc : arcs) add(arc.tail, arc.head);
  });
  const AdjacencyLists<VertexId> predecessors(vertex_count, [&](const auto& add) {
    for (const ContextArc& arc : arcs) add(arc.head, arc.tail);
  });
  std::vector<uint8_t> is_visited(vertex_count);
  std::vector<VertexId> postorder;
  for (VertexId root = 0; root < vertex_count; ++root) {
    append_postorder(successors, root, is_visited, postorder);
  }
  LinkOrder order{std::vector<uint32_t>(vertex_count)};
  std::ranges::fill(is_visited, 0);
  std::vector<VertexId> members;
  for (auto root = postorder.rbegin(); root != postorder.rend(); ++root) {
    members.clear();
    append_postorder(predecessors, *root, is_visited, members);
    for (const VertexId member : members) order.components[member] = order.component_count;
    if (!members.empty()) ++order.component_count;
  }
  return order;
}

// Removes the arcs that a two-arc path through a large component implies. In a hierarchy the core
// is such a component, and this removes the arc of each pair of access links at a core router.
void remove_implied_arcs(LinkOrder& order) {
  std::vector<uint32_t> sizes(order.component_count);
  for (const uint32_t component : order.components) ++sizes[component];
  const auto keep_larger = [&](uint32_t& largest, uint32_t component) {
    if (largest == kNoComponent || sizes[component] > sizes[largest]) largest = component;
  };
  std::vector<uint32_t> largest_successors(order.component_count, kNoComponent);
  std::vector<uint32_t> largest_predecessors(order.component_count, kNoComponent);
  for (const OrderArc& arc : order.arcs) {
    keep_larger(largest_successors[arc.upstream], arc.downstream);
    keep_larger(largest_predecessors[arc.downstream], arc.upstream);
  }
  std::erase_if(order.arcs, [&](const OrderArc& arc) {
    return largest_successors[arc.upstream] == largest_predecessors[arc.downstream];
  });
  std::ranges::sort(order.arcs);
  order.arcs.erase(std::ranges::unique(order.arcs).begin(), order.arcs.end());
}

}  // namespace

LinkOrder compute_link_order(const ContextGraph& graph, OrderScope scope) {
  const std::vector<ContextArc> arcs = list_ordering_arcs(graph, scope);
  LinkOrder order = find_strong_components(graph.get_vertex_count(), arcs);
  for (const ContextArc& arc : arcs) {
    const OrderArc order_arc{order.components[arc.tail], order.components[arc.head]};
    if (order_arc.upstream != order_arc.downstream) order.arcs.push_back(order_arc);
  }
  remove_implied_arcs(order);
  return order;
}

}  // namespace flowstitch::controller
