#pragma once

#include <algorithm>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch::collector {

// A union of prefixes.
class PrefixSet {
 public:
  explicit PrefixSet(std::vector<AddressRange> ranges);

  // Ascending and disjoint.
  const std::vector<AddressRange>& get_ranges() const { return ranges_; }

  // False for most addresses outside the set, at the cost of one memory access.
  bool may_contain(const NumericAddress& address) const {
    return occupied_blocks_[get_block_index(address)];
  }

  bool contains(const NumericAddress& address) const {
    if (!may_contain(address)) return false;
    const auto range = std::ranges::lower_bound(ranges_, address, {}, &AddressRange::last);
    return range != ranges_.end() && range->first <= address;
  }

 private:
  size_t get_block_index(const NumericAddress& address) const {
    return (uint64_t{address.ip_version == 6} << 63 | address.high >> 1) >> block_shift_;
  }

  std::vector<AddressRange> ranges_;
  std::vector<bool> occupied_blocks_;  // By the IP version and the first bits of an address.
  int block_shift_ = 0;
};

}  // namespace flowstitch::collector
