// The JSON forms of coverage reports. See docs/api.md.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "collector/coverage/coverage_totals.h"
#include "collector/coverage/epoch_report.h"
#include "common/api/time_range.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// Null for kNoRouter. A router that is newer than `deployment` is shown by its id.
nlohmann::ordered_json describe_router(const Deployment& deployment, uint32_t router);

nlohmann::ordered_json describe_summary(const Deployment& deployment,
                                        const pb::CoverageSummary& summary);

// An epoch of `range` that `period` lacks has coverage 0.
nlohmann::ordered_json describe_period_totals(const Timing& timing, const EpochRange& range,
                                              const CoveragePeriod& period,
                                              bool lists_floods = false);
// The totals and the largest gaps. `range` must include every epoch of `period`.
nlohmann::ordered_json describe_period(const Deployment& deployment, const EpochRange& range,
                                       const CoveragePeriod& period);

// Half-open intervals.
nlohmann::ordered_json describe_intervals(std::span<const TimeInterval> intervals);
// With the ranges of each hop and the reasons for the loss.
nlohmann::ordered_json describe_path(const Deployment& deployment, const EpochReport& report,
                                     const RoutedPath& path);

nlohmann::ordered_json describe_routers(const Deployment& deployment, const EpochReport& report);

}  // namespace flowstitch::collector
