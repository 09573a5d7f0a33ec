#pragma once

#include <mutex>
#include <thread>

#include "collector/coverage/period_service.h"

namespace flowstitch::collector {

// Computes reports and the sums of periods ahead of requests, and saves summaries, on two threads.
class CoverageRefresher {
 public:
  CoverageRefresher(ReportService& reports, SummaryService& summaries, PeriodService& periods);

  // Describes the last refresh. Thread-safe, and does not block.
  void collect_metrics(Metrics& metrics) const;

 private:
  void refresh_recent_epochs();

  ReportService& reports_;
  SummaryService& summaries_;
  PeriodService& periods_;
  mutable std::mutex mutex_;
  CoverageSummaryPointer latest_summary_;
  std::optional<double> byte_coverage_;  // Of the latest epoch that does not await its merge.
  std::jthread recent_epoch_thread_;
  std::jthread block_thread_;
};

}  // namespace flowstitch::collector
