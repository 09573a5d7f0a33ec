// Routing tables as `bgpdump -m` or `bgpdump -M` prints them.
#pragma once

#include <functional>
#include <string_view>

#include "common/address_list/as_table.h"

namespace flowstitch {

using AsEntryHandler = std::function<void(const AsEntry& entry, uint32_t peer_count)>;

bool is_route_dump(std::string_view text);

// Passes each origin of a prefix with the number of its consecutive routes. Throws InputError.
void visit_route_dump(std::string_view text, std::string_view source_name,
                      const AsEntryHandler& handle_entry);

}  // namespace flowstitch
