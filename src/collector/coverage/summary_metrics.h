#pragma once

#include <string>

#include "collector/coverage/coverage.pb.h"
#include "common/base/metrics.h"
#include "common/base/time.h"

namespace flowstitch::collector {

// Such as "no_manifest".
std::string get_reason_name(pb::Gap::Reason reason);

void add_summary_metrics(const Timing& timing, const pb::CoverageSummary& summary,
                         Metrics& metrics);

}  // namespace flowstitch::collector
