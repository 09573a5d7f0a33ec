// Topology, demand and budget files. See docs/input-files.md. Every reader recognizes the format
// by the file's content and throws InputError for an invalid file.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/topology/topology.h"

namespace flowstitch {

// What the import of a topology file merged, discarded or renamed.
struct ImportStatistics {
  size_t edge_record_count = 0;
  size_t parallel_link_count = 0;
  size_t self_loop_count = 0;
  size_t renamed_router_count = 0;  // Routers whose label was not unique.
};

struct ImportedTopology {
  Topology topology;
  ImportStatistics statistics;
};

// Reads links.csv, GraphML, GML, a Repetita graph or node-link JSON. Routers have unique names and
// the order of the file. Every link has both directions. The graph may be disconnected.
ImportedTopology import_topology(const std::string& path);
Topology read_topology(const std::string& path);

// Reads demands.csv, Repetita demands or the demands of a node-link JSON file. The result is not
// empty, and is sorted by (source, target) with repeated pairs added up. Pairs with no flows stay.
std::vector<Demand> read_demands(const std::string& path, const Topology& topology);
// The same for the `content` of that file.
std::vector<Demand> parse_demand_file(std::string_view content, const std::string& path,
                                      const Topology& topology);

// Reads a table of `router,budget`. Returns one budget per router: `default_budget` if not listed.
std::vector<uint32_t> read_budgets(const std::string& path, const Topology& topology,
                                   uint32_t default_budget);

// The links that are up as links.csv, with a `reverse_weight` column if any is asymmetric.
std::string format_links(const Topology& topology);

// The writers throw Error.
void write_links(const std::string& path, const Topology& topology);
void write_demands(const std::string& path, const Topology& topology,
                   std::span<const Demand> demands);

}  // namespace flowstitch
