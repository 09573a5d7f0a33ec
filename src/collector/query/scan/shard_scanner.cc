#include "collector/query/scan/shard_scanner.h"

#include <algorithm>
#include <atomic>
#include <numeric>

#include "collector/query/scan/address_pruning.h"
#include "collector/query/scan/batch_filter.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

// For a shorter period, the epoch filters save less than their additional quorum read costs.
constexpr uint64_t kMinFilteredEpochCount = 8;

using PeriodParts = std::vector<std::pair<Epoch, Epoch>>;

// The parts of `range` to read. They omit the epochs that `skip_epoch` skips, or else those that
// are known to lack `addresses`.
PeriodParts find_scanned_parts(const ShardScanner& scanner, const EpochRange& range,
                               const EpochSkipper& skip_epoch,
                               std::span<const NumericAddress> addresses,
                               const std::stop_token& cancellation) {
  if (!skip_epoch && (addresses.empty() || range.get_epoch_count() < kMinFilteredEpochCount)) {
    return scanner.merge_service.split_period(range.first, range.last);
  }
  const std::vector<EpochIdentity> epochs =
      read_epoch_identities(scanner.store, range.first, range.last);
  std::vector<uint8_t> is_skipped(epochs.size());
  if (skip_epoch) {
    run_tasks(epochs.size(), scanner.threads, [&](size_t index, size_t thread_index) {
      check_not_cancelled(cancellation);
      is_skipped[index] = skip_epoch(epochs[index], thread_index);
    });
  } else {
    is_skipped = mark_epochs_without_addresses(scanner, epochs, addresses, cancellation);
  }
  PeriodParts runs;
  for (size_t index = 0; index < epochs.size(); ++index) {
    if (is_skipped[index]) continue;
    const Epoch epoch = epochs[index].epoch;
    if (index == 0 || is_skipped[index - 1]) runs.emplace_back(epoch, epoch);
    runs.back().second = epoch;
  }
  PeriodParts parts;
  for (const auto& [first, last] : runs) {
    std::ranges::copy(scanner.merge_service.split_period(first, last), std::back_inserter(parts));
  }
  return parts;
}

struct BatchReference {
  const MergedEpoch* epoch;
  size_t batch_index;
};

// All batches if `addresses` is empty.
std::vector<BatchReference> find_candidate_batches(std::span<const MergedEpochPointer> epochs,
                                                   std::span<const NumericAddress> addresses) {
  std::vector<BatchReference> batches;
  for (const MergedEpochPointer& epoch : epochs) {
    std::vector<size_t> indexes(epoch->get_batch_count());
    std::iota(indexes.begin(), indexes.end(), 0);
    if (!addresses.empty()) indexes = epoch->find_batches(addresses);
    for (const size_t index : indexes) batches.push_back({epoch.get(), index});
  }
  return batches;
}

}  // namespace

uint64_t ShardScanner::scan_rows(const RowSource& source, const std::stop_token& cancellation,
                                 const SelectionHandler& handle_rows,
                                 const EpochSkipper& skip_epoch) const {
  const std::vector<NumericAddress> addresses = list_required_addresses(source.filter);
  uint64_t revision = 0;
  std::atomic<bool> is_finished = false;
  const auto scan_batch = [&](const BatchReference& reference, size_t thread_index) {
    reference.epoch->visit_batch(reference.batch_index, source.kind, [&](MergedBatch& batch) {
      FieldReader reader(batch, reference.epoch->get_snapshot(), source.as_table.get());
      filter_batch(reader, source.filter, [&](RowSelection rows) {
        if (!is_finished && !handle_rows(reader, rows, thread_index)) is_finished = true;
      });
    });
  };
  for (const auto& [first, last] :
       find_scanned_parts(*this, source.range, skip_epoch, addresses, cancellation)) {
    if (is_finished) break;
    const std::vector<MergedEpochPointer> epochs =
        merge_service.read_epochs(first, last, cancellation);
    for (const auto& epoch : epochs) revision = mix_hash(revision, epoch->get_revision());
    const std::vector<BatchReference> batches = find_candidate_batches(epochs, addresses);
    run_tasks(batches.size(), threads, [&](size_t task_index, size_t thread_index) {
      check_not_cancelled(cancellation);
      if (!is_finished) scan_batch(batches[task_index], thread_index);
    });
  }
  return revision;
}

}  // namespace flowstitch::collector
