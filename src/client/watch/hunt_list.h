#pragma once

#include <string>
#include <vector>

#include "common/batch/address_range.h"

namespace flowstitch::client {

// The entries of a hunt's address list.
class HuntList {
 public:
  struct Entry {
    AddressRange range;
    std::string text;  // The other cells of its row.
  };

  // Throws InputError.
  HuntList(const std::string& path, const std::string& column);

  // Ascending and distinct. An IPv4-mapped entry gives two ranges.
  std::vector<AddressRange> list_ranges() const;
  // Of the entries that contain `address`, the one that starts last. Throws Error if none does.
  const Entry& find_entry(const NumericAddress& address) const;

 private:
  std::vector<Entry> entries_;
};

// The addresses of `ranges` that `removed` lacks, as ascending, disjoint ranges. Both arguments
// ascend by their first address.
std::vector<AddressRange> subtract_ranges(const std::vector<AddressRange>& ranges,
                                          const std::vector<AddressRange>& removed);

// The order of HuntList::list_ranges: a range precedes those that it contains.
bool precedes_range(const AddressRange& first, const AddressRange& second);

}  // namespace flowstitch::client
