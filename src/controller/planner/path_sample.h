// Random paths, drawn in proportion to their flows, for the losses that no sum over contexts gives.
#pragma once

#include <vector>

#include "controller/planner/slice_masks.h"
#include "controller/planner/traffic_matrix.h"

namespace flowstitch::controller {

using ContextPath = std::vector<ContextId>;

struct PathSample {
  std::vector<ContextPath> planned_paths;
  // Half of them end in a discard at a random hop, and half go through a random waypoint.
  std::vector<ContextPath> unplanned_paths;
};

// Equal arguments give equal samples.
PathSample draw_path_sample(const ContextGraph& graph, const Routing& routing,
                            const TrafficMatrix& matrix);

// The mean share of slices that no context of a path owns; 0 without paths.
double compute_uncovered_share(const std::vector<ContextPath>& paths, const SliceMasks& masks);

}  // namespace flowstitch::controller
