#include "collector/query/scan/shard_scanner.h"

#include <algorithm>
#include <atomic>

#include "collector/merge/merged_batch.h"
#include "collector/query/scan/chunk_filter.h"
#include "collector/query/scan/run_scan.h"
#include "collector/query/scan/sample_scan.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxOpenEpochCount = 64;  // Bounds the number of file mappings.
// A scan is costly once its threads together have used this much CPU time.
constexpr int64_t kMaxCheapScanCpuUs = 100 * kMillisecondUs;
constexpr int kCostlyScanNiceIncrement = 19;
constexpr int kMaxRepairAttemptCount = 3;

// One run of ShardScanner::scan_rows.
class ShardScan {
 public:
  ShardScan(const ShardScanner& scanner, const RowSource& source,
            const std::stop_token& cancellation, const SelectionHandler& handle_rows)
      : scanner_(scanner),
        source_(source),
        cancellation_(cancellation),
        handle_rows_(handle_rows) {}

  void scan_epochs(std::vector<EpochIdentity> epochs) {
    epochs = scan_runs(scanner_, source_, epochs, cancellation_,
                       [&](RowChunk& chunk, const EpochSnapshot* snapshot, size_t thread_index) {
                         uint32_t first_row = 0;
                         scan_chunk(chunk, snapshot, thread_index, first_row);
                         return !is_finished_;
                       });
    std::ranges::sort(epochs, {}, &EpochIdentity::epoch);
    size_t epoch_bytes = scanner_.open_epoch_bytes;  // Unknown until an epoch has been opened.
    for (std::span rest(epochs); !rest.empty() && !is_finished_;) {
      const size_t count =
          std::clamp<size_t>(scanner_.open_epoch_bytes / std::max<size_t>(epoch_bytes, 1), 1,
                             std::min(rest.size(), kMaxOpenEpochCount));
      epoch_bytes = scan_batches(rest.first(count));
      rest = rest.subspan(count);
    }
  }

  uint64_t scan_samples() {
    return scan_sample_chunks(scanner_, source_, cancellation_,
                              [&](RowChunk& chunk, size_t thread_index) {
                                uint32_t first_row = 0;
                                scan_chunk(chunk, nullptr, thread_index, first_row);
                              });
  }

 private:
  // Returns the size of the copied objects of the largest epoch.
  size_t scan_batches(std::span<const EpochIdentity> identities) {
    std::vector<MergedEpochPointer> epochs(identities.size());
    // At the normal priority, because other requests wait for a merge that this starts.
    run_tasks(epochs.size(), {scanner_.threads.thread_count},
              [&](size_t index, size_t /*thread_index*/) {
                check_not_cancelled(cancellation_);
                for (const MergedEpochPointer& epoch : read_merged_epoch(identities[index].epoch))
                  epochs[index] = epoch;
                scanner_.progress->add_step();
              });
    std::vector<std::pair<const MergedEpoch*, uint32_t>> batches;
    size_t epoch_bytes = 0;
    for (const MergedEpochPointer& epoch : epochs) {
      if (!epoch) continue;
      epoch_bytes = std::max(epoch_bytes, epoch->get_snapshot().count_copied_bytes());
      for (uint32_t index = 0; index < epoch->get_batch_count(); ++index)
        batches.emplace_back(epoch.get(), index);
    }
    run_tasks(batches.size(), scanner_.threads, [&](size_t index, size_t thread_index) {
      if (is_finished_) return;
      scan_stored_batch(*batches[index].first, batches[index].second, thread_index);
      scanner_.progress->add_step(1.0 /
                                  static_cast<double>(batches[index].first->get_batch_count()));
    });
    return epoch_bytes;
  }

  // A merge that finds a corrupt batch starts its repair, for which the next read waits.
  std::vector<MergedEpochPointer> read_merged_epoch(Epoch epoch) const {
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        return scanner_.merge_service.read_epochs(epoch, epoch);
      } catch (const UnavailableError&) {
        if (!scanner_.is_handler_repeatable || attempt_count == kMaxRepairAttemptCount) throw;
        check_not_cancelled(cancellation_);
      }
    }
  }

  // A streamed answer cannot move to another replica, so it continues on the repaired batch.
  void scan_stored_batch(const MergedEpoch& opened, uint32_t batch_index, size_t thread_index) {
    MergedEpochPointer repaired;
    uint32_t first_row = 0;
    for (int attempt_count = 1;; ++attempt_count) {
      const MergedEpoch& epoch = repaired ? *repaired : opened;
      bool can_repeat = scanner_.is_handler_repeatable && attempt_count < kMaxRepairAttemptCount;
      try {
        return epoch.visit_batch(batch_index, source_.kind, [&](MergedBatch& batch) {
          try {
            scan_chunk(batch, &epoch.get_snapshot(), thread_index, first_row);
          } catch (const UnavailableError&) {
            can_repeat = false;  // Corrupt data is still a CorruptDataError here.
            throw;
          }
        });
      } catch (const UnavailableError&) {
        if (!can_repeat) throw;
        const std::vector<MergedEpochPointer> epochs = read_merged_epoch(opened.get_epoch());
        if (epochs.empty() || epochs[0]->get_identity() != opened.get_identity()) throw;
        repaired = epochs[0];
      }
    }
  }

  // run_tasks uses threads of its own if there is a nice increment, so no caller is affected.
  void lower_priority_if_costly() {
    thread_local int64_t counted_cpu_us = 0;
    thread_local bool is_lowered = false;
    if (is_lowered) return;
    const int64_t cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    is_lowered = (cpu_us_ += cpu_us - std::exchange(counted_cpu_us, cpu_us)) > kMaxCheapScanCpuUs;
    if (is_lowered) lower_thread_priority(kCostlyScanNiceIncrement);
  }

  // Skips the rows before `first_row`, and advances it past each block that has been passed on.
  void scan_chunk(RowChunk& chunk, const EpochSnapshot* snapshot, size_t thread_index,
                  uint32_t& first_row) {
    check_not_cancelled(cancellation_);
    FieldReader reader(chunk, snapshot, &source_.routes);
    filter_chunk(reader, source_.filter, [&](RowSelection rows) {
      if (is_finished_ || rows.back() < first_row) return;
      if (!handle_rows_(reader, rows, thread_index)) is_finished_ = true;
      first_row = rows.back() + 1;
    });
    if (scanner_.threads.nice_increment > 0) lower_priority_if_costly();
  }

  const ShardScanner& scanner_;
  const RowSource& source_;
  const std::stop_token& cancellation_;
  const SelectionHandler& handle_rows_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<int64_t> cpu_us_ = 0;
};

}  // namespace

uint64_t ShardScanner::scan_rows(const RowSource& source, const std::stop_token& cancellation,
                                 const SelectionHandler& handle_rows,
                                 const RollupSource& rollups) const {
  if (source.kind == RowKind::kSamples)
    return ShardScan(*this, source, cancellation, handle_rows).scan_samples();
  std::vector<EpochIdentity> epochs =
      read_epoch_identities(store, source.range.first, source.range.last);
  uint64_t revision = 0;
  for (const EpochIdentity& identity : epochs) {
    revision = mix_hash(mix_hash(revision, identity.digest), identity.previous_digest);
  }
  // The predecessor of the oldest served epoch is retained, but not listed.
  if (!epochs.empty() && epochs[0].epoch == store.get_first_served_epoch())
    epochs[0].previous_digest = store.read_local(epochs[0].epoch - 1)->digest;
  progress->begin_scan(epochs.size());
  if (rollups.kind != nullptr) {
    const auto read_file = [&](const IndexFile& file, auto file_epochs, size_t thread_index) {
      const bool is_used = rollups.read_file(file, file_epochs, thread_index);
      progress->add_step(is_used ? static_cast<double>(file_epochs.size()) : 0);
      return is_used;
    };
    epochs = read_index_files(store, *rollups.kind, merge_service.get_timing(), std::move(epochs),
                              threads, cancellation, read_file);
  }
  ShardScan(*this, source, cancellation, handle_rows).scan_epochs(std::move(epochs));
  return revision;
}

}  // namespace flowstitch::collector
