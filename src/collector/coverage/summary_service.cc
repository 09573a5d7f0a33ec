#include "collector/coverage/summary_service.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr const char* kByteCountStepName = "byte_count";
constexpr const char* kRequestedReportStepName = "requested_report";

// Counting starts a merge, which each further manifest would outdate.
bool is_worth_merging(const pb::CoverageSummary& summary, const Timing& timing, int64_t now_us) {
  return summary.is_final() || now_us > timing.get_end_us(summary.epoch()) + timing.epoch_us / 4;
}

}  // namespace

SummaryService::SummaryService(ReportService& reports, ObjectStore& store, Pipeline& pipeline,
                               ByteCounter count_merged_bytes)
    : reports_(reports),
      store_(store),
      cache_(store),
      pipeline_(pipeline),
      count_merged_bytes_(std::move(count_merged_bytes)) {}

Step SummaryService::make_byte_count_step() {
  return {.name = kByteCountStepName,
          .worker = Worker::kByteCount,
          .startup_count = 0,
          .needs_request = true,
          .run_task = std::bind_front(&SummaryService::count_bytes, this)};
}

Step SummaryService::make_requested_report_step() {
  return {.name = kRequestedReportStepName,
          .worker = Worker::kReport,
          .startup_count = 0,
          .needs_request = true,
          .run_task = [this](const StepTask& task) {
            get_summary(task.first, {});
            return StepResult::kDone;
          }};
}

void SummaryService::request_summary(Epoch epoch) {
  pipeline_.request_task(kRequestedReportStepName, epoch, 0, 0);
}

CoverageSummaryPointer SummaryService::find_summary(Epoch epoch) {
  if (epoch >= reports_.get_open_epoch()) return nullptr;
  const EpochSnapshotPointer snapshot = reports_.read_epoch(epoch);
  const CoverageSummaryPointer known = cache_.find_summary(epoch);
  if (known && reports_.is_current(*known, snapshot)) {
    return apply_finality(update_merged_bytes(known, {}));
  }
  request_summary(epoch);
  auto earlier = reports_.find_earlier_summary(*snapshot);
  return earlier ? apply_finality(std::make_shared<pb::CoverageSummary>(std::move(*earlier)))
                 : nullptr;
}

CoverageSummaryPointer SummaryService::get_summary(Epoch epoch, const MergeWait& wait) {
  if (epoch >= reports_.get_open_epoch()) return nullptr;
  const CoverageSummaryPointer summary = publish_summary(reports_.read_epoch(epoch));
  return summary ? apply_finality(update_merged_bytes(summary, wait)) : nullptr;
}

CoverageSummaryPointer SummaryService::summarize_report(const EpochReport& report) {
  CoverageSummaryPointer summary = cache_.find_summary(report.get_summary().epoch());
  if (!summary || summary->revision() != report.get_summary().revision() ||
      !reports_.has_current_rules(*summary)) {
    summary = std::make_shared<pb::CoverageSummary>(report.get_summary());
  }
  return apply_finality(update_merged_bytes(summary, {kReportMergeWait}));
}

Epoch SummaryService::find_latest_epoch() {
  Epoch epoch = reports_.get_open_epoch() - 1;
  while (get_summary(epoch, {}) == nullptr) --epoch;
  return epoch;
}

Epoch SummaryService::get_first_awaited_epoch() const {
  return reports_.get_open_epoch() - kAwaitedEpochCount;
}

CoverageSummaryPointer SummaryService::update_merged_bytes(const CoverageSummaryPointer& summary,
                                                           const MergeWait& wait) {
  if (has_current_bytes(*summary)) return summary;
  if (is_worth_merging(*summary, reports_.get_timing(), reports_.get_time_us())) {
    const auto timeout = std::chrono::duration_cast<std::chrono::microseconds>(
        wait.deadline - std::chrono::steady_clock::now());
    pipeline_.request_task(kByteCountStepName, summary->epoch(), timeout.count(),
                           wait.duration.count());
  }
  const auto updated = std::make_shared<pb::CoverageSummary>(*summary);
  updated->mutable_byte_counts()->clear_merged_byte_count();
  const CoverageSummaryPointer counted = cache_.find_summary(summary->epoch());
  if (counted && counted->revision() == summary->revision() && has_current_bytes(*counted)) {
    *updated->mutable_byte_counts() = counted->byte_counts();
  }
  return updated;
}

void SummaryService::request_byte_count(Epoch epoch) {
  pipeline_.request_task(kByteCountStepName, epoch, 0, 0);
}

// The objects and the digest are read before the flows, so a change during the count outdates its
// result. The report is read last, so that it is computed during the merges.
StepResult SummaryService::count_bytes(const StepTask& task) {
  const EpochSnapshotPointer snapshot = reports_.read_epoch(task.first);
  const CoverageSummaryPointer known = cache_.find_summary(task.first);
  if (known && reports_.is_current(*known, snapshot) && has_current_bytes(*known))
    return StepResult::kDone;
  const uint64_t previous_digest = find_previous_digest(task.first).value_or(0);
  const uint64_t byte_count = count_merged_bytes_(task.first, task.stop);
  const CoverageSummaryPointer summary = publish_summary(snapshot);
  if (!summary || has_current_bytes(*summary)) return StepResult::kDone;
  if (!reports_.is_current(*summary, snapshot)) return StepResult::kRetry;
  const auto counted = std::make_shared<pb::CoverageSummary>(*summary);
  counted->mutable_byte_counts()->set_previous_epoch_digest(previous_digest);
  counted->mutable_byte_counts()->set_merged_byte_count(byte_count);
  const CoverageSummaryPointer latest = cache_.find_summary(task.first);
  if (latest && latest->revision() == counted->revision()) cache_.add_summary(counted);
  return StepResult::kDone;
}

std::optional<uint64_t> SummaryService::find_previous_digest(Epoch epoch) const {
  const std::vector<EpochDigest> previous = store_.list_local_epochs(epoch - 1, epoch - 1);
  return previous.empty() ? std::nullopt : std::optional(previous[0].digest);
}

// Also true for a summary that needs none.
bool SummaryService::has_current_bytes(const pb::CoverageSummary& summary) const {
  if (!summary.has_byte_counts()) return true;
  const uint64_t counted_digest = summary.byte_counts().previous_epoch_digest();
  return !awaits_merged_bytes(summary) &&
         find_previous_digest(summary.epoch()).value_or(counted_digest) == counted_digest;
}

CoverageSummaryPointer SummaryService::publish_summary(const EpochSnapshotPointer& snapshot) {
  const bool is_stored = !snapshot->objects.empty();  // Otherwise it has no cache directory.
  CoverageSummaryPointer known = is_stored ? cache_.find_summary(snapshot->epoch) : nullptr;
  auto summary = std::make_shared<pb::CoverageSummary>();
  if (known && reports_.is_current(*known, snapshot)) {
    if (known->snapshot_digest() == snapshot->digest) return known;
    *summary = *known;
  } else if (const EpochReportPointer report = reports_.publish_report(snapshot)) {
    *summary = report->get_summary();
  } else {
    return nullptr;
  }
  // A report of later objects keeps their digest, so that it never stands for these.
  if (reports_.is_current(*summary, snapshot)) summary->set_snapshot_digest(snapshot->digest);
  if (is_stored) cache_.add_summary(summary);
  return summary;
}

// The result is not cached, because it depends on the time and not on the objects.
CoverageSummaryPointer SummaryService::apply_finality(const CoverageSummaryPointer& summary) const {
  if (summary->is_final() || summary->epoch() >= get_first_awaited_epoch()) return summary;
  const auto final_summary = std::make_shared<pb::CoverageSummary>(*summary);
  final_summary->set_is_final(true);
  return final_summary;
}

}  // namespace flowstitch::collector
