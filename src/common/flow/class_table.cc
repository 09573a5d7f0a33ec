#include "common/flow/class_table.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch {

std::vector<ContextRanges> extract_class_ranges(std::vector<ContextRanges> contexts,
                                                AddressClass address_class) {
  const uint64_t band_begin = uint64_t{address_class} * kHashesPerClass;
  const auto scale_hash = [&](uint64_t hash) {
    return (std::clamp(hash, band_begin, band_begin + kHashesPerClass) - band_begin) * kClassCount;
  };
  for (auto& [context, ranges] : contexts) {
    for (HashRange& range : ranges) range = {scale_hash(range.begin), scale_hash(range.end)};
    std::erase_if(ranges, [](const HashRange& range) { return range.begin == range.end; });
  }
  std::erase_if(contexts, [](const ContextRanges& entry) { return entry.ranges.empty(); });
  return contexts;
}

void append_class_ranges(const HashRanges& ranges, AddressClass address_class,
                         HashRanges& band_ranges) {
  const uint64_t band_begin = uint64_t{address_class} * kHashesPerClass;
  for (const HashRange& range : ranges) {
    const HashRange scaled{band_begin + range.begin / kClassCount,
                           band_begin + range.end / kClassCount};
    if (scaled.begin == scaled.end) continue;
    if (band_ranges.empty() || band_ranges.back().end < scaled.begin) band_ranges.push_back(scaled);
    band_ranges.back().end = scaled.end;
  }
}

// With 1.5 prefixes per bucket, 1.6% of them find their bucket full.
ClassTable::ClassTable(size_t expected_prefix_count)
    : buckets_(
          std::clamp<size_t>(expected_prefix_count * 2 / 3, 1, kMaxByteCount / sizeof(Bucket))) {}

ClassTable ClassTable::decode_buckets(std::string_view bytes) {
  if (bytes.empty() || bytes.size() > kMaxByteCount || bytes.size() % sizeof(Bucket) != 0) {
    throw InputError("a class table has {} bytes; expected a positive multiple of {} up to {}",
                     bytes.size(), sizeof(Bucket), kMaxByteCount);
  }
  ClassTable table;
  table.buckets_.resize(bytes.size() / sizeof(Bucket));
  memcpy(table.buckets_.data(), bytes.data(), bytes.size());
  return table;
}

std::string ClassTable::encode_buckets() const {
  return {reinterpret_cast<const char*>(buckets_.data()), buckets_.size() * sizeof(Bucket)};
}

void ClassTable::add_prefix(uint64_t prefix_hash, AddressClass address_class) {
  Bucket& bucket = buckets_[get_index(prefix_hash)];
  const auto entry = std::ranges::find(bucket, 0U);
  if (entry != bucket.end()) *entry = get_fingerprint(prefix_hash) | address_class;
}

}  // namespace flowstitch
