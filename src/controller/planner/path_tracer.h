// Builds the PathGroup of some targets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/planner/context_graph.h"

namespace flowstitch::controller {

// Divides the edge routers into groups whose members are close to each other, and so share most of
// their paths. The result is not empty, and does not depend on the thread count.
std::vector<std::vector<RouterId>> group_targets(const Routing& routing,
                                                 std::span<const RouterId> edge_routers,
                                                 size_t link_count);

class PathTracer {
 public:
  // Needs only the links and the endpoints of `graph`. The ids of the resulting steps are indexes
  // into ContextGraph::get_sorted_ids.
  static PathGroup trace_paths(const ContextGraph& graph, std::vector<RouterId> targets);

 private:
  static constexpr VertexId kNoVertex = UINT32_MAX;

  // The vertices through which the paths to the present target enter a router.
  struct Arrivals {
    uint64_t digest = 0;  // Of their nodes, in any order.
    VertexId first = kNoVertex;
    uint32_t count = 0;
  };

  struct VertexState {
    uint64_t digest = 0;  // Of the arrivals from which `node` was made.
    PathNode node = 0;    // For the latest target that used this vertex.
    VertexId next_arrival = kNoVertex;
  };

  explicit PathTracer(const ContextGraph& graph);

  void add_target(RouterId target);
  PathNode find_node(RouterId router, uint32_t port, VertexId vertex);
  PathNode add_node(RouterId router, uint32_t port);
  bool has_present_arrivals(PathNode node, RouterId router, uint32_t port) const;

  const ContextGraph& graph_;
  PathGroup group_;
  std::vector<Arrivals> ingress_arrivals_;  // By router.
  std::vector<Arrivals> arrivals_;          // By router.
  std::vector<VertexState> vertices_;
  RouterId target_ = kNoRouter;
  std::vector<RouterId> latest_targets_;  // By node.
  std::vector<uint16_t> node_ports_;      // By node.
  absl::flat_hash_map<uint64_t, PathNode> nodes_by_digest_;
};

}  // namespace flowstitch::controller
