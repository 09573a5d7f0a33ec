#include "collector/query/groups/group_buckets.h"

#include <algorithm>
#include <bit>

#include "common/base/invariant.h"

namespace flowstitch::collector {

void read_buckets(FieldReader& reader, std::span<const KeyField> keys, uint64_t hash_seed,
                  RowSelection rows, ValueBlock& buckets) {
  std::fill_n(buckets.begin(), rows.size(), keys.empty() ? 0 : hash_seed);
  for (const KeyField& key : keys) {
    ValueBlock values;
    if (is_address_field(key.field)) {
      reader.read_address_hashes(key, rows, values);
    } else {
      reader.read_key_values(key, rows, values);
    }
    const uint64_t mask = &key == &keys.back() ? kBucketCount - 1 : UINT64_MAX;
    for (size_t index = 0; index < rows.size(); ++index) {
      buckets[index] = mix_hash(buckets[index], values[index]) & mask;
    }
  }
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
