// All paths to some targets as one acyclic graph, in which they share what lies upstream.
//
// A node is a link together with the set of paths that lead to it. Targets whose routes agree
// upstream of a link use the same node, so a pass visits that part once for all of them. Every walk
// from an ingress node to an egress node is a routed path, and each path is exactly one walk.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/context.h"
#include "controller/planner/adjacency.h"

namespace flowstitch::controller {

using ContextId = uint32_t;
// The ingress node of a router has the router's id.
using PathNode = uint32_t;

struct PathStep {
  ContextId id = 0;
  PathNode tail = 0;
  PathNode head = 0;
};

struct PathGroup {
  size_t get_node_count() const { return first_steps.size() - 1; }
  // The steps whose head is `node`. They all belong to one router.
  std::span<const PathStep> get_steps_to(PathNode node) const {
    return {steps.data() + first_steps[node], steps.data() + first_steps[node + 1]};
  }
  // The nodes on the paths to targets[index], without the ingress nodes. Each follows those
  // upstream of it, and the nodes that leave one router are adjacent.
  std::span<const PathNode> get_nodes_toward(size_t index) const {
    return {target_nodes.data() + first_target_nodes[index],
            target_nodes.data() + first_target_nodes[index + 1]};
  }

  std::vector<RouterId> targets;
  std::vector<PathNode> egress_nodes;        // Parallel to `targets`.
  std::vector<PathStep> steps;               // Each follows all steps upstream of it.
  std::vector<uint32_t> first_steps;         // By node, with one more element.
  std::vector<RouterId> node_routers;        // By node, the router of the steps to it.
  AdjacencyLists<PathNode> nodes_by_router;  // The inverse of that.
  std::vector<PathNode> target_nodes;
  std::vector<uint32_t> first_target_nodes;  // Parallel to `targets`, with one more element.
};

}  // namespace flowstitch::controller
