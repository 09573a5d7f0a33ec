#include "collector/coverage/summary_service.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kAwaitedEpochCount = 10;

// Counting starts a merge, which each further manifest would outdate.
bool is_worth_merging(const pb::CoverageSummary& summary, const Timing& timing, int64_t now_us) {
  return summary.is_final() || now_us > timing.get_end_us(summary.epoch()) + timing.epoch_us / 4;
}

}  // namespace

SummaryService::SummaryService(ReportService& reports, ObjectStore& store,
                               MergedByteCounter::CountFunction count_merged_bytes)
    : reports_(reports),
      store_(store),
      cache_(store),
      byte_counter_(std::move(count_merged_bytes)) {}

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
  if (!summary->has_byte_counts()) return summary;
  const Epoch epoch = summary->epoch();
  const uint64_t counted_digest = summary->byte_counts().previous_epoch_digest();
  // The predecessor of the oldest served epoch is not listed, and no longer changes.
  const std::vector<EpochDigest> previous = store_.list_local_epochs(epoch - 1, epoch - 1);
  const uint64_t previous_digest = previous.empty() ? counted_digest : previous[0].digest;
  const bool was_counted = !awaits_merged_bytes(*summary);
  if (was_counted && previous_digest == counted_digest) return summary;

  std::optional<uint64_t> byte_count;
  if (is_worth_merging(*summary, reports_.get_timing(), reports_.get_time_us())) {
    byte_count = byte_counter_.request_count(epoch, summary->revision() ^ previous_digest,
                                             wait.duration, wait.deadline);
  }
  if (!byte_count && !was_counted) return summary;
  const auto updated = std::make_shared<pb::CoverageSummary>(*summary);
  pb::ByteCounts& counts = *updated->mutable_byte_counts();
  counts.clear_merged_byte_count();
  if (!byte_count) return updated;
  counts.set_merged_byte_count(*byte_count);
  counts.set_previous_epoch_digest(previous_digest);
  cache_.add_summary(updated);
  return updated;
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
  summary->set_snapshot_digest(snapshot->digest);
  if (is_stored) cache_.add_summary(summary);
  return summary;
}

// The result is not cached, because the clock may have stepped forward.
CoverageSummaryPointer SummaryService::apply_finality(const CoverageSummaryPointer& summary) const {
  if (summary->is_final() || summary->epoch() >= get_first_awaited_epoch()) return summary;
  const auto final_summary = std::make_shared<pb::CoverageSummary>(*summary);
  final_summary->set_is_final(true);
  return final_summary;
}

}  // namespace flowstitch::collector
