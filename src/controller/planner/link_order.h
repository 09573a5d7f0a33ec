// The order that contexts impose on links: a context's tail precedes its head. Links on a cycle
// form one component. A set of components that is closed under "precedes" is a cut, which every
// walk from an ingress to an egress crosses at most once.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "controller/planner/context_graph.h"

namespace flowstitch::controller {

enum class OrderScope {
  kAllTransit,  // Every context of a router that carries transit traffic, so reroutes obey it too.
  kRouted,      // The contexts of the current routes.
  kNone,        // Each link is its own component, and there are no arcs.
};

struct OrderArc {
  uint32_t upstream = 0;
  uint32_t downstream = 0;

  auto operator<=>(const OrderArc&) const = default;
};

struct LinkOrder {
  std::vector<uint32_t> components;  // Indexed by VertexId.
  size_t component_count = 0;
  std::vector<OrderArc> arcs;  // Between components; acyclic. Most implied arcs are omitted.
};

LinkOrder compute_link_order(const ContextGraph& graph, OrderScope scope);

}  // namespace flowstitch::controller
