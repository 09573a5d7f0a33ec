// Longest-prefix matching, for AS tables and route tables.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch {

// A 32-bit value for every address. Each boundary starts a value that holds until the next boundary
// of its IP version, and the value before the first one is 0.
class AddressMap {
 public:
  struct Boundary {
    NumericAddress first;
    uint32_t value = 0;
  };

  AddressMap() : AddressMap(std::span<const Boundary>()) {}
  // `boundaries` are strictly ascending.
  explicit AddressMap(std::span<const Boundary> boundaries);

  uint32_t find_value(const NumericAddress& address) const {
    return address.ip_version == 4 ? ipv4_.find_value(get_ipv4_key(address))
                                   : ipv6_.find_value(get_ipv6_key(address));
  }
  // The same for several addresses, whose cache misses overlap.
  void find_values(std::span<const NumericAddress> addresses, uint64_t* values) const;

  // Includes the first address of each IP version.
  std::vector<Boundary> list_boundaries() const;

 private:
  // The boundaries of one IP version.
  template <typename Key>
  struct Family {
    struct __attribute__((packed, aligned(4))) Entry {
      Key first;
      uint32_t value;
    };

    // Does not decrease with the key.
    size_t get_slot(Key key) const {
      return static_cast<size_t>((std::clamp(key, min_key, max_key) - min_key) >> slot_shift);
    }
    uint32_t find_value(Key key) const {
      const size_t slot = get_slot(key);
      const Entry* entry = &entries[slot_entries[slot]];
      for (size_t count = slot_entries[slot + 1] - slot_entries[slot] + 1; count > 1;
           count -= count / 2) {
        entry += entry[count / 2].first <= key ? count / 2 : 0;
      }
      return entry->value;
    }
    void prefetch_slot(Key key) const { __builtin_prefetch(&slot_entries[get_slot(key)]); }
    void prefetch_entry(Key key) const {
      __builtin_prefetch(&entries[slot_entries[get_slot(key)]]);
    }
    void add_entry(Key first, uint32_t value);
    void build_slots();

    std::vector<Entry> entries = {{0, 0}};
    // By slot, the index of the last entry of the slots before it. Most slots have at most one.
    std::vector<uint32_t> slot_entries;
    // The slots divide these keys, because IPv6 routes occupy a small part of their address space.
    Key min_key = 0;
    Key max_key = 0;
    int slot_shift = 0;
  };

  static uint32_t get_ipv4_key(const NumericAddress& address) { return address.high >> 32; }
  static __uint128_t get_ipv6_key(const NumericAddress& address) {
    return __uint128_t{address.high} << 64 | address.low;
  }

  Family<uint32_t> ipv4_;
  Family<__uint128_t> ipv6_;
};

// Collects the boundaries of ranges that may overlap. The smallest range that contains an address
// gives its value, or the last one of equally small ranges.
class AddressMapBuilder {
 public:
  // Ranges must ascend by their first address, and then descend by their last one.
  void add_range(const AddressRange& range, uint32_t value);
  AddressMap build_map();

 private:
  struct OpenRange {
    __uint128_t size = 0;
    uint64_t index = 0;
    NumericAddress last;
    uint32_t value = 0;

    // Whether `other` takes precedence.
    bool operator<(const OpenRange& other) const {
      return size != other.size ? size > other.size : index < other.index;
    }
  };

  void close_smallest_range();
  void add_boundary(const NumericAddress& first);

  // A heap. A range that has ended is removed once it reaches the front.
  std::vector<OpenRange> open_ranges_;
  uint64_t range_count_ = 0;
  std::vector<AddressMap::Boundary> boundaries_;
};

}  // namespace flowstitch
