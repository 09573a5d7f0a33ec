#pragma once

#include <cstdint>
#include <vector>

#include "common/topology/link_graph.h"
#include "common/topology/target_routes.h"

namespace flowstitch {

// The differences between two graphs. A link that changed is in both lists.
struct LinkChanges {
  std::vector<Link> removed;  // Sorted by (source, target).
  std::vector<Link> added;
};

// The distances to one target after link changes, in time proportional to the routers whose
// distance changes. The old distances are not stored, but summed along the old routes on demand.
class DistanceUpdate {
 public:
  // Both graphs must have the same overloaded routers.
  DistanceUpdate(const LinkGraph& old_graph, const TargetRoutes& old_routes, const LinkGraph& graph,
                 const LinkChanges& changes);

  uint64_t get_distance(RouterId router) {
    if (distances_[router] == kUnknownDistance) distances_[router] = get_old_distance(router);
    return distances_[router];
  }

  // The routers whose next hops may have changed, ascending.
  std::vector<RouterId> find_candidate_routers();

 private:
  static constexpr uint64_t kUnknownDistance = UINT64_MAX;

  uint64_t get_old_distance(RouterId router);
  void invalidate_if_cut_off(RouterId router);
  void lower_distance(RouterId router, RouterId next_hop, uint32_t weight);

  const LinkGraph& old_graph_;
  const TargetRoutes& old_routes_;
  const LinkGraph& graph_;
  const LinkChanges& changes_;
  std::vector<uint64_t> old_distances_;
  std::vector<uint64_t> distances_;
  std::vector<RouterId> moved_routers_;  // Those whose distance was invalidated or lowered.
  std::vector<RouterId> walk_;
  DistanceQueue queue_;
};

}  // namespace flowstitch
