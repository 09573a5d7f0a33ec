// ospf-routers.csv and isis-routers.csv, which give the IGP's id of each router.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/igp/link_state_database.h"

namespace flowstitch {

using IgpRouterMap = std::map<IgpId, RouterId>;

// "ospf" or "isis", as in the names of options, tables and daemons.
std::string_view get_igp_keyword(Igp igp);
std::string get_router_table_name(Igp igp);

// Reads a table of `router,router_id`, or of `router,system_id` for IS-IS. Throws InputError.
IgpRouterMap read_router_map(Igp igp, const std::string& path,
                             const std::vector<std::string>& router_names);
std::string format_router_table(Igp igp, const std::map<IgpId, std::string>& router_names);

}  // namespace flowstitch
