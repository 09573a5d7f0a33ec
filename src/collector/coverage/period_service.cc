#include "collector/coverage/period_service.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

using Deadline = std::chrono::steady_clock::time_point;

constexpr Epoch kBlockEpochCount = 64;
static_assert(kMaxFetchedSummaryCount % kBlockEpochCount == 0);
constexpr size_t kReaderThreadCount = 4;
// Fewer summaries are computed in less time than an unresponsive replica would cost.
constexpr ptrdiff_t kMinFetchedSummaryCount = 4;
// The time that one call spends on summaries that it can do without.
constexpr std::chrono::milliseconds kOptionalWorkDuration{500};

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

}  // namespace

// Sums blocks within a range of at most kMaxFetchedSummaryCount epochs. Not thread-safe.
class PeriodService::Reader {
 public:
  Reader(PeriodService& service, const EpochRange& range, const MergeWait& wait,
         Deadline optional_work_deadline)
      : service_(service),
        range_(range),
        wait_(wait),
        optional_work_deadline_(optional_work_deadline) {}

  // `epochs` are those of one block. If `is_optional`, returns nullptr instead of computing a
  // report after the deadline.
  std::shared_ptr<const Block> read_block(Digests epochs, bool is_optional) {
    const auto block = std::make_shared<Block>(Block{service_.compute_block_digest(epochs)});
    const std::vector<CoverageSummaryPointer> known = find_summaries(epochs);
    bool is_settled = true;
    for (size_t index = 0; index < epochs.size(); ++index) {
      if (is_optional && !has_current_rules(known[index]) && !has_time()) return nullptr;
      const CoverageSummaryPointer summary = complete_summary(epochs[index].epoch, known[index]);
      is_settled = is_settled && has_current_rules(summary) && !awaits_merged_bytes(*summary);
      if (summary) block->period.add_summary(*summary);
    }
    const EpochRange block_range = get_aligned_range(epochs[0].epoch);
    if (is_settled && range_.first <= block_range.first && block_range.last <= range_.last) {
      const std::lock_guard lock(service_.mutex_);
      service_.blocks_[block_range.first] = block;
    }
    return block;
  }

 private:
  bool has_time() const { return std::chrono::steady_clock::now() < optional_work_deadline_; }

  bool has_current_rules(const CoverageSummaryPointer& summary) const {
    return summary && service_.reports_.has_current_rules(*summary);
  }

  // For each epoch, a summary of exactly its objects, or nullptr.
  std::vector<CoverageSummaryPointer> find_summaries(Digests epochs) {
    SummaryCache& cache = service_.summaries_.get_cache();
    std::vector<CoverageSummaryPointer> summaries;
    for (const auto& [epoch, digest] : epochs) {
      const CoverageSummaryPointer summary = cache.find_summary(epoch);
      summaries.push_back(summary && summary->snapshot_digest() == digest ? summary : nullptr);
    }
    if (std::ranges::count(summaries, CoverageSummaryPointer()) >= kMinFetchedSummaryCount) {
      fetch_summaries();
    }
    for (size_t index = 0; index < epochs.size(); ++index) {
      const CoverageSummaryPointer& fetched = peer_summaries_[epochs[index].epoch];
      if (!summaries[index] && fetched && fetched->snapshot_digest() == epochs[index].digest) {
        cache.add_summary(summaries[index] = fetched);
      }
    }
    return summaries;
  }

  void fetch_summaries() {
    if (std::exchange(has_fetched_, true)) return;
    const auto start_time = std::chrono::steady_clock::now();
    pb::CoverageSummaryList list = service_.fetch_peer_summaries_(range_);
    // Otherwise a replica that times out would leave no time to compute anything.
    if (list.summaries().empty()) {
      optional_work_deadline_ += std::chrono::steady_clock::now() - start_time;
    }
    for (pb::CoverageSummary& summary : *list.mutable_summaries()) {
      if (summary.format_version() > kCoverageSummaryFormatVersion) continue;
      CoverageSummaryPointer& entry = peer_summaries_[summary.epoch()];
      entry = std::make_shared<pb::CoverageSummary>(std::move(summary));
    }
  }

  // A summary from an earlier release or configuration only understates. It stands in until there
  // is time to replace it.
  CoverageSummaryPointer complete_summary(Epoch epoch, const CoverageSummaryPointer& known) {
    if (has_current_rules(known)) return service_.summaries_.update_merged_bytes(known, wait_);
    return known && !has_time() ? known : service_.summaries_.get_summary(epoch, wait_);
  }

  PeriodService& service_;
  const EpochRange range_;
  const MergeWait wait_;
  Deadline optional_work_deadline_;
  bool has_fetched_ = false;
  std::map<Epoch, CoverageSummaryPointer> peer_summaries_;
};

PeriodService::PeriodService(ReportService& reports, SummaryService& summaries, ObjectStore& store,
                             PeerSummaryFunction fetch_peer_summaries)
    : reports_(reports),
      summaries_(summaries),
      store_(store),
      fetch_peer_summaries_(std::move(fetch_peer_summaries)) {}

CoveragePeriod PeriodService::read_period(EpochRange range, const MergeWait& wait) {
  CoveragePeriod period;
  period.set_first_awaited_epoch(summaries_.get_first_awaited_epoch());
  range.last = std::min(range.last, reports_.get_open_epoch() - 1);
  if (range.get_epoch_count() == 0) return period;
  const std::vector<EpochDigest> digests = store_.read_quorum_digests(range.first, range.last);
  const std::vector<Digests> parts = split_epochs(digests, kMaxFetchedSummaryCount);
  std::vector<CoveragePeriod> part_periods(parts.size());
  const Deadline deadline = std::chrono::steady_clock::now() + kOptionalWorkDuration;
  run_tasks(parts.size(), {kReaderThreadCount}, [&](size_t index, size_t /*thread_index*/) {
    const EpochRange aligned = get_aligned_range(parts[index][0].epoch, kMaxFetchedSummaryCount);
    const EpochRange part_range{std::max(range.first, aligned.first),
                                std::min(range.last, aligned.last)};
    Reader reader(*this, part_range, wait, deadline);
    for (const Digests epochs : split_epochs(parts[index], kBlockEpochCount)) {
      std::shared_ptr<const Block> block = find_block(epochs);
      if (!block) block = reader.read_block(epochs, /*is_optional=*/false);
      part_periods[index].add_period(block->period);
    }
  });
  for (const CoveragePeriod& part : part_periods) period.add_period(part);
  return period;
}

pb::CoverageSummaryList PeriodService::list_cached_summaries(const EpochRange& range) {
  pb::CoverageSummaryList list;
  for (const auto& [epoch, digest] : store_.list_local_epochs(range.first, range.last)) {
    if (const CoverageSummaryPointer summary = summaries_.get_cache().find_summary(epoch)) {
      *list.add_summaries() = *summary;
    }
  }
  return list;
}

void PeriodService::prepare_blocks() {
  const std::vector<EpochDigest> digests =
      store_.list_local_epochs(kFirstTimedEpoch, summaries_.get_first_awaited_epoch() - 1);
  if (digests.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    blocks_.erase(blocks_.begin(), blocks_.lower_bound(get_aligned_range(digests[0].epoch).first));
  }
  const std::vector<Digests> blocks = split_epochs(digests, kBlockEpochCount);
  const MergeWait wait{kOptionalWorkDuration};
  for (auto epochs = blocks.rbegin(); epochs != blocks.rend(); ++epochs) {
    const EpochRange range = get_aligned_range(epochs->front().epoch);
    if (range.first > next_prepared_epoch_ || find_block(*epochs)) continue;
    if (std::chrono::steady_clock::now() > wait.deadline) return;
    next_prepared_epoch_ = range.first - 1;  // A block that fails must not hold up the others.
    if (!Reader(*this, range, wait, wait.deadline).read_block(*epochs, /*is_optional=*/true)) {
      next_prepared_epoch_ = range.first;
      return;
    }
  }
  next_prepared_epoch_ = UINT64_MAX;
}

// Includes the preceding epoch, on which the merged bytes of the first one depend.
uint64_t PeriodService::compute_block_digest(Digests epochs) const {
  const auto previous = store_.list_local_epochs(epochs[0].epoch - 1, epochs[0].epoch - 1);
  return XXH3_64bits_withSeed(epochs.data(), epochs.size_bytes(),
                              previous.empty() ? 0 : previous[0].digest);
}

std::shared_ptr<const PeriodService::Block> PeriodService::find_block(Digests epochs) {
  const uint64_t digest = compute_block_digest(epochs);
  const std::lock_guard lock(mutex_);
  const auto entry = blocks_.find(get_aligned_range(epochs[0].epoch).first);
  return entry != blocks_.end() && entry->second->digest == digest ? entry->second : nullptr;
}

}  // namespace flowstitch::collector
