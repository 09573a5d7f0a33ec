#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "testbed/generator/topology_generator.h"

namespace flowstitch::testbed {

struct GenerateOptions {
  size_t router_count = 0;
  uint64_t flow_count = 0;  // Per epoch.
  uint64_t seed = 1;
  std::string output_directory;
  TopologyFamily family = TopologyFamily::kHierarchy;
  std::string topology_path;  // If set, replaces router_count and family.
  double local_share =
      0;  // Of the flows, those that are confined to pairs at most two links apart.
  double demand_skew = 1.2;  // Standard deviation of the logarithm of a router's size.
  double epoch_seconds = 0;  // 0 selects 4 s, or more for a large network.
  size_t epoch_count = 3;
  uint32_t record_budget = 0;      // 0 selects one that covers the demands with headroom.
  uint32_t max_record_budget = 0;  // If set, budgets are mixed from record_budget up to this.
  double mean_packets_per_flow = 8;
  size_t link_change_count = 0;  // A failure and its repair count as one.
  size_t surge_count = 0;
  double surge_factor = 3;
  double max_surge_factor = 0;  // If above surge_factor, factors are log-uniform between the two.
  size_t fault_count = 0;
  size_t site_fault_count = 0;
  size_t flood_count = 0;
  double flood_flows_per_second = 0;  // 0 selects half of flow_count per epoch.
  // Adds link delays, convergence, an imprecise feed, and every feature of the [traffic] table.
  bool is_realistic = true;
  std::optional<std::pair<double, double>> assignment_delay_seconds;  // Default: by epoch length.
};

// Writes links.csv, demands.csv, scenario.toml, and budgets.csv for mixed budgets. Equal options
// give equal files. Throws Error.
void generate_scenario(const GenerateOptions& options);

}  // namespace flowstitch::testbed
