#include "collector/coverage/report_service.h"

#include <algorithm>
#include <thread>

#include "collector/coverage/summary_metrics.h"
#include "collector/history/earlier_history.h"

namespace flowstitch::collector {
namespace {

// Requests wait between revisions, so that computing takes at most a third of the time, and while
// objects keep arriving. The arrival of the last input ends the wait.
constexpr int64_t kIdleTimePerComputeTime = 2;
constexpr int64_t kMaxIdleUs = kSecondUs;
constexpr int64_t kInputPollIntervalUs = 50 * kMillisecondUs;
constexpr int64_t kQuietIntervalsPerEpoch = 300;
constexpr int64_t kMaxQuietIntervalUs = 200 * kMillisecondUs;
constexpr int64_t kMaxWaitInQuietIntervals = 15;
constexpr size_t kMaxCachedReportCount =
    2;  // With their paths; one can take hundreds of megabytes.
// Older epochs are read from a quorum again only if this replica's objects have changed.
constexpr Epoch kRecentEpochCount = 3;
constexpr Epoch kRefreshedEpochCount = 60;
constexpr size_t kMaxEpochsPerRead = 32;

// How long after an epoch's end a report is published although inputs are missing.
int64_t get_publication_timeout_us(const Timing& timing) {
  return timing.get_guard_us() + kSecondUs;
}

bool is_current(const pb::CoverageSummary& summary, const EpochSnapshot& snapshot) {
  return summary.revision() == snapshot.digest ||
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
  return publish_report(read_epoch(epoch));
}

CoverageSummaryPointer ReportService::get_summary(Epoch epoch) {
  if (get_time_us_() < config_.timing.get_end_us(epoch)) return nullptr;
  const EpochSnapshotPointer snapshot = read_epoch(epoch);
  if (!snapshot->objects.empty()) return publish_summary(snapshot);
  const EpochReportPointer report = publish_report(snapshot);  // It gets no cache directory.
  return report ? CoverageSummaryPointer(report, &report->get_summary()) : nullptr;
}

Epoch ReportService::find_latest_epoch() {
  Epoch epoch = config_.timing.get_epoch(get_time_us_()) - 1;
  while (get_summary(epoch) == nullptr) --epoch;
  return epoch;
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
      if (auto summary = publish_summary(snapshot)) summaries.push_back(std::move(summary));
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

void ReportService::wait_for_publication_time() const {
  const Timing& timing = config_.timing;
  const int64_t now_us = get_time_us_();
  int64_t wait_us = 0;
  for (const int64_t timeout_us : {int64_t{0}, get_publication_timeout_us(timing)}) {
    const int64_t remaining_us =
        timing.get_end_us(timing.get_epoch(now_us - timeout_us)) + timeout_us - now_us;
    if (remaining_us <= 2 * timing.clock_error_us) wait_us = std::max(wait_us, remaining_us);
  }
  std::this_thread::sleep_for(std::chrono::microseconds(wait_us));
}

EpochSnapshotPointer ReportService::read_epoch(Epoch epoch) {
  const auto snapshots = store_.read_quorum(epoch, epoch);
  return snapshots.empty() ? std::make_shared<EpochSnapshot>(EpochSnapshot{epoch}) : snapshots[0];
}

EpochSnapshotPointer ReportService::wait_for_inputs(EpochSnapshotPointer snapshot,
                                                    int64_t idle_us) {
  const Timing& timing = config_.timing;
  const int64_t quiet_us =
      snapshot->epoch + 1 == timing.get_epoch(get_time_us_())
          ? std::min(timing.epoch_us / kQuietIntervalsPerEpoch, kMaxQuietIntervalUs)
          : 0;
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  int64_t wait_us = std::max(idle_us, quiet_us);
  for (int64_t elapsed_us = 0; elapsed_us + kInputPollIntervalUs <= wait_us;) {
    if (has_all_report_inputs(*snapshot, config_.router_count)) break;
    std::this_thread::sleep_for(std::chrono::microseconds(kInputPollIntervalUs));
    const EpochSnapshotPointer previous = std::exchange(snapshot, read_epoch(snapshot->epoch));
    elapsed_us = read_clock_us(CLOCK_MONOTONIC) - start_us;
    if (snapshot->digest == previous->digest) continue;
    wait_us =
        std::max(wait_us, std::min(elapsed_us + quiet_us, kMaxWaitInQuietIntervals * quiet_us));
  }
  return snapshot;
}

// The result reflects every object of `snapshot`, and possibly later ones.
EpochReportPointer ReportService::publish_report(EpochSnapshotPointer snapshot) {
  const bool has_all_inputs = has_all_report_inputs(*snapshot, config_.router_count);
  const int64_t timeout_us = has_all_inputs ? 0 : get_publication_timeout_us(config_.timing);
  if (get_time_us_() < config_.timing.get_end_us(snapshot->epoch) + timeout_us) return nullptr;

  const std::shared_ptr<CachedReport> cached = get_cached_report(snapshot->epoch);
  const std::lock_guard report_lock(cached->mutex);
  if (cached->report) {
    // A concurrent request may have read the store later and reached this point first.
    const bool is_superseded =
        !snapshot->objects.empty() && snapshot->objects.size() < cached->object_count;
    if (is_superseded ||
        is_current(cached->report->get_summary(), *add_earlier_history(store_, snapshot))) {
      return cached->report;
    }
  }
  snapshot =
      wait_for_inputs(snapshot, std::min(cached->next_revision_us - get_time_us_(), kMaxIdleUs));
  cached->report.reset();
  const EpochSnapshotPointer inputs = add_earlier_history(store_, snapshot);
  const int64_t start_us = get_time_us_();
  cached->report =
      std::make_shared<EpochReport>(config_, *inputs, history_builder_.build_history(*inputs));
  cached->object_count = snapshot->objects.size();
  const int64_t compute_us = std::max<int64_t>(get_time_us_() - start_us, 0);
  cached->next_revision_us = start_us + (1 + kIdleTimePerComputeTime) * compute_us;

  const std::lock_guard lock(mutex_);
  ++report_count_;
  total_compute_us_ += compute_us;
  return cached->report;
}

CoverageSummaryPointer ReportService::publish_summary(const EpochSnapshotPointer& snapshot) {
  CoverageSummaryPointer known = summaries_.find_summary(snapshot->epoch);
  auto summary = std::make_shared<pb::CoverageSummary>();
  if (known && is_current(*known, *add_earlier_history(store_, snapshot))) {
    if (known->snapshot_digest() == snapshot->digest) return known;
    *summary = *known;
  } else if (const EpochReportPointer report = publish_report(snapshot)) {
    *summary = report->get_summary();
  } else {
    return nullptr;
  }
  summary->set_snapshot_digest(snapshot->digest);
  summaries_.add_summary(summary);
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

}  // namespace flowstitch::collector
