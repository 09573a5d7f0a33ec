#include "merge/key_partitions.h"

#include <algorithm>
#include <random>
#include <utility>

#include "batch/binary_search.h"

namespace flowstitch {
namespace {

constexpr size_t kSamplesPerPartition = 32;
constexpr size_t kMinSlotsPerEntry = 4;
constexpr size_t kPrefetchDistance = 16;

// Omits the protocol, which rarely distinguishes flows. Keys with equal hashes are compared in
// full.
uint32_t hash_key(uint64_t seed, const NumericAddress& source, uint16_t destination_hash,
                  uint64_t src_port, uint64_t dst_port) {
  return mix_hash(hash_address(seed, source), src_port << 32 | dst_port << 16 | destination_hash);
}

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

bool is_row_before(const BatchReader& batch, uint32_t row, const NumericKey& key) {
  const NumericAddress source = batch.get_sources().get_address(batch.get_source_index(row));
  return source != key.source ? source < key.source : batch.read_key(row) < key;
}

}  // namespace

KeyPartitions::KeyPartitions(std::span<const BatchReader> batches, size_t partition_size,
                             const ThreadOptions& threads)
    : boundaries_(choose_boundaries(batches, partition_size)),
      first_rows_(batches.size()),
      destination_hashes_(batches.size()) {
  run_tasks(batches.size(), threads, [&](size_t batch_index, size_t /*thread_index*/) {
    const BatchReader& batch = batches[batch_index];
    std::vector<uint16_t>& first_rows = first_rows_[batch_index];
    first_rows.push_back(0);
    for (const NumericKey& boundary : boundaries_) {
      first_rows.push_back(
          find_partition_point(first_rows.back(), batch.get_record_count(),
                               [&](uint32_t row) { return is_row_before(batch, row, boundary); }));
    }
    first_rows.push_back(batch.get_record_count());

    std::vector<uint16_t>& hashes = destination_hashes_[batch_index];
    hashes.reserve(batch.get_destinations().get_size());
    batch.get_destinations().visit_addresses([&](const NumericAddress& address) {
      hashes.push_back(hash_address(hash_seed_, address));
    });
  });
}

size_t KeyPartitions::find_partition(const NumericKey& key) const {
  return std::ranges::upper_bound(boundaries_, key) - boundaries_.begin();
}

KeyGrouper::KeyGrouper(std::span<const BatchReader> batches, const KeyPartitions& partitions)
    : batches_(batches), partitions_(partitions), sources_(kBlockSize) {}

void KeyGrouper::add_entries(uint32_t batch_index, uint32_t begin, uint32_t count) {
  const BatchReader& batch = batches_[batch_index];
  const uint32_t first_source = batch.get_source_index(begin);
  batch.get_sources().read_range(
      first_source, batch.get_source_index(begin + count - 1) + 1 - first_source, sources_.data());
  ValueBlock destinations;
  ValueBlock src_ports;
  ValueBlock dst_ports;
  batch.get_column(BatchColumn::kDestinationIndex).read_range(begin, count, destinations.data());
  batch.get_column(BatchColumn::kSourcePort).read_range(begin, count, src_ports.data());
  batch.get_column(BatchColumn::kDestinationPort).read_range(begin, count, dst_ports.data());
  const std::span<const uint16_t> hashes = partitions_.get_destination_hashes(batch_index);
  for (uint64_t& destination : std::span(destinations).first(count)) {
    destination = hashes[std::min(destination, hashes.size() - 1)];
  }

  const RankBitmap runs = batch.get_source_runs();
  const uint64_t seed = partitions_.get_hash_seed();
  const NumericAddress* source = sources_.data();
  entries_.resize(entries_.size() + count);
  Entry* entries = &entries_[entries_.size() - count];
  for (uint32_t index = 0; index < count; ++index) {
    entries[index] = {
        {batch_index, begin + index},
        hash_key(seed, *source, destinations[index], src_ports[index], dst_ports[index])};
    source += runs.get_bit(begin + index + 1);
  }
}

void KeyGrouper::find_repeated_hashes() {
  slots_.assign(std::bit_ceil(entries_.size() * kMinSlotsPerEntry), kNoEntry);
  const size_t mask = slots_.size() - 1;
  first_repeated_indexes_.clear();
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    if (index + kPrefetchDistance < entries_.size()) {
      __builtin_prefetch(&slots_[entries_[index + kPrefetchDistance].key_hash & mask]);
    }
    Entry& entry = entries_[index];
    size_t slot = entry.key_hash & mask;
    while (slots_[slot] != kNoEntry && entries_[slots_[slot]].key_hash != entry.key_hash) {
      slot = (slot + 1) & mask;
    }
    if (slots_[slot] == kNoEntry) {
      slots_[slot] = index;
      continue;
    }
    entry.next_index = std::exchange(entries_[slots_[slot]].next_index, index);
    if (entry.next_index == kNoEntry) first_repeated_indexes_.push_back(slots_[slot]);
  }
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
  for (const RecordReference& record : extra_records) {
    const uint64_t seed = partitions_.get_hash_seed();
    const NumericKey key = batches_[record.batch_index].read_key(record.row);
    entries_.push_back({record, hash_key(seed, key.source, hash_address(seed, key.destination),
                                         key.src_port, key.dst_port)});
  }
  find_repeated_hashes();
  for (uint32_t index : first_repeated_indexes_) {
    group_.clear();
    for (; index != kNoEntry; index = entries_[index].next_index) {
      group_.push_back(entries_[index].record);
    }
    split_group_by_key(handle_group);
  }
}

}  // namespace flowstitch
