#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "collector/coverage/period_service.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// The steps that compute reports, merged bytes and the sums of periods ahead of requests.
class CoverageSteps {
 public:
  CoverageSteps(ReportService& reports, SummaryService& summaries, PeriodService& periods)
      : reports_(reports), summaries_(summaries), periods_(periods) {}

  // They use this object.
  std::vector<Step> make_steps();

  // Describes the latest report. Thread-safe, and does not block.
  void collect_metrics(Metrics& metrics) const;

 private:
  StepResult refresh_recent_reports(const StepTask& task);
  void update_metrics(std::span<const EpochFigures> epochs);

  ReportService& reports_;
  SummaryService& summaries_;
  PeriodService& periods_;
  mutable std::mutex mutex_;
  CoverageSummaryPointer latest_summary_;
  std::optional<double> byte_coverage_;  // Of the latest epoch that does not await its merge.
};

}  // namespace flowstitch::collector
