#pragma once

#include <string>

#include "base/metrics.h"
#include "base/time.h"
#include "coverage/coverage.pb.h"

namespace flowstitch {

// Such as "no_manifest".
std::string get_reason_name(pb::Gap::Reason reason);

void add_summary_metrics(const Timing& timing, const pb::CoverageSummary& summary,
                         Metrics& metrics);

}  // namespace flowstitch
