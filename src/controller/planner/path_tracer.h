// Builds the PathGroup of some targets.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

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

  // The sum of the hashes of a set of nodes. With 128 bits, equal digests mean equal sets.
  using Digest = absl::uint128;

  // The vertices through which the paths to the present target enter a router.
  struct Arrivals {
    Digest digest = 0;  // Of their nodes.
    VertexId first = kNoVertex;
  };

  // For the latest target that used the vertex.
  struct VertexState {
    Digest arrival_digest = 0;  // Of the tails of the steps to `node`.
    Digest node_hash = 0;
    PathNode node = 0;
    VertexId next_arrival = kNoVertex;
  };

  explicit PathTracer(const ContextGraph& graph);

  void add_target(RouterId target);
  void update_node(RouterId router, uint32_t port, VertexId vertex);
  PathNode add_node(RouterId router, uint32_t port);

  const ContextGraph& graph_;
  PathGroup group_;
  std::vector<Arrivals> ingress_arrivals_;  // By router.
  std::vector<Arrivals> arrivals_;          // By router.
  std::vector<RouterId> link_targets_;      // By vertex.
  std::vector<VertexState> vertices_;
  // The key is the arrival digest plus the vertex.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, PathNode> nodes_by_digest_;
};

}  // namespace flowstitch::controller
