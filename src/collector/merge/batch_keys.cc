#include "collector/merge/batch_keys.h"

#include <algorithm>

#include "common/batch/binary_search.h"

namespace flowstitch::collector {
namespace {

uint32_t combine_key_hash(uint64_t seed, uint64_t source_hash, uint64_t destination_hash,
                          uint64_t src_port, uint64_t dst_port) {
  return mix_hash(mix_hash(seed, source_hash), destination_hash + (src_port << 16 | dst_port));
}

}  // namespace

void BatchKeys::decode_batch(const BatchReader& batch) {
  batch_ = &batch;
  const uint32_t source_count = batch.get_sources().get_size();
  addresses_.resize(source_count + batch.get_destinations().get_size());
  batch.get_sources().read_all(addresses_.data());
  batch.get_destinations().read_all(addresses_.data() + source_count);
  address_hashes_.resize(addresses_.size());
  std::ranges::transform(addresses_, address_hashes_.begin(),
                         [](const NumericAddress& address) { return hash_address(0, address); });

  rows_.resize(batch.get_record_count());
  const RankBitmap runs = batch.get_source_runs();
  const uint64_t last_destination = batch.get_destinations().get_size() - 1;
  uint32_t run_count = 0;
  ValueBlock destinations;
  for (uint32_t begin = 0; begin < rows_.size(); begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, batch.get_record_count() - begin);
    batch.get_column(BatchColumn::kDestinationIndex).read_range(begin, count, destinations.data());
    for (uint32_t index = 0; index < count; ++index) {
      run_count += runs.get_bit(begin + index);
      const auto destination =
          static_cast<uint32_t>(std::min(destinations[index], last_destination));
      rows_[begin + index] = {run_count - 1, source_count + destination};
    }
  }
}

std::vector<uint32_t> BatchKeys::compute_key_hashes(uint64_t seed) const {
  std::vector<uint32_t> hashes(rows_.size());
  ValueBlock src_ports;
  ValueBlock dst_ports;
  for (uint32_t begin = 0; begin < rows_.size(); begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, batch_->get_record_count() - begin);
    batch_->get_column(BatchColumn::kSourcePort).read_range(begin, count, src_ports.data());
    batch_->get_column(BatchColumn::kDestinationPort).read_range(begin, count, dst_ports.data());
    for (size_t index = 0; index < count; ++index) {
      const auto [source, destination] = rows_[begin + index];
      hashes[begin + index] =
          combine_key_hash(seed, address_hashes_[source], address_hashes_[destination],
                           src_ports[index], dst_ports[index]);
    }
  }
  return hashes;
}

uint32_t BatchKeys::find_lower_bound(uint32_t begin, const NumericKey& key) const {
  return find_partition_point(begin, batch_->get_record_count(), [&](uint32_t row) {
    const auto order =
        std::tie(addresses_[rows_[row].source], addresses_[rows_[row].destination]) <=>
        std::tie(key.source, key.destination);
    return std::is_neq(order) ? std::is_lt(order) : batch_->read_key(row) < key;
  });
}

}  // namespace flowstitch::collector
