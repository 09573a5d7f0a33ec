#include "collector/query/groups/group_buckets.h"

#include <algorithm>
#include <bit>

#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

void read_key_codes(FieldReader& reader, const KeyField& key, RowSelection rows,
                    ValueBlock& codes) {
  if (is_address_field(key.field)) return reader.read_address_hashes(key, rows, codes);
  reader.read_key_values(key, rows, codes);
}

}  // namespace

void read_buckets(FieldReader& reader, std::span<const KeyField> keys, uint64_t seed,
                  RowSelection rows, ValueBlock& buckets) {
  if (keys.empty()) return buckets.fill(0);
  const std::span<uint64_t> hashes(buckets.data(), rows.size());
  read_key_codes(reader, keys[0], rows, buckets);
  for (const KeyField& key : keys.subspan(1)) {
    ValueBlock codes;
    read_key_codes(reader, key, rows, codes);
    for (size_t index = 0; index < hashes.size(); ++index) {
      hashes[index] = combine_key_codes(hashes[index], codes[index], seed);
    }
  }
  for (uint64_t& hash : hashes) hash = compute_bucket(hash, seed);
}

uint64_t find_bucket(std::span<const KeyField> keys, std::span<const KeyValue> values,
                     uint64_t seed) {
  if (keys.empty()) return 0;
  const auto get_code = [&](size_t index) {
    return is_address_field(keys[index].field) ? hash_address(0, values[index].address)
                                               : values[index].number;
  };
  uint64_t code = get_code(0);
  for (size_t index = 1; index < keys.size(); ++index)
    code = combine_key_codes(code, get_code(index), seed);
  return compute_bucket(code, seed);
}

BucketSet::BucketSet(std::string_view bytes) : bits_(bytes) {
  CHECK_INVARIANT(bytes.size() == kEncodedSize, "a bucket set has {} bytes", bytes.size());
}

size_t BucketSet::count_buckets() const {
  size_t count = 0;
  for (const char byte : bits_) count += std::popcount(static_cast<uint8_t>(byte));
  return count;
}

bool BucketBounds::is_supported(Field counter) {
  return counter == Field::kBytes || counter == Field::kPackets || counter == Field::kFlows ||
         counter == Field::kDistinct;
}

void BucketBounds::add_rows(FieldReader& reader, Field counter, RowSelection rows,
                            const ValueBlock& buckets) {
  uint64_t* sums = sums_.data();
  if (counter == Field::kFlows || counter == Field::kDistinct) {
    for (const uint64_t bucket : std::span(buckets).first(rows.size())) ++sums[bucket];
    return;
  }
  ValueBlock values;
  reader.read_values(counter, rows, values);
  for (size_t index = 0; index < rows.size(); ++index) {
    sums[buckets[index]] += std::max<uint64_t>(values[index], 1);
  }
}

void BucketBounds::add_totals(uint64_t bucket, Field counter, const GroupTotals& totals) {
  const uint64_t value = counter == Field::kBytes     ? totals.bytes
                         : counter == Field::kPackets ? totals.packets
                                                      : totals.flow_count;
  sums_[bucket] += std::max<uint64_t>(value, 1);
}

void BucketBounds::add_sums(std::span<const uint64_t> sums) {
  std::ranges::transform(sums_, sums, sums_.begin(), std::plus());
}

uint64_t BucketBounds::find_cutoff(size_t bucket_count) const {
  if (bucket_count >= kBucketCount) return 0;
  std::vector<uint64_t> sums = sums_;
  const auto cutoff = sums.begin() + static_cast<ptrdiff_t>(bucket_count);
  std::ranges::nth_element(sums, cutoff, std::greater());
  return *cutoff;
}

BucketSet BucketBounds::find_buckets(uint64_t min, uint64_t max) const {
  return BucketSet().select_buckets(
      [&](size_t bucket) { return min <= sums_[bucket] && sums_[bucket] <= max; });
}

}  // namespace flowstitch::collector
