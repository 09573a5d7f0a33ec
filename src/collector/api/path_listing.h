#pragma once

#include "collector/coverage/epoch_report.h"
#include "collector/coverage/path_selection.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// Writes the selected paths as the elements of a JSON array, each preceded by a newline.
void write_paths(const Deployment& deployment, const EpochReport& report,
                 const PathSelection& selection, bool has_details, const ByteSink& sink);

}  // namespace flowstitch::collector
