// Finds the AS number in each row of a table of prefixes. See docs/address-lists.md.
#pragma once

#include <string_view>
#include <vector>

#include "common/address_list/as_table.h"

namespace flowstitch {

// Of entries with equal ranges, the one that most BGP peers see is the last. Throws InputError.
std::vector<AsEntry> parse_as_entries(std::string_view text, std::string_view source_name);

}  // namespace flowstitch
