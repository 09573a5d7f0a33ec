#include "collector/merge/key_partitions.h"

#include <algorithm>
#include <random>
#include <utility>

namespace flowstitch::collector {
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

}  // namespace

KeyPartitions::KeyPartitions(std::span<const BatchReader> sampled_batches, size_t partition_size,
                             size_t batch_count)
    : boundaries_(choose_boundaries(sampled_batches, partition_size)),
      first_rows_((get_partition_count() + 1) * batch_count),
      key_hashes_(batch_count),
      ttl_classes_(batch_count) {}

void KeyPartitions::add_batch(size_t batch_index, const BatchKeys& keys,
                              std::vector<TtlClass> ttl_classes) {
  ttl_classes_[batch_index] = std::move(ttl_classes);
  key_hashes_[batch_index] = keys.compute_key_hashes(hash_seed_);
  size_t row = 0;
  for (size_t partition = 0; partition < get_partition_count(); ++partition) {
    row = partition < boundaries_.size() ? keys.find_lower_bound(row, boundaries_[partition])
                                         : key_hashes_[batch_index].size();
    first_rows_[(partition + 1) * get_batch_count() + batch_index] = static_cast<uint16_t>(row);
  }
}

}  // namespace flowstitch::collector
