#pragma once

#include "api/api_context.h"
#include "coverage/report_service.h"

namespace flowstitch {

// All members are thread-safe, and the references outlive the routes.
struct CoverageSources {
  const ApiContext& context;
  ReportService& reports;
  // Earlier epochs get no report, because another shard has deleted its flows. Must not block.
  std::function<Epoch()> get_first_retained_epoch;
};

// /v1/coverage, /v1/report, /v1/report/pairs and /v1/report/routers.
ApiRoutes make_coverage_routes(const CoverageSources& sources);

// Implements ApiContext::get_period_coverage.
PeriodCoverage compute_period_coverage(const ApiContext& context, ReportService& reports,
                                       const EpochRange& range);

}  // namespace flowstitch
