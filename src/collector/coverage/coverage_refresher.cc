#include "collector/coverage/coverage_refresher.h"

#include "collector/coverage/summary_metrics.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr std::chrono::seconds kRefreshInterval{1};

void repeat_until_stopped(const std::stop_token& stop, const std::function<void()>& refresh) {
  std::string last_error;
  while (sleep_unless_stopped(stop, kRefreshInterval)) {
    try {
      refresh();
      last_error.clear();
    } catch (const UnavailableError&) {
      continue;  // The store logs the loss of its quorum.
    } catch (const std::exception& error) {
      if (last_error != error.what()) log_error("cannot compute coverage: {}", error.what());
      last_error = error.what();
    }
  }
}

}  // namespace

CoverageRefresher::CoverageRefresher(ReportService& reports, SummaryService& summaries,
                                     PeriodService& periods)
    : reports_(reports),
      summaries_(summaries),
      periods_(periods),
      recent_epoch_thread_(repeat_until_stopped, [this] { refresh_recent_epochs(); }),
      block_thread_(repeat_until_stopped, [this] {
        summaries_.get_cache().save_summaries();
        periods_.prepare_blocks();
      }) {}

void CoverageRefresher::collect_metrics(Metrics& metrics) const {
  reports_.collect_metrics(metrics);
  const std::lock_guard lock(mutex_);
  if (latest_summary_) add_summary_metrics(reports_.get_timing(), *latest_summary_, metrics);
  if (byte_coverage_) {
    metrics.push_back({"coverage_bytes_ratio",
                       "Lower bound on the share of bytes held in the latest merged epoch",
                       *byte_coverage_});
  }
}

void CoverageRefresher::refresh_recent_epochs() {
  const CoveragePeriod period =
      periods_.read_period({summaries_.get_first_awaited_epoch(), UINT64_MAX}, {});
  std::span<const EpochFigures> epochs = period.get_epochs();
  if (epochs.empty()) return;
  const CoverageSummaryPointer summary = summaries_.get_cache().find_summary(epochs.back().epoch);
  if (!summary) return;
  if (awaits_merged_bytes(*summary) && epochs.size() > 1) epochs = epochs.first(epochs.size() - 1);
  const std::lock_guard lock(mutex_);
  latest_summary_ = summary;
  byte_coverage_ = sum_figures(epochs.last(1), 1).byte_coverage;
}

}  // namespace flowstitch::collector
