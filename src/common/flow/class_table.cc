#include "common/flow/class_table.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch {

ClassTable::ClassTable(size_t expected_prefix_count)
    : buckets_(std::clamp<size_t>(expected_prefix_count, 1, kMaxByteCount / sizeof(Bucket))) {}

ClassTable ClassTable::decode_buckets(std::string_view bytes) {
  if (bytes.empty() || bytes.size() > kMaxByteCount || bytes.size() % sizeof(Bucket) != 0) {
    throw InputError("a class table has {} bytes; expected a positive multiple of {} up to {}",
                     bytes.size(), sizeof(Bucket), kMaxByteCount);
  }
  ClassTable table(bytes.size() / sizeof(Bucket));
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
