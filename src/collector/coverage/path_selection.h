#pragma once

#include <functional>
#include <optional>

#include "collector/coverage/listed_paths.h"

namespace flowstitch::collector {

struct PathSelection {
  std::optional<RouterId> ingress;
  std::optional<RouterId> egress;
  std::optional<RouterId> router;  // At any hop.
  std::optional<double> below;     // Exclusive upper bound on the coverage.
  std::optional<size_t> limit;     // Selects the paths with the least coverage, in ascending order.
};

// The path is valid only during the call.
using PathVisitor = std::function<void(const RoutedPath& path, double coverage)>;

// Calls `visit_path` on the calling thread. Without a limit, and among equal coverages, the paths
// are ascending by egress and always in the same order.
void visit_selected_paths(const ListedPaths& listed, const PathSelection& selection,
                          const PathVisitor& visit_path);

}  // namespace flowstitch::collector
