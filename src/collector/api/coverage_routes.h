#pragma once

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/coverage/period_service.h"

namespace flowstitch::collector {

// All members are thread-safe, and the references outlive the routes.
struct CoverageSources {
  const ApiContext& context;
  ReportService& reports;
  SummaryService& summaries;
  PeriodService& periods;
  // Earlier epochs get no report, because another shard has deleted its flows. Must not block.
  std::function<Epoch()> get_first_retained_epoch;
};

// /v1/coverage, /v1/report, /v1/report/pairs and /v1/report/routers.
ApiRoutes make_coverage_routes(const CoverageSources& sources);

// Up to this size a report takes milliseconds, so a query computes it instead of stating 0.
inline constexpr size_t kMaxInlineReportRouterCount = 128;

class ClusterCoverage final : public CoverageProvider {
 public:
  ClusterCoverage(const ApiContext& context, PeriodService& periods,
                  std::chrono::microseconds merge_timeout = kQueryMergeWait)
      : context_(context), periods_(periods), merge_timeout_(merge_timeout) {}

  PeriodCoverage get_period_coverage(const EpochRange& range) const override;
  PeriodCoverage get_available_coverage(const EpochRange& range) const override;
  Epoch find_first_retained_epoch(const EpochRange& range) const override;
  UndeliveredEpochs find_undelivered_epochs(
      EpochRange range, const BilledPortPredicate& has_billed_port) const override;

 private:
  PeriodCoverage read_coverage(const EpochRange& range, const MergeWait& wait,
                               MissingReports missing_reports) const;
  // Reflects the batches that the other shards hold during the call.
  CoveragePeriod read_checked_period(
      const EpochRange& range, const MergeWait& wait,
      MissingReports missing_reports = MissingReports::kCompute) const;

  const ApiContext& context_;
  PeriodService& periods_;
  const std::chrono::microseconds merge_timeout_;
};

}  // namespace flowstitch::collector
