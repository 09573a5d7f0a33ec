#include "collector/coverage/coverage_steps.h"

#include <algorithm>

#include "collector/coverage/summary_metrics.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kSettlementPollIntervalUs = 20 * kMillisecondUs;
// A pause of this length starts a report although the epoch is not settled or not the latest.
constexpr int64_t kReportDebounceUs = 50 * kMillisecondUs;

}  // namespace

std::vector<Step> CoverageSteps::make_steps() {
  const int64_t epoch_us = reports_.get_timing().epoch_us;
  const auto save_block = [this](const StepTask& task) {
    return periods_.prepare_block(task.first, task.stop) ? StepResult::kDone : StepResult::kRetry;
  };
  const auto save_summaries = [this](const StepTask& /*task*/) {
    periods_.get_evidence().save_incomplete_shards();
    summaries_.get_cache().save_summaries();
    periods_.evict_expired_epochs();
    return StepResult::kDone;
  };
  return {{.name = "report",
           .worker = Worker::kReport,
           .debounce_us = kSettlementPollIntervalUs,
           .runs_during_arrivals = true,
           .startup_count = 1,
           .run_task = std::bind_front(&CoverageSteps::refresh_recent_reports, this)},
          summaries_.make_requested_report_step(),
          summaries_.make_byte_count_step(),
          {.name = "coverage_block",
           .worker = Worker::kSummary,
           .epoch_count = kBlockEpochCount,
           .delay_us = static_cast<int64_t>(kAwaitedEpochCount) * epoch_us,
           .debounce_us = kSecondUs,
           .run_task = save_block},
          {.name = "summary_file",
           .worker = Worker::kSummary,
           .interval_us = kSecondUs,
           .run_task = save_summaries}};
}

void CoverageSteps::collect_metrics(Metrics& metrics) const {
  reports_.collect_metrics(metrics);
  const std::lock_guard lock(mutex_);
  if (latest_summary_) add_summary_metrics(reports_.get_timing(), *latest_summary_, metrics);
  if (byte_coverage_) {
    metrics.push_back({"coverage_bytes_ratio",
                       "Lower bound on the share of bytes held in the latest merged epoch",
                       *byte_coverage_});
  }
}

// Older epochs are left to their block, which copies summaries from another replica if it can.
StepResult CoverageSteps::refresh_recent_reports(const StepTask& task) {
  const Epoch first_awaited = summaries_.get_first_awaited_epoch();
  if (task.first < first_awaited) return StepResult::kDone;
  if (task.age_us < reports_.get_timing().epoch_us && reports_.is_locally_settled(task.first)) {
    summaries_.request_byte_count(task.first);
  } else if (task.unchanged_us < kReportDebounceUs) {
    return StepResult::kRetry;
  }
  const CoveragePeriod period = periods_.read_period({first_awaited, UINT64_MAX}, {});
  update_metrics(period.get_epochs());
  const auto epochs = period.find_epochs({task.first, task.last});
  const bool is_settled =
      !epochs.empty() && (!epochs[0].ingress_bytes || epochs[0].merged_byte_count);
  return is_settled ? StepResult::kDone : StepResult::kRetry;
}

void CoverageSteps::update_metrics(std::span<const EpochFigures> epochs) {
  if (epochs.empty()) return;
  const CoverageSummaryPointer summary = summaries_.get_cache().find_summary(epochs.back().epoch);
  if (!summary) return;
  if (awaits_merged_bytes(*summary) && epochs.size() > 1) epochs = epochs.first(epochs.size() - 1);
  const std::lock_guard lock(mutex_);
  latest_summary_ = summary;
  byte_coverage_ = sum_figures(epochs.last(1), 1).byte_coverage;
}

}  // namespace flowstitch::collector
