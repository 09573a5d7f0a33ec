#include "coverage/report_service.h"

#include <algorithm>

#include "coverage/summary_metrics.h"

namespace flowstitch {
namespace {

constexpr int64_t kPublishTimeoutUs = kSecondUs;
// While manifests are arriving, a report is revised at most this often, and for at most a quarter
// of the time. The arrival of the last input revises it at once.
constexpr int64_t kMinRevisionIntervalUs = 200 * kMillisecondUs;
constexpr int64_t kIdleTimePerComputeTime = 3;
constexpr size_t kMaxCachedReportCount = 4;
// Older epochs are read from a quorum again only if this replica's objects have changed.
constexpr Epoch kRecentEpochCount = 3;
constexpr Epoch kRefreshedEpochCount = 60;
constexpr size_t kMaxEpochsPerRead = 32;

bool is_current(const pb::CoverageSummary& summary, const EpochSnapshot& snapshot) {
  return summary.snapshot_digest() == snapshot.digest ||
         summary.revision() == compute_report_revision(snapshot);
}

}  // namespace

ReportService::ReportService(const CoverageConfig& config, ObjectStore& store,
                             HistoryBuilder& history_builder, std::function<int64_t()> get_time_us)
    : config_(config),
      store_(store),
      history_builder_(history_builder),
      get_time_us_(std::move(get_time_us)),
      summaries_(store) {}

EpochReportPointer ReportService::get_report(Epoch epoch) {
  if (get_time_us_() < config_.timing.get_end_us(epoch)) return nullptr;
  const auto snapshots = store_.read_quorum(epoch, epoch);
  if (snapshots.empty()) return publish_report({.epoch = epoch});
  return publish_report(*snapshots.front());
}

EpochReportPointer ReportService::get_latest_report() {
  for (Epoch epoch = config_.timing.get_epoch(get_time_us_()) - 1;; --epoch) {
    if (EpochReportPointer report = get_report(epoch)) return report;
  }
}

std::vector<CoverageSummaryPointer> ReportService::get_summaries(Epoch first, Epoch last) {
  const Epoch open_epoch = config_.timing.get_epoch(get_time_us_());
  last = std::min(last, open_epoch - 1);
  std::vector<CoverageSummaryPointer> summaries;
  if (first > last) return summaries;
  Epoch unread_epoch = first;
  size_t unread_count = 0;
  const auto read_through = [&](Epoch epoch) {
    if (epoch < unread_epoch) return;
    for (const EpochSnapshotPointer& snapshot : store_.read_quorum(unread_epoch, epoch)) {
      if (auto summary = publish_summary(*snapshot)) summaries.push_back(std::move(summary));
    }
    unread_epoch = epoch + 1;
    unread_count = 0;
  };
  // The last epoch is always read, so that a replica without a quorum does not answer.
  for (const auto& [epoch, digest] :
       store_.list_local_epochs(first, std::min(last, open_epoch - kRecentEpochCount) - 1)) {
    CoverageSummaryPointer summary = summaries_.find_summary(epoch);
    if (summary && summary->snapshot_digest() == digest) {
      read_through(epoch - 1);
      summaries.push_back(std::move(summary));
      unread_epoch = epoch + 1;
    } else if (++unread_count == kMaxEpochsPerRead) {
      read_through(epoch);
    }
  }
  read_through(last);
  return summaries;
}

void ReportService::refresh_reports() {
  const Epoch open_epoch = config_.timing.get_epoch(get_time_us_());
  const auto summaries = get_summaries(open_epoch - kRefreshedEpochCount, open_epoch - 1);
  if (!summaries.empty()) {
    const std::lock_guard lock(mutex_);
    latest_summary_ = summaries.back();
  }
  backfill_summary(open_epoch - kRefreshedEpochCount - 1);
  summaries_.save_summaries();
}

// A replica that lost its disk restores objects but no summaries. This computes one per call,
// newest first, so that the first request for a long period need not compute thousands.
void ReportService::backfill_summary(Epoch last) {
  const auto epochs =
      store_.list_local_epochs(kFirstTimedEpoch, std::min(last, backfilled_epoch_ - 1));
  for (auto entry = epochs.rbegin(); entry != epochs.rend(); ++entry) {
    backfilled_epoch_ = entry->epoch;
    if (summaries_.find_summary(entry->epoch) == nullptr) {
      get_summaries(entry->epoch, entry->epoch);
      return;
    }
  }
}

void ReportService::collect_metrics(Metrics& metrics) const {
  const std::lock_guard lock(mutex_);
  metrics.push_back({"coverage_reports_total", "Computed coverage reports, revisions included",
                     static_cast<double>(report_count_)});
  metrics.push_back({"coverage_report_seconds_total", "Time spent computing coverage reports",
                     convert_to_seconds(total_compute_us_)});
  if (latest_summary_) add_summary_metrics(config_.timing, *latest_summary_, metrics);
}

EpochReportPointer ReportService::publish_report(const EpochSnapshot& snapshot) {
  const bool has_all_inputs = has_all_report_inputs(snapshot, config_.router_count);
  const int64_t timeout_us = has_all_inputs ? 0 : kPublishTimeoutUs + config_.timing.get_guard_us();
  if (get_time_us_() < config_.timing.get_end_us(snapshot.epoch) + timeout_us) return nullptr;

  const std::shared_ptr<CachedReport> cached = get_cached_report(snapshot.epoch);
  const std::lock_guard report_lock(cached->mutex);
  const int64_t start_us = get_time_us_();
  const bool is_throttled =
      !has_all_inputs && std::abs(start_us - cached->computed_us) < cached->revision_interval_us;
  // A concurrent request may have read the store later and reached this point first.
  const bool is_superseded =
      !snapshot.objects.empty() && snapshot.objects.size() < cached->object_count;
  if (cached->report &&
      (is_throttled || is_superseded || is_current(cached->report->get_summary(), snapshot))) {
    return cached->report;
  }
  cached->report =
      std::make_shared<EpochReport>(config_, snapshot, history_builder_.build_history(snapshot));
  cached->object_count = snapshot.objects.size();
  cached->computed_us = get_time_us_();
  const int64_t compute_us = std::max<int64_t>(cached->computed_us - start_us, 0);
  // A pause of the process inflates compute_us.
  cached->revision_interval_us =
      std::max(kMinRevisionIntervalUs,
               std::min(kIdleTimePerComputeTime * compute_us, config_.timing.epoch_us / 10));

  const std::lock_guard lock(mutex_);
  ++report_count_;
  total_compute_us_ += compute_us;
  return cached->report;
}

CoverageSummaryPointer ReportService::publish_summary(const EpochSnapshot& snapshot) {
  CoverageSummaryPointer known = summaries_.find_summary(snapshot.epoch);
  if (known && known->snapshot_digest() == snapshot.digest) return known;
  auto summary = std::make_shared<pb::CoverageSummary>();
  if (known && is_current(*known, snapshot)) {
    *summary = *known;
  } else if (const EpochReportPointer report = publish_report(snapshot)) {
    *summary = report->get_summary();
  } else {
    return nullptr;
  }
  if (is_current(*summary, snapshot)) {
    summary->set_snapshot_digest(snapshot.digest);
    summaries_.add_summary(summary);
  }
  return summary;
}

std::shared_ptr<ReportService::CachedReport> ReportService::get_cached_report(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const auto known = std::ranges::find(reports_, epoch, &CachedReport::epoch);
  if (known != reports_.end()) {
    reports_.splice(reports_.begin(), reports_, known);
  } else {
    reports_.emplace_front(std::make_shared<CachedReport>())->epoch = epoch;
    if (reports_.size() > kMaxCachedReportCount) reports_.pop_back();
  }
  return reports_.front();
}

}  // namespace flowstitch
