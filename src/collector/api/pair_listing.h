#pragma once

#include "collector/coverage/epoch_report.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// Writes the body of /v1/report/pairs. With more than `max_size` edge routers, each row and column
// stands for a group of consecutive ones.
void write_pairs(const Deployment& deployment, const EpochReport& report, size_t max_size,
                 const ByteSink& sink);

}  // namespace flowstitch::collector
