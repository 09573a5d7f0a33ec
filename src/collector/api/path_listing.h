#pragma once

#include <optional>

#include "collector/coverage/epoch_report.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

struct PathSelection {
  std::optional<RouterId> ingress;
  std::optional<RouterId> egress;
  std::optional<RouterId> router;  // At any hop.
  std::optional<double> below;     // Exclusive upper bound on the coverage.
  std::optional<size_t> limit;     // Selects the paths with the least coverage, in ascending order.
  bool has_details = false;
};

// Writes the selected paths as the elements of a JSON array, each preceded by a newline.
void write_paths(const Deployment& deployment, const EpochReport& report,
                 const PathSelection& selection, const ByteSink& sink);

}  // namespace flowstitch::collector
