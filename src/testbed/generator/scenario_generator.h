#pragma once

#include <cstdint>
#include <string>

#include "testbed/generator/topology_generator.h"

namespace flowstitch::testbed {

struct GenerateOptions {
  size_t router_count = 0;
  uint64_t flow_count = 0;  // Per epoch.
  uint64_t seed = 1;
  std::string output_directory;
  TopologyFamily family = TopologyFamily::kHierarchy;
  double demand_skew = 1.2;  // Standard deviation of the logarithm of a router's size.
  double epoch_seconds = 0;  // 0 selects 4 s, or more for a large network.
  size_t epoch_count = 3;
  uint32_t record_budget = 0;  // 0 selects one that covers the demands with headroom.
  double mean_packets_per_flow = 8;
  size_t link_change_count = 0;  // A failure and its repair count as one.
  size_t surge_count = 0;
  double surge_factor = 3;
  size_t fault_count = 0;
};

// Writes links.csv, demands.csv and scenario.toml. Equal options give equal files. Throws Error.
void generate_scenario(const GenerateOptions& options);

}  // namespace flowstitch::testbed
