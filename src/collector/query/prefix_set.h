#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch::collector {

inline constexpr size_t kMaxPrefixListSize = 300'000;

// Parses a plain list of prefixes, or a table with a `prefix` column. Skips rows without a prefix,
// such as the "; comment" lines of blocklists. Throws InputError.
std::vector<AddressRange> parse_prefix_list(std::string_view text);

// Reads such a list or table from a file, and returns it as a plain list. Throws InputError.
std::string read_prefix_file(const std::string& path);

// A union of prefixes.
class PrefixSet {
 public:
  explicit PrefixSet(std::vector<AddressRange> ranges);

  // Ascending and disjoint.
  const std::vector<AddressRange>& get_ranges() const { return ranges_; }

  // Every address of the set, or none if there are more than `max_count`.
  std::vector<NumericAddress> list_addresses(size_t max_count) const;

  // False for most addresses outside the set, at the cost of one memory access.
  bool may_contain(const NumericAddress& address) const {
    return occupied_blocks_[get_block_index(address)];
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
