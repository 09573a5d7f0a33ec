#include "collector/query/shard_scanner.h"

#include <atomic>
#include <numeric>

#include "collector/query/batch_filter.h"

namespace flowstitch::collector {
namespace {

// With more addresses, the false positives of the index would select most batches.
constexpr size_t kMaxIndexedAddressCount = 32;

std::vector<size_t> find_candidate_batches(const MergedEpoch& epoch, const RowFilter& filter) {
  for (const AddressCondition& condition : filter.address_conditions) {
    const auto addresses = condition.prefixes.list_addresses(kMaxIndexedAddressCount);
    if (!addresses.empty()) return epoch.find_batches(addresses);
  }
  std::vector<size_t> batch_indexes(epoch.get_batch_count());
  std::iota(batch_indexes.begin(), batch_indexes.end(), 0);
  return batch_indexes;
}

}  // namespace

uint64_t scan_shard(MergeService& merge_service, const Query& query, const ThreadOptions& threads,
                    const SelectionHandler& handle_rows) {
  uint64_t revision = 0;
  std::atomic<bool> is_finished = false;
  for (const auto& [first, last] :
       merge_service.split_period(query.range.first, query.range.last)) {
    if (is_finished) break;
    const std::vector<MergedEpochPointer> epochs = merge_service.read_epochs(first, last);
    std::vector<std::pair<const MergedEpoch*, size_t>> batches;
    for (const MergedEpochPointer& epoch : epochs) {
      revision = mix_hash(revision, epoch->get_revision());
      for (const size_t batch_index : find_candidate_batches(*epoch, query.filter)) {
        batches.emplace_back(epoch.get(), batch_index);
      }
    }
    run_tasks(batches.size(), threads, [&](size_t task_index, size_t thread_index) {
      if (is_finished) return;
      const auto [epoch, batch_index] = batches[task_index];
      epoch->visit_batch(batch_index, query.kind, [&](MergedBatch& batch) {
        filter_batch(batch, query.filter, [&](RowSelection rows) {
          if (!is_finished && !handle_rows(batch, rows, thread_index)) is_finished = true;
        });
      });
    });
  }
  return revision;
}

}  // namespace flowstitch::collector
