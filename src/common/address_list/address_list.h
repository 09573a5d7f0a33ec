// Reads block lists and other lists of addresses. Columns are recognized by their content, and a
// row with an ambiguous meaning is refused. See docs/address-lists.md.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "common/address_list/list_rows.h"

namespace flowstitch {

inline constexpr size_t kMaxAddressListSize = 300'000;

struct AddressListSource {
  std::string_view text;
  std::string_view name;       // For error messages.
  std::string_view column;     // If not empty, the name or number of the only column to read.
  bool has_next_hops = false;  // If set, a single address before a row's prefix is no entry.
};

// `other_cells` are the cells of the entry's row that do not define `range`.
using ListEntryHandler =
    std::function<void(const AddressRange& range, const std::vector<const ListCell*>& other_cells)>;

// Both throw InputError, also for a list that has text but no entry. Comments and a header
// alone are an empty list.
void visit_address_list(const AddressListSource& source, const ListEntryHandler& handle_entry);
// Accepts up to kMaxAddressListSize entries.
std::vector<AddressRange> parse_address_list(const AddressListSource& source);

}  // namespace flowstitch
