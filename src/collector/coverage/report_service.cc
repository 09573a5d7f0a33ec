#include "collector/coverage/report_service.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// Requests wait between revisions, so that computing takes at most a third of the time, and while
// objects keep arriving. The arrival of the last manifest ends the wait.
constexpr int64_t kIdleTimePerComputeTime = 2;
constexpr int64_t kMaxIdleUs = kSecondUs;
constexpr int64_t kInputPollIntervalUs = 10 * kMillisecondUs;
constexpr int64_t kMinInputWaitUs = 50 * kMillisecondUs;
constexpr int64_t kQuietIntervalsPerEpoch = 300;
constexpr int64_t kMaxQuietIntervalUs = 200 * kMillisecondUs;
constexpr int64_t kMaxWaitInQuietIntervals = 15;
// With the ranges of 150,000 contexts, one report takes tens of megabytes.
constexpr size_t kMaxCachedReportCount = 2;
constexpr size_t kMaxKeptRevisionCount = 16;

// How long after an epoch's end a report is published although manifests are missing.
int64_t get_manifest_timeout_us(const Timing& timing) { return timing.get_guard_us() + kSecondUs; }

// The same for the routing history. A feed with imprecise times saves it several seconds late.
int64_t get_history_timeout_us(const Timing& timing) {
  return timing.get_guard_us() + kSecondUs / 4;
}

// Ends the computation of a report that lacks manifests, once they have all arrived.
class SupersededReportError : public Error {
 public:
  SupersededReportError() : Error("the report's epoch has been settled meanwhile") {}
};

// Without the batches that no manifest names, which do not affect a report.
std::vector<ObjectId> list_report_inputs(const EpochReport& report, const EpochSnapshot& snapshot) {
  std::vector<ObjectId> ids = report.get_analysis().input_ids;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kRoutingHistory || id.kind == ObjectKind::kMisdatedList) {
      ids.push_back(id);
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

}  // namespace

ReportService::ReportService(const CoverageConfig& config, ObjectStore& store,
                             HistoryBuilder& history_builder, std::function<int64_t()> get_time_us)
    : config_(config),
      store_(store),
      history_builder_(history_builder),
      get_time_us_(std::move(get_time_us)) {}

EpochReportPointer ReportService::get_report(Epoch epoch) {
  return epoch < get_open_epoch() ? publish_report(read_epoch(epoch)) : nullptr;
}

bool ReportService::has_current_rules(const pb::CoverageSummary& summary) const {
  return summary.format_version() == kCoverageSummaryFormatVersion &&
         summary.config_digest() == config_.compute_digest(summary.epoch()) &&
         evidence_.matches_summary(summary);
}

bool ReportService::is_current(const pb::CoverageSummary& summary,
                               const EpochSnapshotPointer& snapshot) {
  return has_current_rules(summary) &&
         describes_snapshot(summary, *earlier_histories_.add_history(snapshot));
}

std::optional<pb::CoverageSummary> ReportService::find_earlier_summary(
    const EpochSnapshot& snapshot) const {
  std::unique_lock lock(mutex_);
  const auto revisions = revisions_;
  lock.unlock();
  std::vector<ObjectId> ids;
  for (const auto& [id, content] : snapshot.objects) ids.push_back(id);
  for (const auto& revision : revisions) {
    if (revision->summary.epoch() != snapshot.epoch ||
        !std::ranges::includes(ids, revision->input_ids)) {
      continue;
    }
    const auto has_more = [&](ObjectKind kind) {
      return std::ranges::count(ids, kind, &ObjectId::kind) >
             std::ranges::count(revision->input_ids, kind, &ObjectId::kind);
    };
    // Unlike other objects, these can remove records that the report has counted.
    if (has_more(ObjectKind::kFence) || has_more(ObjectKind::kMisdatedList) ||
        !has_current_rules(revision->summary)) {
      continue;
    }
    pb::CoverageSummary summary = revision->summary;
    if (has_more(ObjectKind::kManifest)) {
      summary.set_is_final(false);
      summary.set_is_provisional(true);
    }
    return summary;
  }
  return std::nullopt;
}

void ReportService::collect_metrics(Metrics& metrics) const {
  const std::lock_guard lock(mutex_);
  metrics.push_back({"coverage_reports_total", "Computed coverage reports, revisions included",
                     static_cast<double>(report_count_)});
  metrics.push_back({"coverage_report_seconds_total", "Time spent computing coverage reports",
                     convert_to_seconds(total_compute_us_)});
}

void ReportService::wait_for_publication_time() const {
  const Timing& timing = config_.timing;
  const int64_t now_us = get_time_us_();
  int64_t wait_us = 0;
  for (const int64_t timeout_us :
       {int64_t{0}, get_history_timeout_us(timing), get_manifest_timeout_us(timing)}) {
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

// A quorum read takes a round trip, and during an upload copies objects that are about to arrive.
// So the wait watches this replica's objects.
EpochSnapshotPointer ReportService::wait_for_inputs(EpochSnapshotPointer snapshot,
                                                    int64_t idle_us) {
  const Timing& timing = config_.timing;
  const int64_t quiet_us =
      is_arriving(snapshot->epoch)
          ? std::min(timing.epoch_us / kQuietIntervalsPerEpoch, kMaxQuietIntervalUs)
          : 0;
  int64_t wait_us = std::max(idle_us, quiet_us);
  if (wait_us < kMinInputWaitUs || config_.is_epoch_settled(*snapshot)) return snapshot;
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  uint64_t digest = snapshot->digest;
  for (int64_t elapsed_us = 0; elapsed_us < wait_us;) {
    const uint64_t previous_digest = digest;
    if (has_become_settled(snapshot->epoch, digest)) break;
    if (digest != previous_digest) {
      wait_us =
          std::max(wait_us, std::min(elapsed_us + quiet_us, kMaxWaitInQuietIntervals * quiet_us));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(kInputPollIntervalUs));
    elapsed_us = read_clock_us(CLOCK_MONOTONIC) - start_us;
  }
  return digest == snapshot->digest ? snapshot : read_epoch(snapshot->epoch);
}

bool ReportService::is_arriving(Epoch epoch) const {
  return epoch + 1 == get_open_epoch() && !SnapshotScope::get_snapshot();
}

bool ReportService::has_become_settled(Epoch epoch, uint64_t& digest) const {
  const std::vector<EpochDigest> local = store_.list_local_epochs(epoch, epoch);
  return !local.empty() && std::exchange(digest, local[0].digest) != local[0].digest &&
         is_locally_settled(epoch);
}

bool ReportService::is_locally_settled(Epoch epoch) const {
  return config_.is_epoch_settled(*store_.read_local(epoch));
}

int64_t ReportService::find_publication_time_us(const EpochSnapshot& snapshot) const {
  const Timing& timing = config_.timing;
  const int64_t end_us = timing.get_end_us(snapshot.epoch);
  const int64_t latest_us = end_us + get_manifest_timeout_us(timing);
  if (get_time_us_() >= latest_us || !config_.is_epoch_settled(snapshot)) return latest_us;
  const bool has_history = std::ranges::any_of(snapshot.objects, is_routing_history);
  return has_history ? end_us : end_us + get_history_timeout_us(timing);
}

EpochReportPointer ReportService::publish_report(EpochSnapshotPointer snapshot) {
  if (get_time_us_() < find_publication_time_us(*snapshot)) return nullptr;

  const std::shared_ptr<CachedReport> cached = get_cached_report(snapshot->epoch);
  const std::lock_guard report_lock(cached->mutex);
  if (cached->report) {
    if (is_current(cached->report->get_summary(), snapshot)) return cached->report;
    // Either a concurrent request read the store later and reached this point first, or objects
    // have been lost. Another read tells which.
    if (!snapshot->objects.empty() && snapshot->objects.size() < cached->object_count) {
      if (SnapshotScope::get_snapshot()) return compute_report(config_, snapshot, cached->report);
      snapshot = read_epoch(snapshot->epoch);
      if (is_current(cached->report->get_summary(), snapshot)) return cached->report;
    }
  }
  snapshot =
      wait_for_inputs(snapshot, std::min(cached->next_revision_us - get_time_us_(), kMaxIdleUs));
  const int64_t start_us = get_time_us_();
  // The earlier report stays if the new one may be cancelled, and otherwise frees its memory first.
  if (is_arriving(snapshot->epoch) && !config_.is_epoch_settled(*snapshot)) {
    try {
      cached->report = compute_report(add_cancellation(*snapshot), snapshot, cached->report);
    } catch (const SupersededReportError&) {
      snapshot = read_epoch(snapshot->epoch);
      cached->report = compute_report(config_, snapshot, std::move(cached->report));
    }
  } else {
    cached->report = compute_report(config_, snapshot, std::move(cached->report));
  }
  cached->object_count = snapshot->objects.size();
  const int64_t compute_us = std::max<int64_t>(get_time_us_() - start_us, 0);
  cached->next_revision_us = start_us + (1 + kIdleTimePerComputeTime) * compute_us;
  return cached->report;
}

CoverageConfig ReportService::add_cancellation(const EpochSnapshot& snapshot) const {
  struct PollState {
    std::mutex mutex;
    uint64_t digest = 0;
    int64_t next_poll_us = 0;
  };
  const auto state = std::make_shared<PollState>();
  state->digest = snapshot.digest;
  CoverageConfig config = config_;
  config.check_cancellation = [this, state, epoch = snapshot.epoch] {
    const std::unique_lock lock(state->mutex, std::try_to_lock);
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (!lock || now_us < state->next_poll_us) return;
    state->next_poll_us = now_us + kInputPollIntervalUs;
    if (has_become_settled(epoch, state->digest)) throw SupersededReportError();
  };
  return config;
}

EpochReportPointer ReportService::compute_report(const CoverageConfig& config,
                                                 const EpochSnapshotPointer& snapshot,
                                                 EpochReportPointer previous) {
  if (previous && !previous->has_reusable_parts(*snapshot)) previous.reset();  // Frees its memory.
  const EpochSnapshotPointer inputs = earlier_histories_.add_history(snapshot);
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  auto report = std::make_shared<EpochReport>(
      config, *inputs, history_builder_.build_history(*inputs), &evidence_, previous.get());
  if (handle_report_) {
    handle_report_(snapshot->epoch,
                   std::ranges::count(report->get_summary().gaps(), pb::Gap::NO_MANIFEST,
                                      &pb::Gap::reason) == 0);
  }
  auto revision = std::make_shared<const Revision>(
      Revision{report->get_summary(), list_report_inputs(*report, *snapshot)});
  const std::lock_guard lock(mutex_);
  revisions_.push_front(std::move(revision));
  if (revisions_.size() > kMaxKeptRevisionCount) revisions_.pop_back();
  ++report_count_;
  total_compute_us_ += read_clock_us(CLOCK_MONOTONIC) - start_us;
  return report;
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
