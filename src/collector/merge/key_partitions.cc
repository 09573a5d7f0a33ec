#include "collector/merge/key_partitions.h"

#include <algorithm>
#include <random>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr size_t kSamplesPerPartition = 32;
constexpr size_t kMinSlotsPerEntry = 4;
constexpr size_t kPrefetchDistance = 16;
constexpr size_t kRecordPrefetchDistance = 4;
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

void split_by_key(std::span<LoadedRecord> records, const KeyGrouper::GroupHandler& handle_group) {
  const auto get_key = [](const LoadedRecord& loaded) -> auto& { return loaded.record->key; };
  if (std::ranges::adjacent_find(records, std::not_equal_to(), get_key) == records.end()) {
    return handle_group(records);
  }
  std::ranges::stable_sort(records, {}, get_key);
  while (!records.empty()) {
    const auto group = std::ranges::equal_range(records, get_key(records[0]), {}, get_key);
    if (group.size() > 1) handle_group(group);
    records = records.subspan(group.size());
  }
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
  repetitions_.clear();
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
    if (slots[slot] != kNoEntry) {
      is_repeated_[slots[slot]] = is_repeated_[index] = true;
      repetitions_.emplace_back(index, slots[slot]);
    }
    slots[slot] = index;
  }
}

// Reading batch after batch, instead of flow after flow, keeps each batch's columns in the cache.
void KeyGrouper::load_marked_records(size_t partition,
                                     std::span<const HashedRecord> extra_records) {
  references_.clear();
  record_indexes_.resize(hashes_.size());
  records_.resize(std::max(records_.size(), 2 * repetitions_.size()));
  uint32_t entry = 0;
  const auto load_range = [&](uint32_t batch_index, uint32_t begin, uint32_t end) {
    std::array<uint32_t, kBlockSize> rows;
    size_t count = 0;
    for (uint32_t row = begin; row < end; ++row) {
      rows[count] = row;
      count += is_repeated_[entry + row - begin];
    }
    if (count > 0)
      batches_[batch_index].read_records({rows.data(), count}, &records_[references_.size()]);
    for (const uint32_t row : std::span(rows).first(count)) {
      record_indexes_[entry + row - begin] = references_.size();
      references_.push_back({batch_index, row});
    }
    entry += end - begin;
  };
  for (uint32_t batch_index = 0; batch_index < partitions_.get_batch_count(); ++batch_index) {
    const uint32_t end = partitions_.get_first_row(batch_index, partition + 1);
    for (uint32_t row = partitions_.get_first_row(batch_index, partition); row < end;
         row += kBlockSize) {
      load_range(batch_index, row, std::min(row + kBlockSize, end));
    }
  }
  for (const auto& [reference, key_hash] : extra_records) {
    load_range(reference.batch_index, reference.row, reference.row + 1);
  }
}

// Follows each chain of records with one hash from its last record, and splits it by key.
void KeyGrouper::group_records_by_key(const GroupHandler& handle_group) {
  std::vector<uint32_t> previous_indexes(references_.size(), kNoEntry);
  for (auto& [later, earlier] : repetitions_) {
    later = record_indexes_[later];
    previous_indexes[later] = earlier = record_indexes_[earlier];
  }
  std::vector<LoadedRecord> chain;
  for (size_t position = repetitions_.size(); position-- > 0;) {
    const auto [later, earlier] =
        repetitions_[position - std::min(position, kRecordPrefetchDistance)];
    for (const FlowRecord* record : {&records_[later], &records_[earlier]}) {
      __builtin_prefetch(record);
      __builtin_prefetch(&record->parts[0].last_us);
    }
    chain.clear();
    for (uint32_t index = repetitions_[position].first; index != kNoEntry;
         index = std::exchange(previous_indexes[index], kNoEntry)) {
      chain.push_back({references_[index], &records_[index]});
    }
    std::ranges::reverse(chain);
    if (chain.size() > 1) split_by_key(chain, handle_group);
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

}  // namespace flowstitch::collector
