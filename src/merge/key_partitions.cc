#include "merge/key_partitions.h"

#include <algorithm>
#include <random>

#include "batch/binary_search.h"

namespace flowstitch {
namespace {

constexpr size_t kSamplesPerPartition = 32;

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

uint64_t hash_key(uint64_t seed, const NumericKey& key) {
  const uint64_t hash = hash_address(hash_address(seed, key.source), key.destination);
  return mix_hash(hash, uint64_t{key.protocol} << 32 | uint64_t{key.src_port} << 16 | key.dst_port);
}

}  // namespace

KeyPartitions::KeyPartitions(std::span<const BatchReader> batches, size_t partition_size,
                             const ThreadOptions& threads)
    : boundaries_(choose_boundaries(batches, partition_size)), first_rows_(batches.size()) {
  run_tasks(batches.size(), threads, [&](size_t batch_index, size_t /*thread_index*/) {
    const BatchReader& batch = batches[batch_index];
    std::vector<uint16_t>& first_rows = first_rows_[batch_index];
    first_rows.push_back(0);
    for (const NumericKey& boundary : boundaries_) {
      first_rows.push_back(
          find_partition_point(first_rows.back(), batch.get_record_count(),
                               [&](uint32_t row) { return batch.read_key(row) < boundary; }));
    }
    first_rows.push_back(batch.get_record_count());
  });
}

size_t KeyPartitions::find_partition(const NumericKey& key) const {
  return std::ranges::upper_bound(boundaries_, key) - boundaries_.begin();
}

KeyGrouper::KeyGrouper(std::span<const BatchReader> batches, const KeyPartitions& partitions)
    : batches_(batches), partitions_(partitions), seed_(generate_hash_seed()) {}

void KeyGrouper::add_entries(uint32_t batch_index, uint32_t begin, uint32_t count) {
  for (uint32_t row = begin; row < begin + count; ++row) {
    entries_.push_back({hash_key(seed_, batches_[batch_index].read_key(row)), {batch_index, row}});
  }
}

void KeyGrouper::find_repeated_hashes() {
  constexpr uint32_t kEmptySlot = UINT32_MAX;
  slots_.assign(std::bit_ceil(entries_.size() * 2), kEmptySlot);
  const size_t mask = slots_.size() - 1;
  repeated_entries_.clear();
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    size_t slot = entry.key_hash & mask;
    while (slots_[slot] != kEmptySlot && entries_[slots_[slot]].key_hash != entry.key_hash) {
      slot = (slot + 1) & mask;
    }
    if (slots_[slot] == kEmptySlot) {
      slots_[slot] = index;
    } else {
      repeated_entries_.insert(repeated_entries_.end(), {entries_[slots_[slot]], entry});
    }
  }
  std::ranges::sort(repeated_entries_);
  repeated_entries_.erase(std::unique(repeated_entries_.begin(), repeated_entries_.end()),
                          repeated_entries_.end());
}

void KeyGrouper::split_group_by_key(const GroupHandler& handle_group) {
  const auto read_key = [&](const RecordReference& record) {
    return batches_[record.batch_index].read_key(record.row);
  };
  for (auto begin = group_.begin(); begin != group_.end();) {
    const NumericKey key = read_key(*begin);
    const auto end = std::partition(begin + 1, group_.end(),
                                    [&](const auto& record) { return read_key(record) == key; });
    std::sort(begin, end);
    if (end - begin > 1) handle_group({begin, end});
    begin = end;
  }
}

void KeyGrouper::find_groups(size_t partition, std::span<const RecordReference> extra_records,
                             const GroupHandler& handle_group) {
  entries_.clear();
  for (uint32_t batch_index = 0; batch_index < partitions_.get_batch_count(); ++batch_index) {
    const uint32_t end = partitions_.get_first_row(batch_index, partition + 1);
    for (uint32_t begin = partitions_.get_first_row(batch_index, partition); begin < end;
         begin += kBlockSize) {
      add_entries(batch_index, begin, std::min(kBlockSize, end - begin));
    }
  }
  for (const RecordReference& record : extra_records)
    add_entries(record.batch_index, record.row, 1);
  find_repeated_hashes();
  for (auto entry = repeated_entries_.begin(); entry != repeated_entries_.end();) {
    group_.clear();
    for (const uint64_t hash = entry->key_hash;
         entry != repeated_entries_.end() && entry->key_hash == hash; ++entry) {
      group_.push_back(entry->record);
    }
    split_group_by_key(handle_group);
  }
}

}  // namespace flowstitch
