#pragma once

#include <optional>

#include "api/route.h"
#include "config/deployment.h"
#include "coverage/epoch_report.h"

namespace flowstitch {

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

}  // namespace flowstitch
