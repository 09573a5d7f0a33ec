#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "router/floods/flood.h"

namespace flowstitch::router {

// Up to 64 indexed prefixes, none shorter than a group. A flow is compared only with those whose
// group shares a bucket with one of its addresses.
class PrefixMatcher {
 public:
  using IndexSet = uint64_t;  // Has the bit 1 << index of each member.

  bool is_empty() const { return used_indexes_ == 0; }
  IndexSet get_used_indexes() const { return used_indexes_; }

  // `index` must be unused.
  void add_prefix(size_t index, const FloodPrefix& prefix) {
    entries_[index] = {std::bit_cast<Words>(prefix.address),
                       std::bit_cast<Words>(make_ip_address(get_prefix_mask(prefix.length))),
                       prefix.ip_version, prefix.is_source};
    const size_t bucket = get_bucket(prefix.address, prefix.ip_version);
    (prefix.is_source ? source_buckets_ : destination_buckets_)[bucket] |= IndexSet{1} << index;
    used_indexes_ |= IndexSet{1} << index;
  }

  void remove_prefixes(IndexSet indexes) {
    if ((used_indexes_ & indexes) == 0) return;
    used_indexes_ &= ~indexes;
    for (IndexSet& bucket : source_buckets_) bucket &= used_indexes_;
    for (IndexSet& bucket : destination_buckets_) bucket &= used_indexes_;
  }

  IndexSet find_matches(const FlowKey& key) const {
    IndexSet matches = source_buckets_[get_bucket(key.src_addr, key.ip_version)] |
                       destination_buckets_[get_bucket(key.dst_addr, key.ip_version)];
    for (IndexSet remaining = matches; remaining != 0; remaining &= remaining - 1) {
      const Entry& entry = entries_[std::countr_zero(remaining)];
      const auto words = std::bit_cast<Words>(entry.is_source ? key.src_addr : key.dst_addr);
      const uint64_t difference = ((words[0] ^ entry.address[0]) & entry.mask[0]) |
                                  ((words[1] ^ entry.address[1]) & entry.mask[1]);
      if (difference != 0 || key.ip_version != entry.ip_version) matches ^= remaining & -remaining;
    }
    return matches;
  }

 private:
  using Words = std::array<uint64_t, 2>;

  struct Entry {
    Words address;
    Words mask;
    uint8_t ip_version;
    bool is_source;
  };

  static constexpr size_t kBucketCount = 256;

  static size_t get_bucket(const IpAddress& address, uint8_t ip_version) {
    const size_t first = ip_version == 4 ? 0 : 2;
    return (address[first] * size_t{73} + address[first + 1]) % kBucketCount;
  }

  IndexSet used_indexes_ = 0;
  std::array<IndexSet, kBucketCount> source_buckets_{};
  std::array<IndexSet, kBucketCount> destination_buckets_{};
  std::array<Entry, 64> entries_{};
};

}  // namespace flowstitch::router
