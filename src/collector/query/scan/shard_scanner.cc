#include "collector/query/scan/shard_scanner.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <numeric>

#include "collector/index/address_index.h"
#include "collector/index/address_postings.h"
#include "collector/merge/merged_batch.h"
#include "collector/query/scan/chunk_filter.h"
#include "collector/rows/row_list.h"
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

  // Passes on the copied flows of `addresses`, and selects the batches with their other rows.
  // Returns the epochs that no index describes.
  std::vector<EpochIdentity> search_address_index(std::vector<EpochIdentity> epochs,
                                                  std::span<const AddressRange> addresses) {
    std::vector<SortKeyRange> ranges;
    for (const auto& [first, last] : addresses)
      ranges.push_back({make_posting_key(first), make_posting_key(last)});
    const bool uses_copies = source_.kind == RowKind::kFlows && !source_.needs_snapshots;
    // One thread reads a file, so the copies of a few hours are divided among the threads later.
    const bool has_few_hours = epochs.size() < scanner_.threads.thread_count * kEpochsPerHour;
    std::atomic<size_t> copy_count = 0;
    std::vector<std::vector<FlowRow>> deferred_copies;
    const auto pass_copies = [&](std::vector<FlowRow> flows, size_t thread_index) {
      if (has_few_hours && (copy_count += flows.size()) <= kMaxCollectedCopyCount) {
        const std::lock_guard lock(mutex_);
        deferred_copies.push_back(std::move(flows));
      } else {
        scan_copies(flows, thread_index);
      }
    };
    const auto search_file = [&](const IndexFile& file, auto file_epochs, size_t thread_index) {
      if (is_finished_) return true;
      auto epoch_rows = find_address_rows(file, file_epochs, ranges, uses_copies);
      if (!epoch_rows) return false;
      std::vector<FlowRow> flows;
      for (size_t index = 0; AddressRows & rows : *epoch_rows) {
        const EpochIdentity& identity = file_epochs[index++];
        if (!rows.batch_indexes.empty())
          select_batches(identity, std::move(rows.batch_indexes), rows.revision);
        flows.insert(flows.end(), rows.flows.begin(), rows.flows.end());
        rows.flows = std::vector<FlowRow>();
        if (flows.size() >= kBlockSize) pass_copies(std::exchange(flows, {}), thread_index);
      }
      if (!flows.empty()) pass_copies(std::move(flows), thread_index);
      return true;
    };
    epochs = read_index_files(scanner_.store, kAddressIndex, scanner_.merge_service.get_timing(),
                              std::move(epochs), scanner_.threads, cancellation_, search_file);
    run_tasks(deferred_copies.size(), scanner_.threads, [&](size_t index, size_t thread_index) {
      if (!is_finished_) scan_copies(deferred_copies[index], thread_index);
    });
    return epochs;
  }

  // No indexes stand for all batches.
  void select_batches(const EpochIdentity& identity, std::vector<uint32_t> batch_indexes = {},
                      std::optional<uint64_t> revision = {}) {
    const std::lock_guard lock(mutex_);
    selections_.push_back({identity, std::move(batch_indexes), revision});
  }

  void scan_selected_batches() {
    std::ranges::sort(selections_, {},
                      [](const BatchSelection& selection) { return selection.identity.epoch; });
    if (!source_.needs_snapshots) scan_known_revisions();
    size_t epoch_bytes = scanner_.open_epoch_bytes;  // Unknown until an epoch has been opened.
    for (std::span rest(selections_); !rest.empty() && !is_finished_;) {
      const size_t count =
          std::clamp<size_t>(scanner_.open_epoch_bytes / std::max<size_t>(epoch_bytes, 1), 1,
                             std::min(rest.size(), kMaxOpenEpochCount));
      epoch_bytes = scan_epochs(rest.first(count));
      rest = rest.subspan(count);
    }
  }

 private:
  struct BatchSelection {
    EpochIdentity identity;
    std::vector<uint32_t> batch_indexes;
    std::optional<uint64_t> revision;
    bool is_scanned = false;
  };

  // Scans and removes the selections that MergeService::open_revision can open.
  void scan_known_revisions() {
    for (std::span rest(selections_); !rest.empty() && !is_finished_;) {
      const std::span part = rest.first(std::min(rest.size(), kMaxOpenEpochCount));
      rest = rest.subspan(part.size());
      if (std::ranges::none_of(
              part, [](const BatchSelection& selection) { return selection.revision.has_value(); }))
        continue;
      std::vector<MergedEpochPointer> epochs(part.size());
      run_tasks(part.size(), scanner_.threads, [&](size_t index, size_t /*thread_index*/) {
        check_not_cancelled(cancellation_);
        BatchSelection& selection = part[index];
        if (!selection.revision) return;
        epochs[index] =
            scanner_.merge_service.open_revision(selection.identity, *selection.revision);
        selection.is_scanned = epochs[index] != nullptr;
      });
      scan_open_epochs(part, epochs);
    }
    std::erase_if(selections_,
                  [](const BatchSelection& selection) { return selection.is_scanned; });
  }

  // Returns the size of the copied objects of the largest epoch.
  size_t scan_epochs(std::span<BatchSelection> selections) {
    std::vector<MergedEpochPointer> epochs(selections.size());
    // At the normal priority, because other requests wait for a merge that this starts.
    run_tasks(
        epochs.size(), {scanner_.threads.thread_count}, [&](size_t index, size_t /*thread_index*/) {
          check_not_cancelled(cancellation_);
          const EpochIdentity& identity = selections[index].identity;
          for (const MergedEpochPointer& epoch : read_merged_epoch(identity.epoch)) {
            if (!selections[index].batch_indexes.empty() && epoch->get_identity() != identity) {
              throw UnavailableError("epoch {} has changed during the search", identity.epoch);
            }
            epochs[index] = epoch;
          }
        });
    return scan_open_epochs(selections, epochs);
  }

  // Skips null `epochs`. Returns the same size as scan_epochs.
  size_t scan_open_epochs(std::span<BatchSelection> selections,
                          std::span<const MergedEpochPointer> epochs) {
    std::vector<std::pair<const MergedEpoch*, uint32_t>> batches;
    size_t epoch_bytes = 0;
    for (size_t index = 0; index < epochs.size(); ++index) {
      if (!epochs[index]) continue;
      epoch_bytes = std::max(epoch_bytes, epochs[index]->get_snapshot().count_copied_bytes());
      std::vector<uint32_t> batch_indexes = std::move(selections[index].batch_indexes);
      if (batch_indexes.empty()) {
        batch_indexes.resize(epochs[index]->get_batch_count());
        std::iota(batch_indexes.begin(), batch_indexes.end(), 0);
      }
      for (const uint32_t batch_index : batch_indexes)
        batches.emplace_back(epochs[index].get(), batch_index);
    }
    run_tasks(batches.size(), scanner_.threads, [&](size_t index, size_t thread_index) {
      if (is_finished_) return;
      scan_stored_batch(*batches[index].first, batches[index].second, thread_index);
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
  void add_cpu_time(int64_t cpu_us) {
    if ((cpu_us_ += cpu_us) > kMaxCheapScanCpuUs && scanner_.threads.nice_increment > 0) {
      lower_thread_priority(kCostlyScanNiceIncrement);
    }
  }

  void scan_copies(std::span<const FlowRow> flows, size_t thread_index) {
    for (size_t begin = 0; begin < flows.size(); begin += kBlockSize) {
      RowList list(flows.subspan(begin, std::min<size_t>(flows.size() - begin, kBlockSize)));
      uint32_t first_row = 0;
      scan_chunk(list, nullptr, thread_index, first_row);
    }
  }

  // Skips the rows before `first_row`, and advances it past each block that has been passed on.
  void scan_chunk(RowChunk& chunk, const EpochSnapshot* snapshot, size_t thread_index,
                  uint32_t& first_row) {
    check_not_cancelled(cancellation_);
    const int64_t start_cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    FieldReader reader(chunk, snapshot, source_.as_table.get());
    filter_chunk(reader, source_.filter, [&](RowSelection rows) {
      if (is_finished_ || rows.back() < first_row) return;
      if (!handle_rows_(reader, rows, thread_index)) is_finished_ = true;
      first_row = rows.back() + 1;
    });
    add_cpu_time(read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_us);
  }

  const ShardScanner& scanner_;
  const RowSource& source_;
  const std::stop_token& cancellation_;
  const SelectionHandler& handle_rows_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<int64_t> cpu_us_ = 0;
  std::mutex mutex_;
  std::vector<BatchSelection> selections_;
};

}  // namespace

uint64_t ShardScanner::scan_rows(const RowSource& source, const std::stop_token& cancellation,
                                 const SelectionHandler& handle_rows,
                                 const RollupSource& rollups) const {
  std::vector<EpochIdentity> epochs =
      read_epoch_identities(store, source.range.first, source.range.last);
  uint64_t revision = 0;
  for (const EpochIdentity& identity : epochs) {
    revision = mix_hash(mix_hash(revision, identity.digest), identity.previous_digest);
  }
  if (rollups.kind != nullptr) {
    epochs = read_index_files(store, *rollups.kind, merge_service.get_timing(), std::move(epochs),
                              threads, cancellation, rollups.read_file);
  }
  ShardScan scan(*this, source, cancellation, handle_rows);
  if (const auto addresses = list_required_addresses(source.filter)) {
    epochs = scan.search_address_index(std::move(epochs), *addresses);
  }
  for (const EpochIdentity& identity : epochs) scan.select_batches(identity);
  scan.scan_selected_batches();
  return revision;
}

}  // namespace flowstitch::collector
