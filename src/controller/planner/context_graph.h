// The graph whose vertices are directed links and whose arcs are contexts. Each router has two
// more vertices: its ingress from outside the network and its egress. Paths are never enumerated.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "common/base/context.h"
#include "common/base/parallel.h"
#include "common/topology/routing.h"
#include "controller/planner/path_group.h"

namespace flowstitch::controller {

using VertexId = uint32_t;

inline constexpr ContextId kNoContext = UINT32_MAX;
inline constexpr size_t kMaxPlannedRouterCount = 4000;
inline constexpr size_t kMaxContextCount = 4'000'000;

struct ContextArc {
  VertexId tail = 0;  // The link from the previous hop.
  VertexId head = 0;  // The link to the next hop. A discard leads to the egress vertex.
};

// The routers between which paths are planned. Both lists are ascending.
struct PathEndpoints {
  std::vector<RouterId> edge_routers;
  std::vector<RouterId> local_routers;  // Edge routers with flows that use no link.

  bool operator==(const PathEndpoints&) const = default;
};

// Immutable. Routed contexts, which lie on a path, have the lowest ids; spare contexts follow.
class ContextGraph {
 public:
  // Throws InputError if `topology` exceeds kMaxPlannedRouterCount or kMaxContextCount.
  static void check_size(const Topology& topology);

  ContextGraph(const Topology& topology, const Routing& routing, PathEndpoints endpoints,
               size_t thread_count = 1);

  size_t get_router_count() const { return router_count_; }
  size_t get_link_count() const { return links_.size(); }
  size_t get_vertex_count() const { return links_.size() + 2 * router_count_; }
  size_t get_context_count() const { return contexts_.size(); }
  size_t get_routed_count() const { return routed_count_; }
  const PathEndpoints& get_endpoints() const { return endpoints_; }
  // Indexed by VertexId.
  const std::vector<Link>& get_links() const { return links_; }

  // For passes over this graph. A small graph has one thread, because starting more takes longer.
  const ThreadOptions& get_threads() const { return threads_; }
  // Each edge router is a target of one group, whatever the thread count. Not empty.
  const std::vector<PathGroup>& get_path_groups() const { return path_groups_; }
  const Routing& get_routing() const { return routing_; }

  VertexId get_ingress_vertex(RouterId router) const { return links_.size() + router; }
  VertexId get_egress_vertex(RouterId router) const {
    return links_.size() + router_count_ + router;
  }

  const Context& get_context(ContextId id) const { return contexts_[id]; }
  RouterId get_router(ContextId id) const { return contexts_[id].router; }
  const ContextArc& get_arc(ContextId id) const { return arcs_[id]; }

  // The first routed context of `router`, and the id after its last one.
  std::pair<ContextId, ContextId> get_routed_interval(size_t router) const {
    return {first_routed_ids_[router], first_routed_ids_[router + 1]};
  }

  // The same for its spare contexts.
  std::pair<ContextId, ContextId> get_spare_interval(size_t router) const {
    return {first_spare_ids_[router], first_spare_ids_[router + 1]};
  }

  // All contexts, ascending by Context::pack().
  std::span<const ContextId> get_sorted_ids() const { return sorted_ids_; }
  // Returns kNoContext if the topology lacks a router or link of `context`.
  ContextId find_context(const Context& context) const;

  // The contexts on all paths to the edge router `target`. Each context precedes those upstream
  // of it. Only for results per target: a pass over the path groups has far fewer steps.
  std::vector<ContextId> list_contexts_toward(RouterId target) const;

 private:
  friend class PathTracer;

  void index_links();
  void number_contexts(std::span<const uint8_t> is_routed);
  uint32_t get_degree(RouterId router) const {
    return first_links_[router + 1] - first_links_[router];
  }
  uint32_t get_exit_port(RouterId router, RouterId exit_hop) const {
    return get_degree(router) + (exit_hop - kDiscardHop);
  }
  uint16_t get_port(RouterId source, RouterId target) const {
    return ports_[source * router_count_ + target];
  }

  size_t router_count_;
  std::vector<Link> links_;
  Routing routing_;
  PathEndpoints endpoints_;
  std::vector<VertexId> first_links_;  // By source router.
  std::vector<uint16_t> ports_;        // By router pair: index among the source's links.
  std::vector<std::vector<VertexId>> incoming_vertices_;  // By router; the ingress is last.
  std::vector<uint32_t> first_sorted_indexes_;            // By tail vertex.
  std::vector<ContextId> sorted_ids_;
  std::vector<Context> contexts_;
  std::vector<ContextArc> arcs_;
  size_t routed_count_ = 0;
  std::vector<ContextId> first_routed_ids_;  // By router.
  std::vector<ContextId> first_spare_ids_;   // By router.
  ThreadOptions threads_;
  std::vector<PathGroup> path_groups_;
  std::vector<std::pair<uint16_t, uint16_t>> target_indexes_;  // By router: a group, and its index.
};

}  // namespace flowstitch::controller
