// The parsers of graph file formats, behind network_files.h. Each throws InputError.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/formats/graph_builder.h"

namespace flowstitch {

GraphBuilder parse_graphml(std::string_view text);

bool is_gml(std::string_view text);
GraphBuilder parse_gml(std::string_view text);

// True if `text` starts with a line such as "NODES 12", for the `section_name` "NODES".
bool has_repetita_section(std::string_view text, std::string_view section_name);
GraphBuilder parse_repetita_graph(std::string_view text);
std::vector<Demand> parse_repetita_demands(std::string_view text, size_t router_count);

GraphBuilder parse_node_link_graph(std::string_view text);
// Matches the nodes of `text` with the routers of `topology` by name.
std::vector<Demand> parse_node_link_demands(std::string_view text, const Topology& topology);

}  // namespace flowstitch
