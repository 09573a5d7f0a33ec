#pragma once

#include "api/api_context.h"
#include "coverage/report_service.h"

namespace flowstitch {

// /v1/coverage, /v1/report, /v1/report/pairs and /v1/report/routers.
ApiRoutes make_coverage_routes(const ApiContext& context, ReportService& reports);

// Implements ApiContext::get_period_coverage.
PeriodCoverage compute_period_coverage(const ApiContext& context, ReportService& reports,
                                       const EpochRange& range);

}  // namespace flowstitch
