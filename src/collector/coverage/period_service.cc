#include "collector/coverage/period_service.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <iterator>
#include <set>
#include <utility>

#include "common/base/cancellation.h"
#include "common/base/error.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

using Deadline = std::chrono::steady_clock::time_point;

static_assert(kMaxFetchedSummaryCount % kBlockEpochCount == 0);
constexpr size_t kReaderThreadCount = 4;
constexpr uint32_t kCoverageBlockFormatVersion = 3;
// Fewer summaries of recent epochs are computed, because an unresponsive replica would delay them.
constexpr ptrdiff_t kMinFetchedSummaryCount = 4;
// The time that one call spends on summaries that it can do without.
constexpr std::chrono::milliseconds kOptionalWorkDuration{500};
// Per Reader, so that a long query after an upgrade leaves most reports to the background step.
constexpr size_t kMaxRequestedReplacementCount = 8;
constexpr std::chrono::hours kBlockPreparationDuration{1};
// The time, summed over its threads, for which a request for a long period computes old reports.
constexpr int64_t kLongPeriodReportBudgetUs = 2 * kSecondUs;
constexpr int64_t kUnlimitedBudgetUs = INT64_MAX / 2;  // A backward clock step adds to a budget.

// The aligned range of `length` epochs that contains `epoch`.
EpochRange get_aligned_range(Epoch epoch, Epoch length = kBlockEpochCount) {
  const Epoch first = epoch / length * length;
  return {first, first + length - 1};
}

std::vector<std::span<const EpochDigest>> split_epochs(std::span<const EpochDigest> epochs,
                                                       Epoch length) {
  std::vector<std::span<const EpochDigest>> parts;
  for (auto begin = epochs.begin(); begin != epochs.end(); begin += std::ssize(parts.back())) {
    const Epoch last = get_aligned_range(begin->epoch, length).last;
    parts.emplace_back(begin, std::ranges::upper_bound(epochs, last, {}, &EpochDigest::epoch));
  }
  return parts;
}

pb::CoverageBlock encode_block(uint64_t digest, std::span<const CoverageSummaryPointer> summaries,
                               const CoveragePeriod& period) {
  pb::CoverageBlock block;
  block.set_format_version(kCoverageBlockFormatVersion);
  block.set_digest(digest);
  for (const CoverageSummaryPointer& summary : summaries) {
    pb::CoverageSummary& copy = *block.add_summaries() = *summary;
    copy.clear_gaps();
    std::set<pb::Gap::Reason> reasons;
    for (const pb::Gap& gap : summary->gaps()) {
      if (reasons.insert(gap.reason()).second) copy.add_gaps()->set_reason(gap.reason());
    }
  }
  for (const auto& [total, epoch_count] : period.rank_gaps()) {
    *block.add_gaps() = total;
    block.add_gap_epoch_counts(epoch_count);
  }
  return block;
}

}  // namespace

// Sums blocks within a range of at most kMaxFetchedSummaryCount epochs. Not thread-safe.
class PeriodService::Reader {
 public:
  Reader(PeriodService& service, const EpochRange& range, const MergeWait& wait,
         Deadline optional_work_deadline, std::atomic<int64_t>& report_budget_us)
      : service_(service),
        range_(range),
        wait_(wait),
        first_awaited_epoch_(service.summaries_.get_first_awaited_epoch()),
        optional_work_deadline_(optional_work_deadline),
        report_budget_us_(report_budget_us) {}

  // `epochs` are those of one block, or of its part within the range.
  BlockPointer read_block(Digests epochs, MissingReports missing_reports) {
    if (BlockPointer block = service_.find_block(epochs)) return block;
    const EpochRange block_range = get_aligned_range(epochs[0].epoch);
    const bool is_whole = range_.first <= block_range.first && block_range.last <= range_.last;
    std::vector<CoverageSummaryPointer> summaries = find_local_summaries(epochs);
    if (is_whole && is_worth_fetching(epochs, summaries)) {
      if (BlockPointer block = find_peer_block(epochs)) return block;
    }
    add_peer_summaries(epochs, summaries);
    const auto block = std::make_shared<Block>(Block{service_.compute_block_digest(epochs)});
    bool may_be_outdated = false;
    for (size_t index = 0; index < epochs.size(); ++index) {
      const Epoch epoch = epochs[index].epoch;
      CoverageSummaryPointer& summary = summaries[index];
      if (missing_reports == MissingReports::kRequest && !has_current_rules(summary)) {
        may_be_outdated = true;
        summary = request_summary(epoch, summary);
        if (!summary) block->period.add_pending_epoch();
      } else if (!summary && epoch < first_awaited_epoch_ && report_budget_us_ <= 0) {
        block->period.add_pending_epoch();
      } else {
        summary = complete_summary(epoch, summary);
      }
      if (summary) block->period.add_summary(*summary);
    }
    if (is_whole && !may_be_outdated && are_settled(summaries)) service_.keep_block(epochs, block);
    return block;
  }

  // Sums the block from summaries, so that this replica has those too.
  bool prepare_block(Digests epochs, const std::stop_token& stop) {
    const auto block = std::make_shared<Block>(Block{service_.compute_block_digest(epochs), true});
    std::vector<CoverageSummaryPointer> summaries = find_local_summaries(epochs);
    add_peer_summaries(epochs, summaries);
    for (size_t index = 0; index < epochs.size(); ++index) {
      check_not_cancelled(stop);
      summaries[index] = complete_summary(epochs[index].epoch, summaries[index]);
    }
    if (!are_settled(summaries)) return false;
    for (const CoverageSummaryPointer& summary : summaries) block->period.add_summary(*summary);
    service_.keep_block(epochs, block);
    service_.summaries_.get_cache().save_block(
        epochs.back().epoch, encode_block(block->digest, summaries, block->period));
    return true;
  }

 private:
  bool has_time() const { return std::chrono::steady_clock::now() < optional_work_deadline_; }

  bool has_current_rules(const CoverageSummaryPointer& summary) const {
    return summary && service_.reports_.has_current_rules(*summary);
  }

  bool are_settled(std::span<const CoverageSummaryPointer> summaries) const {
    return std::ranges::all_of(summaries, [&](const CoverageSummaryPointer& summary) {
      return has_current_rules(summary) && !awaits_merged_bytes(*summary);
    });
  }

  // For each epoch, a summary of exactly its objects, or nullptr.
  std::vector<CoverageSummaryPointer> find_local_summaries(Digests epochs) {
    std::vector<CoverageSummaryPointer> summaries;
    for (const auto& [epoch, digest] : epochs) {
      const CoverageSummaryPointer summary = service_.summaries_.get_cache().find_summary(epoch);
      summaries.push_back(summary && summary->snapshot_digest() == digest ? summary : nullptr);
    }
    return summaries;
  }

  bool is_worth_fetching(Digests epochs, std::span<const CoverageSummaryPointer> summaries) const {
    return std::ranges::count(summaries, CoverageSummaryPointer()) >=
           (epochs.back().epoch < first_awaited_epoch_ ? 1 : kMinFetchedSummaryCount);
  }

  pb::CoverageSummaryList fetch_list(const EpochRange& range, SummaryUnit unit) {
    const auto start_time = std::chrono::steady_clock::now();
    pb::CoverageSummaryList list = service_.fetch_peer_summaries_(range, unit);
    // Otherwise a replica that times out would leave no time to compute anything.
    if (list.summaries().empty() && list.blocks().empty()) {
      optional_work_deadline_ += std::chrono::steady_clock::now() - start_time;
    }
    return list;
  }

  BlockPointer find_peer_block(Digests epochs) {
    if (!peer_blocks_) peer_blocks_ = fetch_list(range_, SummaryUnit::kBlock);
    for (const pb::CoverageBlock& message : peer_blocks_->blocks()) {
      if (BlockPointer block = service_.adopt_block(epochs, message, /*is_prepared=*/false)) {
        return block;
      }
    }
    return nullptr;
  }

  void add_peer_summaries(Digests epochs, std::vector<CoverageSummaryPointer>& summaries) {
    if (!may_peers_have_summaries_ || !is_worth_fetching(epochs, summaries)) return;
    pb::CoverageSummaryList list =
        fetch_list({epochs.front().epoch, epochs.back().epoch}, SummaryUnit::kEpoch);
    may_peers_have_summaries_ = !list.summaries().empty();
    for (pb::CoverageSummary& summary : *list.mutable_summaries()) {
      const auto index = static_cast<size_t>(
          std::ranges::find(epochs, summary.epoch(), &EpochDigest::epoch) - epochs.begin());
      if (index == epochs.size() || summaries[index] ||
          summary.snapshot_digest() != epochs[index].digest ||
          summary.format_version() > kCoverageSummaryFormatVersion) {
        continue;
      }
      // The incomplete shard may not answer this replica's own check.
      for (const uint32_t shard : summary.incomplete_shards()) {
        service_.get_evidence().set_shard_incomplete(summary.epoch(), shard, true);
      }
      summaries[index] = std::make_shared<pb::CoverageSummary>(std::move(summary));
      service_.summaries_.get_cache().add_summary(summaries[index]);
    }
  }

  // A summary from an earlier release or configuration stands in until there is time to replace
  // it, but does not prove its epoch complete.
  bool can_stand_in(const CoverageSummaryPointer& summary) const {
    return summary && service_.get_evidence().matches_summary(*summary);
  }

  static CoverageSummaryPointer make_provisional(pb::CoverageSummary summary) {
    summary.set_is_provisional(true);
    return std::make_shared<pb::CoverageSummary>(std::move(summary));
  }

  // Like complete_summary, but it leaves all computation to the pipeline.
  CoverageSummaryPointer request_summary(Epoch epoch, const CoverageSummaryPointer& known) {
    if (!can_stand_in(known)) return service_.summaries_.find_summary(epoch);
    if (++stand_in_count_ <= kMaxRequestedReplacementCount)
      service_.summaries_.request_summary(epoch);
    return make_provisional(*known);
  }

  CoverageSummaryPointer complete_summary(Epoch epoch, const CoverageSummaryPointer& known) {
    if (has_current_rules(known)) return service_.summaries_.update_merged_bytes(known, wait_);
    if (!has_time() && can_stand_in(known)) return make_provisional(*known);
    const int64_t start_us = service_.reports_.get_time_us();
    CoverageSummaryPointer summary = service_.summaries_.get_summary(epoch, wait_);
    if (epoch < first_awaited_epoch_)
      report_budget_us_ -= service_.reports_.get_time_us() - start_us;
    return summary;
  }

  PeriodService& service_;
  const EpochRange range_;
  const MergeWait wait_;
  const Epoch first_awaited_epoch_;
  Deadline optional_work_deadline_;
  std::atomic<int64_t>& report_budget_us_;
  std::optional<pb::CoverageSummaryList> peer_blocks_;
  bool may_peers_have_summaries_ = true;
  size_t stand_in_count_ = 0;
};

PeriodService::PeriodService(ReportService& reports, SummaryService& summaries, ObjectStore& store,
                             PeerSummaryFunction fetch_peer_summaries)
    : reports_(reports),
      summaries_(summaries),
      store_(store),
      fetch_peer_summaries_(std::move(fetch_peer_summaries)) {}

CoveragePeriod PeriodService::read_period(EpochRange range, const MergeWait& wait,
                                          MissingReports missing_reports) {
  CoveragePeriod period;
  // Callers omit from `range` the epochs that another shard has deleted.
  period.set_first_awaited_epoch(std::max(
      {summaries_.get_first_awaited_epoch(), store_.get_first_served_epoch(), range.first}));
  range.last = std::min(range.last, reports_.get_open_epoch() - 1);
  if (range.get_epoch_count() == 0) return period;
  const std::vector<EpochDigest> digests = store_.read_quorum_digests(range.first, range.last);
  std::atomic<int64_t> report_budget_us =
      digests.size() > kMaxFetchedSummaryCount ? kLongPeriodReportBudgetUs : kUnlimitedBudgetUs;
  const std::vector<Digests> parts = split_epochs(digests, kMaxFetchedSummaryCount);
  std::vector<CoveragePeriod> part_periods(parts.size());
  const Deadline deadline = std::chrono::steady_clock::now() + kOptionalWorkDuration;
  run_tasks(parts.size(), {kReaderThreadCount}, [&](size_t index, size_t /*thread_index*/) {
    const EpochRange aligned = get_aligned_range(parts[index][0].epoch, kMaxFetchedSummaryCount);
    const EpochRange part_range{std::max(range.first, aligned.first),
                                std::min(range.last, aligned.last)};
    Reader reader(*this, part_range, wait, deadline, report_budget_us);
    for (const Digests epochs : split_epochs(parts[index], kBlockEpochCount)) {
      part_periods[index].add_period(reader.read_block(epochs, missing_reports)->period);
    }
  });
  for (const CoveragePeriod& part : part_periods) period.add_period(part);
  return period;
}

void PeriodService::mark_deployment_start(Epoch requested_first, CoveragePeriod& period) {
  const auto epochs = period.get_epochs();
  const auto recorded = std::ranges::find_if_not(epochs, &EpochFigures::is_unrecorded);
  if (recorded == epochs.end() || recorded->epoch <= requested_first ||
      period.get_pending_epoch_count() > 0)
    return;
  const Epoch first = epochs[0].epoch;
  if (!store_.list_local_epochs(kFirstTimedEpoch, first - 1).empty()) return;
  const auto has_expired_epochs = [&] {
    return store_.get_first_served_epoch() > kFirstTimedEpoch;
  };
  try {
    // This replica may not have restored the earlier epochs yet.
    if (has_expired_epochs() || !store_.read_quorum_digests(kFirstTimedEpoch, first - 1).empty())
      return;
  } catch (const UnavailableError&) {
    return;  // The earlier epochs then count as lost, which only understates.
  }
  if (!has_expired_epochs()) period.set_first_deployment_epoch(recorded->epoch);
}

pb::CoverageSummaryList PeriodService::list_cached_summaries(const EpochRange& range,
                                                             SummaryUnit unit) {
  pb::CoverageSummaryList list;
  const std::vector<EpochDigest> digests = store_.list_local_epochs(range.first, range.last);
  if (unit == SummaryUnit::kBlock) {
    for (const Digests epochs : split_epochs(digests, kBlockEpochCount)) {
      pb::CoverageBlock block = summaries_.get_cache().read_block(epochs.back().epoch);
      if (!block.summaries().empty()) *list.add_blocks() = std::move(block);
    }
    return list;
  }
  for (const auto& [epoch, digest] : digests) {
    if (const CoverageSummaryPointer summary = summaries_.get_cache().find_summary(epoch)) {
      *list.add_summaries() = *summary;
    }
  }
  return list;
}

std::vector<EpochFigures> PeriodService::list_cached_figures(Digests epochs) {
  std::vector<EpochFigures> figures;
  for (const Digests part : split_epochs(epochs, kBlockEpochCount)) {
    if (const BlockPointer block = find_block(part)) {
      std::ranges::copy(block->period.get_epochs(), std::back_inserter(figures));
      continue;
    }
    for (const auto& [epoch, digest] : part) {
      const CoverageSummaryPointer summary = summaries_.get_cache().find_summary(epoch);
      if (summary && summary->snapshot_digest() == digest &&
          summary->format_version() == kCoverageSummaryFormatVersion) {
        figures.emplace_back(*summary);
      }
    }
  }
  return figures;
}

bool PeriodService::prepare_block(Epoch epoch, const std::stop_token& stop) {
  const EpochRange range = get_aligned_range(epoch);
  const std::vector<EpochDigest> epochs = store_.list_local_epochs(range.first, range.last);
  if (epochs.empty()) return true;
  if (const BlockPointer block = find_block(epochs); block && block->is_prepared) return true;
  // A report may read the routing history of an earlier epoch.
  const auto inputs = store_.list_local_epochs(range.first - kBlockEpochCount, range.last);
  const SnapshotScope scope(
      store_.pin_epochs((inputs.empty() ? epochs : inputs)[0].epoch - 1, range.last));
  std::atomic<int64_t> report_budget_us = kUnlimitedBudgetUs;
  const Deadline deadline = std::chrono::steady_clock::now() + kBlockPreparationDuration;
  return Reader(*this, range, {kOptionalWorkDuration}, deadline, report_budget_us)
      .prepare_block(epochs, stop);
}

void PeriodService::evict_expired_epochs() {
  const Epoch first = store_.get_first_served_epoch();
  summaries_.get_cache().evict_summaries_before(first);
  get_evidence().evict_epochs_before(first);
  const std::lock_guard lock(mutex_);
  blocks_.erase(blocks_.begin(), blocks_.lower_bound(get_aligned_range(first).first));
}

// Includes the preceding epoch, on which the merged bytes of the first one depend.
uint64_t PeriodService::compute_block_digest(Digests epochs) const {
  const auto previous = store_.list_local_epochs(epochs[0].epoch - 1, epochs[0].epoch - 1);
  return XXH3_64bits_withSeed(
      epochs.data(), epochs.size_bytes(),
      (previous.empty() ? 0 : previous[0].digest) +
          reports_.get_evidence().compute_digest({epochs[0].epoch, epochs.back().epoch}));
}

PeriodService::BlockPointer PeriodService::find_block(Digests epochs) {
  const uint64_t digest = compute_block_digest(epochs);
  std::unique_lock lock(mutex_);
  const auto entry = blocks_.find(get_aligned_range(epochs[0].epoch).first);
  BlockPointer block = entry == blocks_.end() ? nullptr : entry->second;
  lock.unlock();
  // Any later epoch can prove that a router had stopped, so the digest does not cover that.
  const auto has_new_proof = [&](const EpochFigures& figures) {
    return !get_evidence().find_stopped_routers(figures.epoch, figures.awaited_routers).empty();
  };
  if (block && block->digest == digest &&
      std::ranges::none_of(block->period.get_epochs(), has_new_proof)) {
    return block;
  }
  return adopt_block(epochs, summaries_.get_cache().read_block(epochs.back().epoch),
                     /*is_prepared=*/true);
}

PeriodService::BlockPointer PeriodService::adopt_block(Digests epochs,
                                                       const pb::CoverageBlock& message,
                                                       bool is_prepared) {
  const bool is_current =
      message.format_version() == kCoverageBlockFormatVersion &&
      message.digest() == compute_block_digest(epochs) &&
      message.gaps_size() == message.gap_epoch_counts_size() &&
      std::all_of(message.summaries().begin(), message.summaries().end(),
                  [&](const auto& summary) { return reports_.has_current_rules(summary); });
  if (!is_current) return nullptr;
  const auto block = std::make_shared<Block>(Block{message.digest(), is_prepared});
  block->period.add_block(message);
  keep_block(epochs, block);
  return block;
}

void PeriodService::keep_block(Digests epochs, const BlockPointer& block) {
  const std::lock_guard lock(mutex_);
  blocks_[get_aligned_range(epochs[0].epoch).first] = block;
}

}  // namespace flowstitch::collector
