#include "collector/coverage/period_service.h"

#include <xxhash.h>

#include <algorithm>
#include <chrono>

namespace flowstitch::collector {
namespace {

constexpr Epoch kBlockEpochCount = 64;
// Fewer summaries are computed in less time than an unresponsive replica would cost.
constexpr ptrdiff_t kMinFetchedSummaryCount = 4;
// The time that one call spends on summaries that it can do without.
constexpr std::chrono::milliseconds kOptionalWorkDuration{500};

EpochRange get_block_range(Epoch epoch) {
  const Epoch first = epoch / kBlockEpochCount * kBlockEpochCount;
  return {first, first + kBlockEpochCount - 1};
}

std::vector<std::span<const EpochDigest>> split_into_blocks(std::span<const EpochDigest> epochs) {
  std::vector<std::span<const EpochDigest>> blocks;
  for (auto begin = epochs.begin(); begin != epochs.end(); begin += std::ssize(blocks.back())) {
    const Epoch last = get_block_range(begin->epoch).last;
    blocks.emplace_back(begin, std::ranges::upper_bound(epochs, last, {}, &EpochDigest::epoch));
  }
  return blocks;
}

}  // namespace

// Sums the blocks of one call, in ascending order.
class PeriodService::Reader {
 public:
  Reader(PeriodService& service, const MergeWait& wait) : service_(service), wait_(wait) {}

  bool has_time() const { return std::chrono::steady_clock::now() < optional_work_deadline_; }

  // `epochs` are those of one block within `range`. If `is_optional`, returns nullptr once
  // has_time() is false.
  std::shared_ptr<const Block> read_block(Digests epochs, const EpochRange& range,
                                          bool is_optional) {
    const auto block = std::make_shared<Block>(Block{service_.compute_block_digest(epochs)});
    const std::vector<CoverageSummaryPointer> known = find_summaries(epochs, range.last);
    bool is_settled = true;
    for (size_t index = 0; index < epochs.size(); ++index) {
      if (is_optional && !has_current_rules(known[index]) && !has_time()) return nullptr;
      const CoverageSummaryPointer summary = complete_summary(epochs[index].epoch, known[index]);
      is_settled = is_settled && has_current_rules(summary) && !awaits_merged_bytes(*summary);
      if (summary) block->period.add_summary(*summary);
    }
    const EpochRange block_range = get_block_range(epochs[0].epoch);
    if (is_settled && range.first <= block_range.first && block_range.last <= range.last) {
      const std::lock_guard lock(service_.mutex_);
      service_.blocks_[block_range.first] = block;
    }
    return block;
  }

 private:
  bool has_current_rules(const CoverageSummaryPointer& summary) const {
    return summary && service_.reports_.has_current_rules(*summary);
  }

  // For each epoch, a summary of exactly its objects, or nullptr.
  std::vector<CoverageSummaryPointer> find_summaries(Digests epochs, Epoch last_needed_epoch) {
    SummaryCache& cache = service_.summaries_.get_cache();
    std::vector<CoverageSummaryPointer> summaries;
    for (const auto& [epoch, digest] : epochs) {
      const CoverageSummaryPointer summary = cache.find_summary(epoch);
      summaries.push_back(summary && summary->snapshot_digest() == digest ? summary : nullptr);
    }
    if (std::ranges::count(summaries, CoverageSummaryPointer()) >= kMinFetchedSummaryCount) {
      fetch_summaries(epochs[0].epoch, last_needed_epoch);
    }
    for (size_t index = 0; index < epochs.size(); ++index) {
      const CoverageSummaryPointer& fetched = peer_summaries_[epochs[index].epoch];
      if (!summaries[index] && fetched && fetched->snapshot_digest() == epochs[index].digest) {
        cache.add_summary(summaries[index] = fetched);
      }
    }
    return summaries;
  }

  // Reads ahead, in whole blocks.
  void fetch_summaries(Epoch first, Epoch last_needed_epoch) {
    if (fetched_range_.first <= first && first <= fetched_range_.last) return;
    const Epoch last = get_block_range(first).first + kMaxFetchedSummaryCount - 1;
    fetched_range_ = {first, std::min(last, last_needed_epoch)};
    peer_summaries_.clear();
    const auto start_time = std::chrono::steady_clock::now();
    pb::CoverageSummaryList list = service_.fetch_peer_summaries_(fetched_range_);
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
  const MergeWait wait_;
  std::chrono::steady_clock::time_point optional_work_deadline_ =
      std::chrono::steady_clock::now() + kOptionalWorkDuration;
  EpochRange fetched_range_;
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
  Reader reader(*this, wait);
  for (const Digests epochs : split_into_blocks(digests)) {
    std::shared_ptr<const Block> block = find_block(epochs);
    if (!block) block = reader.read_block(epochs, range, /*is_optional=*/false);
    period.add_period(block->period);
  }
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
    blocks_.erase(blocks_.begin(), blocks_.lower_bound(get_block_range(digests[0].epoch).first));
  }
  const std::vector<Digests> blocks = split_into_blocks(digests);
  Reader reader(*this, {kOptionalWorkDuration});
  for (auto epochs = blocks.rbegin(); epochs != blocks.rend(); ++epochs) {
    const EpochRange range = get_block_range(epochs->front().epoch);
    if (range.first > next_prepared_epoch_ || find_block(*epochs)) continue;
    if (!reader.has_time()) return;
    next_prepared_epoch_ = range.first - 1;  // A block that fails must not hold up the others.
    if (!reader.read_block(*epochs, range, /*is_optional=*/true)) {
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
  const auto entry = blocks_.find(get_block_range(epochs[0].epoch).first);
  return entry != blocks_.end() && entry->second->digest == digest ? entry->second : nullptr;
}

}  // namespace flowstitch::collector
