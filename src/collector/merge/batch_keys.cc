#include "collector/merge/batch_keys.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace flowstitch::collector {
namespace {

// It does not affect the result of a merge, but is equal for all batches of a process.
uint64_t get_key_hash_seed() {
  static const uint64_t seed = generate_hash_seed();
  return seed;
}

}  // namespace

int get_time_step_shift(const Timing& timing) {
  return static_cast<int>(std::bit_width(static_cast<uint64_t>(timing.epoch_us) / UINT8_MAX));
}

void KeyDecoder::hash_addresses(const AddressDictionary& addresses,
                                std::vector<uint64_t>& hashes) const {
  hashes.resize(addresses.get_size());
  addresses.visit_addresses(
      [seed = get_key_hash_seed(), hash = hashes.data()](const NumericAddress& address) mutable {
        *hash++ = hash_address(seed, address);
      });
}

void KeyDecoder::decode_hashes(const BatchReader& batch, uint32_t begin, uint32_t count) {
  ValueBlock destinations;
  ValueBlock src_ports;
  ValueBlock dst_ports;
  batch.get_column(BatchColumn::kDestinationIndex).read_range(begin, count, destinations.data());
  batch.get_column(BatchColumn::kSourcePort).read_range(begin, count, src_ports.data());
  batch.get_column(BatchColumn::kDestinationPort).read_range(begin, count, dst_ports.data());
  const RankBitmap runs = batch.get_source_runs();
  const uint64_t last_destination = destination_hashes_.size() - 1;
  uint32_t run_count = runs.get_rank(begin);
  for (uint32_t index = 0; index < count; ++index) {
    run_count += runs.get_bit(begin + index);
    const uint64_t ports = (src_ports[index] & UINT16_MAX) << 16 | (dst_ports[index] & UINT16_MAX);
    const uint64_t hash =
        mix_hash(mix_hash(source_hashes_[run_count - 1], ports),
                 destination_hashes_[std::min(destinations[index], last_destination)]);
    entries_[begin + index].hash = static_cast<uint32_t>(hash);
    buckets_[begin + index] = (hash >> 32) % kKeyBucketCount;
  }
}

void KeyDecoder::decode_proofs(const BatchReader& batch, const Timing& timing, uint32_t begin,
                               uint32_t count) {
  KeyEntry* entries = &entries_[begin];
  if (!batch.has_ttls()) {
    for (uint32_t index = 0; index < count; ++index) {
      entries[index] = {
          entries[index].hash, static_cast<uint16_t>(begin + index), {}, kUnprovenClass};
    }
    return;
  }
  ValueBlock ttls;
  ValueBlock hops;
  ValueBlock first_us;
  ValueBlock durations_us;
  batch.get_ttls().read_range(begin, count, ttls.data());
  batch.get_column(BatchColumn::kHops).read_range(begin, count, hops.data());
  batch.get_column(BatchColumn::kFirstUs).read_range(begin, count, first_us.data());
  batch.get_column(BatchColumn::kDurationUs).read_range(begin, count, durations_us.data());
  const auto epoch_us = static_cast<uint64_t>(timing.epoch_us);
  const uint64_t start_us = batch.get_info().epoch * epoch_us;
  const int shift = get_time_step_shift(timing);
  for (uint32_t index = 0; index < count; ++index) {
    KeyEntry& entry = entries[index];
    const TtlRange ttl = unpack_ttl(ttls[index]);
    const uint64_t leading_us = first_us[index] - start_us;
    const uint64_t trailing_us = epoch_us - leading_us - durations_us[index];
    const bool has_steps = leading_us <= epoch_us && trailing_us <= epoch_us && ttl.is_exact();
    entry.row = static_cast<uint16_t>(begin + index);
    entry.ttl = ttl;
    entry.ttl_class =
        classify_record(ttl, unpack_hops(kNoRouter, static_cast<uint32_t>(hops[index])));
    entry.leading_steps = has_steps ? (leading_us >> shift) + 1 : 0;
    entry.trailing_steps = has_steps ? (trailing_us >> shift) + 1 : 0;
  }
}

std::shared_ptr<const BatchKeys> KeyDecoder::decode_keys(const BatchReader& batch,
                                                         const Timing& timing) {
  const auto keys = std::make_shared<BatchKeys>(batch.get_info(), batch.has_ttls());
  const uint32_t record_count = batch.get_record_count();
  hash_addresses(batch.get_sources(), source_hashes_);
  hash_addresses(batch.get_destinations(), destination_hashes_);
  entries_.resize(kMaxBatchRecordCount);
  buckets_.resize(kMaxBatchRecordCount);
  for (uint32_t begin = 0; begin < record_count; begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, record_count - begin);
    decode_hashes(batch, begin, count);
    decode_proofs(batch, timing, begin, count);
    ValueBlock bytes;
    batch.get_column(BatchColumn::kBytes).read_range(begin, count, bytes.data());
    keys->byte_count = std::reduce(bytes.begin(), bytes.begin() + count, keys->byte_count);
  }

  auto& offsets = keys->bucket_offsets;
  for (const uint16_t bucket : std::span(buckets_).first(record_count)) ++offsets[bucket];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  keys->entries.resize(record_count);
  for (uint32_t row = record_count; row-- > 0;)
    keys->entries[--offsets[buckets_[row]]] = entries_[row];
  return keys;
}

}  // namespace flowstitch::collector
