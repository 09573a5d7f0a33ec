// The JSON forms of coverage reports. See docs/api.md.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "collector/coverage/epoch_report.h"
#include "collector/coverage/summary_cache.h"
#include "common/api/time_range.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// Null for kNoRouter. A router that is newer than `deployment` is shown by its id.
nlohmann::ordered_json describe_router(const Deployment& deployment, uint32_t router);

nlohmann::ordered_json describe_summary(const Deployment& deployment,
                                        const pb::CoverageSummary& summary);

// `summaries` are those of the reported epochs of `range`; the other epochs have coverage 0.
nlohmann::ordered_json describe_period_totals(const Timing& timing, const EpochRange& range,
                                              std::span<const CoverageSummaryPointer> summaries);
// The totals and the largest gaps.
nlohmann::ordered_json describe_period(const Deployment& deployment, const EpochRange& range,
                                       std::span<const CoverageSummaryPointer> summaries);

// With the ranges of each hop and the reasons for the loss.
nlohmann::ordered_json describe_path(const Deployment& deployment, const EpochReport& report,
                                     const RoutedPath& path);

nlohmann::ordered_json describe_routers(const Deployment& deployment, const EpochReport& report);

}  // namespace flowstitch::collector
