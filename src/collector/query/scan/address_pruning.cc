#include "collector/query/scan/address_pruning.h"

#include <algorithm>

#include "collector/query/scan/epoch_filter.h"
#include "common/base/cancellation.h"

namespace flowstitch::collector {
namespace {

// Fewer epochs are searched in less time than an unresponsive replica would cost.
constexpr ptrdiff_t kMinPeerFilterCount = 16;

void add_peer_results(const ShardScanner& scanner, std::span<const EpochIdentity> epochs,
                      std::span<const NumericAddress> addresses,
                      std::span<EpochFilterResult> results) {
  if (!scanner.search_peer_filters ||
      std::ranges::count(results, EpochFilterResult::kUnknown) < kMinPeerFilterCount) {
    return;
  }
  for (const auto& [epoch, digest] :
       scanner.search_peer_filters({epochs.front().epoch, epochs.back().epoch}, addresses)) {
    const auto position = std::ranges::lower_bound(epochs, epoch, {}, &EpochIdentity::epoch);
    if (position != epochs.end() && position->epoch == epoch && position->digest == digest) {
      results[position - epochs.begin()] = EpochFilterResult::kAbsent;
    }
  }
}

bool has_any_address(const AddressDictionary& dictionary,
                     std::span<const NumericAddress> addresses) {
  return std::ranges::any_of(addresses, [&](const NumericAddress& address) {
    const uint32_t index = dictionary.find_lower_bound(address);
    return index < dictionary.get_size() && dictionary.get_address(index) == address;
  });
}

bool may_batches_have_addresses(ObjectStore& store, const EpochIdentity& identity,
                                std::span<const NumericAddress> addresses) {
  const EpochSnapshotPointer snapshot = store.read_local(identity.epoch);
  if (snapshot->digest != identity.digest) return true;
  try {
    return std::ranges::any_of(get_objects(snapshot, ObjectKind::kBatch), [&](const auto& batch) {
      const BatchReader reader(batch.content.view());
      return has_any_address(reader.get_sources(), addresses) ||
             has_any_address(reader.get_destinations(), addresses);
    });
  } catch (const CorruptDataError&) {
    return true;  // The merge reports the batch.
  }
}

}  // namespace

std::vector<uint8_t> mark_epochs_without_addresses(const ShardScanner& scanner,
                                                   std::span<const EpochIdentity> epochs,
                                                   std::span<const NumericAddress> addresses,
                                                   const std::stop_token& cancellation) {
  const auto run_step = [&](size_t task_count, const auto& run_task) {
    run_tasks(task_count, scanner.threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(cancellation);
      run_task(index);
    });
  };
  std::vector<EpochFilterResult> results(epochs.size());
  run_step(epochs.size(), [&](size_t index) {
    results[index] =
        search_epoch_filter(scanner.store, {epochs[index].epoch, epochs[index].digest}, addresses);
  });
  run_step((epochs.size() + kMaxPeerFilterCount - 1) / kMaxPeerFilterCount, [&](size_t index) {
    const size_t begin = index * kMaxPeerFilterCount;
    const size_t count = std::min(kMaxPeerFilterCount, epochs.size() - begin);
    add_peer_results(scanner, epochs.subspan(begin, count), addresses,
                     std::span(results).subspan(begin, count));
  });
  std::vector<uint8_t> is_absent(epochs.size());
  run_step(epochs.size(), [&](size_t index) {
    is_absent[index] = results[index] == EpochFilterResult::kAbsent ||
                       (!scanner.merge_service.has_overlay_file(epochs[index].epoch) &&
                        !may_batches_have_addresses(scanner.store, epochs[index], addresses));
  });
  return is_absent;
}

}  // namespace flowstitch::collector
