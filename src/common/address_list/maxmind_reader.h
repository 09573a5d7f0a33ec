#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/address_list/as_table.h"

namespace flowstitch {

bool is_maxmind_database(std::string_view bytes);

// The networks of a MaxMind DB that have `autonomous_system_number` or `asn`. Throws InputError.
std::vector<AsEntry> read_maxmind_entries(const std::string& path);

}  // namespace flowstitch
