#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "collector/coverage/epoch_report.h"
#include "collector/coverage/summary_cache.h"
#include "collector/history/history_builder.h"
#include "common/base/metrics.h"

namespace flowstitch::collector {

// Publishes and revises the reports of one collector. An epoch's report is published after the
// epoch's end, once all of its inputs are saved or a timeout has passed. Every report derives from
// a quorum read. Thread-safe; the getters block and throw UnavailableError without a quorum.
class ReportService {
 public:
  ReportService(const CoverageConfig& config, ObjectStore& store, HistoryBuilder& history_builder,
                std::function<int64_t()> get_time_us);

  // Blocks while another replica's clock may have passed a publication time that this one has not:
  // at most twice the clock error. Afterwards, the getters return what any replica has published.
  void wait_for_publication_time() const;

  // Returns nullptr until the report is published.
  EpochReportPointer get_report(Epoch epoch);
  CoverageSummaryPointer get_summary(Epoch epoch);

  // The latest epoch whose report is published.
  Epoch find_latest_epoch();

  // Ascending. Omits the epochs in [first, last] that have no objects or no report yet.
  std::vector<CoverageSummaryPointer> get_summaries(Epoch first, Epoch last);

  // Computes reports ahead of requests and saves their summaries. Call it periodically, from one
  // thread.
  void refresh_reports();

  // Describes the last refresh. Does not block.
  void collect_metrics(Metrics& metrics) const;

 private:
  struct CachedReport {
    Epoch epoch = 0;
    std::mutex mutex;  // Held while the report is computed.
    EpochReportPointer report;
    size_t object_count = 0;
    int64_t next_revision_us = 0;
  };

  EpochSnapshotPointer read_epoch(Epoch epoch);
  EpochSnapshotPointer wait_for_inputs(EpochSnapshotPointer snapshot, int64_t timeout_us);
  EpochReportPointer publish_report(EpochSnapshotPointer snapshot);
  CoverageSummaryPointer publish_summary(const EpochSnapshotPointer& snapshot);
  std::shared_ptr<CachedReport> get_cached_report(Epoch epoch);
  void backfill_summary(Epoch last);

  const CoverageConfig config_;
  ObjectStore& store_;
  HistoryBuilder& history_builder_;
  const std::function<int64_t()> get_time_us_;
  SummaryCache summaries_;
  Epoch backfilled_epoch_ = UINT64_MAX;  // The oldest that backfill_summary has reached.

  mutable std::mutex mutex_;
  std::list<std::shared_ptr<CachedReport>> reports_;  // Most recently used first.
  CoverageSummaryPointer latest_summary_;
  uint64_t report_count_ = 0;
  int64_t total_compute_us_ = 0;
};

}  // namespace flowstitch::collector
