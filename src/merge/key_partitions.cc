#include "merge/key_partitions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <random>
#include <utility>

namespace flowstitch {
namespace {

constexpr size_t kSamplesPerPartition = 32;
constexpr size_t kMinSlotsPerEntry = 4;
constexpr size_t kPrefetchDistance = 16;
constexpr uint32_t kNoEntry = UINT32_MAX;

std::vector<NumericKey> choose_boundaries(std::span<const BatchReader> batches,
                                          size_t partition_size) {
  // With a fixed step, batches of equal size would all give the same few quantiles.
  std::minstd_rand random;
  std::uniform_int_distribution<size_t> steps(1, 2 * partition_size / kSamplesPerPartition + 1);
  std::vector<NumericKey> samples;
  size_t row = steps(random);
  for (const BatchReader& batch : batches) {
    for (; row < batch.get_record_count(); row += steps(random)) {
      samples.push_back(batch.read_key(row));
    }
    row -= batch.get_record_count();
  }
  std::ranges::sort(samples);
  std::vector<NumericKey> boundaries;
  for (size_t index = kSamplesPerPartition; index < samples.size(); index += kSamplesPerPartition) {
    boundaries.push_back(samples[index]);
  }
  return boundaries;
}

}  // namespace

KeyPartitions::KeyPartitions(std::span<const BatchReader> batches, size_t partition_size)
    : boundaries_(choose_boundaries(batches, partition_size)),
      first_rows_((get_partition_count() + 1) * batches.size()),
      key_hashes_(batches.size()) {}

void KeyPartitions::add_batch(size_t batch_index, const BatchKeys& keys) {
  key_hashes_[batch_index] = keys.compute_key_hashes(hash_seed_);
  size_t row = 0;
  for (size_t partition = 0; partition < get_partition_count(); ++partition) {
    row = partition < boundaries_.size() ? keys.find_lower_bound(row, boundaries_[partition])
                                         : key_hashes_[batch_index].size();
    first_rows_[(partition + 1) * get_batch_count() + batch_index] = static_cast<uint16_t>(row);
  }
}

size_t KeyPartitions::find_partition(const NumericKey& key) const {
  return std::ranges::upper_bound(boundaries_, key) - boundaries_.begin();
}

KeyGrouper::KeyGrouper(std::span<const BatchReader> batches, const KeyPartitions& partitions)
    : batches_(batches), partitions_(partitions) {}

void KeyGrouper::mark_repeated_hashes() {
  slots_.assign(std::bit_ceil(hashes_.size() * kMinSlotsPerEntry), kNoEntry);
  is_repeated_.assign(hashes_.size(), false);
  const std::span hashes(hashes_);
  const std::span slots(slots_);
  const size_t mask = slots.size() - 1;
  for (uint32_t index = 0; index < hashes.size(); ++index) {
    if (index + kPrefetchDistance < hashes.size()) {
      __builtin_prefetch(&slots[hashes[index + kPrefetchDistance] & mask]);
    }
    size_t slot = hashes[index] & mask;
    while (slots[slot] != kNoEntry && hashes[slots[slot]] != hashes[index])
      slot = (slot + 1) & mask;
    if (slots[slot] != kNoEntry) is_repeated_[slots[slot]] = is_repeated_[index] = true;
    slots[slot] = index;
  }
}

// Reading batch after batch, instead of flow after flow, keeps each batch's columns in the cache.
void KeyGrouper::load_marked_records(size_t partition,
                                     std::span<const HashedRecord> extra_records) {
  records_.clear();
  const auto load_record = [&](RecordReference reference) {
    records_.push_back({reference, batches_[reference.batch_index].read_record(reference.row)});
  };
  const uint8_t* marks = is_repeated_.data();
  for (uint32_t batch_index = 0; batch_index < partitions_.get_batch_count(); ++batch_index) {
    const uint32_t end = partitions_.get_first_row(batch_index, partition + 1);
    for (uint32_t row = partitions_.get_first_row(batch_index, partition); row < end; ++row) {
      if (*marks++ != 0) load_record({batch_index, row});
    }
  }
  for (const HashedRecord& record : extra_records) {
    if (*marks++ != 0) load_record(record.reference);
  }
}

void KeyGrouper::group_records_by_key(const GroupHandler& handle_group) {
  absl::flat_hash_map<std::string_view, uint32_t> first_indexes(records_.size());
  std::vector<uint32_t> next_indexes(records_.size());
  for (uint32_t index = records_.size(); index-- > 0;) {
    const FlowKey& key = records_[index].record.key;
    const auto entry =
        first_indexes.try_emplace({reinterpret_cast<const char*>(&key), sizeof key}, kNoEntry);
    next_indexes[index] = std::exchange(entry.first->second, index);
  }
  std::vector<const LoadedRecord*> group;
  for (auto [key, index] : first_indexes) {
    for (group.clear(); index != kNoEntry; index = next_indexes[index]) {
      group.push_back(&records_[index]);
    }
    if (group.size() > 1) handle_group(group);
  }
}

void KeyGrouper::find_groups(size_t partition, std::span<const HashedRecord> extra_records,
                             const GroupHandler& handle_group) {
  hashes_.clear();
  for (uint32_t batch_index = 0; batch_index < partitions_.get_batch_count(); ++batch_index) {
    const auto hashes = partitions_.get_key_hashes(batch_index).begin();
    hashes_.insert(hashes_.end(), hashes + partitions_.get_first_row(batch_index, partition),
                   hashes + partitions_.get_first_row(batch_index, partition + 1));
  }
  for (const HashedRecord& record : extra_records) hashes_.push_back(record.key_hash);
  mark_repeated_hashes();
  load_marked_records(partition, extra_records);
  group_records_by_key(handle_group);
}

}  // namespace flowstitch
