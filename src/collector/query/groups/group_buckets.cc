#include "collector/query/groups/group_buckets.h"

#include <algorithm>
#include <bit>

#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// Multiplicative hashing: the upper bits of the product depend on all bits of the value.
constexpr uint64_t kBucketHashMultiplier = 0x9E3779B97F4A7C15;
constexpr int kBucketShift = 64 - std::countr_zero(kBucketCount);

void read_key_codes(FieldReader& reader, const KeyField& key, RowSelection rows,
                    ValueBlock& codes) {
  if (is_address_field(key.field)) return reader.read_address_hashes(key, rows, codes);
  reader.read_key_values(key, rows, codes);
}

}  // namespace

void read_buckets(FieldReader& reader, std::span<const KeyField> keys, uint64_t hash_seed,
                  RowSelection rows, ValueBlock& buckets) {
  if (keys.empty()) return buckets.fill(0);
  const std::span<uint64_t> hashes(buckets.data(), rows.size());
  read_key_codes(reader, keys[0], rows, buckets);
  for (const KeyField& key : keys.subspan(1)) {
    ValueBlock codes;
    read_key_codes(reader, key, rows, codes);
    for (size_t index = 0; index < hashes.size(); ++index) {
      hashes[index] =
          std::rotl((hashes[index] ^ hash_seed) * kBucketHashMultiplier, 32) + codes[index];
    }
  }
  for (uint64_t& hash : hashes) hash = (hash ^ hash_seed) * kBucketHashMultiplier >> kBucketShift;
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
