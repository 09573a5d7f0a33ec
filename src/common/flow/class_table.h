// Maps destination addresses to address classes. A class replaces the top bits of a flow's hash
// position, so each class has its own band of the hash space, and ranges need no other form.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/context.h"
#include "common/flow/record.h"

namespace flowstitch {

using AddressClass = uint8_t;

inline constexpr int kClassBitCount = 5;
inline constexpr size_t kClassCount = size_t{1} << kClassBitCount;
inline constexpr uint32_t kHashesPerClass = uint32_t{1} << (32 - kClassBitCount);
inline constexpr AddressClass kDefaultClass = 0;  // Of the addresses that a table lacks.

inline constexpr uint64_t kNoClassTableId = 0;     // Positions are the plain hash.
inline constexpr uint64_t kEmptyClassTableId = 1;  // In force until a table has been learned.

// Keeps the ranges within the band of `address_class`, and scales that band to the whole hash
// space. Omits the contexts that have none.
std::vector<ContextRanges> extract_class_ranges(std::vector<ContextRanges> contexts,
                                                AddressClass address_class);
// The inverse: scales `ranges` to the band of `address_class`, and appends them to `band_ranges`,
// which must have none in that band or a later one.
void append_class_ranges(const HashRanges& ranges, AddressClass address_class,
                         HashRanges& band_ranges);

// A hash of the destination's /24 or /48.
inline uint64_t hash_destination_prefix(const FlowKey& key) {
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  uint64_t bytes = 0;
  memcpy(&bytes, key.dst_addr.data(), sizeof(bytes));
  const uint64_t product =
      ((bytes & (key.ip_version == 4 ? 0xFF'FFFF : 0xFFFF'FFFF'FFFF)) << 8 | key.ip_version) *
      kMultiplier;
  return (product ^ product >> 32) * kMultiplier;
}

// A hash table of prefix fingerprints, in which a lookup reads one bucket and has no branch.
class ClassTable {
 public:
  // A router holds two tables, which leaves it 512 KiB of 4 MiB for its counts by class.
  static constexpr size_t kMaxByteCount = size_t{7} << 18;

  explicit ClassTable(size_t expected_prefix_count = 0);
  // The inverse of encode_buckets. Throws InputError if the size of `bytes` is invalid.
  static ClassTable decode_buckets(std::string_view bytes);
  std::string encode_buckets() const;

  // Has no effect if the prefix's bucket is full.
  void add_prefix(uint64_t prefix_hash, AddressClass address_class);

  void prefetch_bucket(uint64_t prefix_hash) const {
    __builtin_prefetch(&buckets_[get_index(prefix_hash)]);
  }
  AddressClass find_class(uint64_t prefix_hash) const {
    uint32_t address_class = kDefaultClass;
    for (const uint32_t entry : buckets_[get_index(prefix_hash)]) {
      const uint32_t difference = entry ^ get_fingerprint(prefix_hash);
      address_class |= difference & -static_cast<uint32_t>(difference < kClassCount);
    }
    return static_cast<AddressClass>(address_class);
  }

 private:
  using Bucket = std::array<uint32_t, 4>;  // Each entry is a fingerprint plus a class, or 0.

  static uint32_t get_fingerprint(uint64_t prefix_hash) {
    return static_cast<uint32_t>(prefix_hash) << kClassBitCount;
  }
  size_t get_index(uint64_t prefix_hash) const {
    return (prefix_hash >> 32) * buckets_.size() >> 32;
  }

  std::vector<Bucket> buckets_;
};

}  // namespace flowstitch
