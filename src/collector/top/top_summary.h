// Adds up the routers' reports.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "collector/top/top_subscriber.h"
#include "common/batch/address_range.h"

namespace flowstitch::collector {

enum TopMetric : uint8_t { kTopPackets, kTopBits, kTopFlows, kTopMetricCount };

using TopRates = std::array<double, kTopMetricCount>;  // Per second.

// If any is set, an address must reach one of them.
using TopMinRates = std::array<std::optional<double>, kTopMetricCount>;

struct TopThreshold {
  AddressRange prefix;
  TopMinRates min_rates;
};

struct TopQuery {
  TopDirection direction = kTopDestinations;
  TopWindow window_count = 1;
  std::vector<AddressRange> prefixes;  // Empty for all addresses.
  TopMinRates min_rates;
  TopMetric order = kTopPackets;
  size_t limit = 10;
  // Instead of `prefixes` and `min_rates`: an address must reach one of those that contain it. Each
  // has a minimum.
  std::vector<TopThreshold> thresholds;
};

struct TopIngress {
  RouterId router = 0;
  std::string port;  // Empty for the router's other packets.
  double packets_per_second = 0;
};

struct TopRow {
  NumericAddress address;
  TopRates rates{};  // Lower bounds.
  double estimated_packets_per_second = 0;
  // By TopField: the value of most packets, if it certainly has a fifth of them.
  std::array<std::optional<uint32_t>, kTopFieldCount> main_values;
  size_t ingress_router_count = 0;
  std::vector<TopIngress> ingress;  // The heaviest ones, descending.
};

struct TopSummary {
  TopRates total{};
  std::vector<TopRow> rows;  // Descending.
  bool is_truncated = false;
  // No address has more than this beyond its row, or at all if its rates exclude it. Applies to the
  // packets that the reports counted.
  double max_error_packets_per_second = 0;
  std::vector<RouterId> missing_routers;  // They lack a valid report for at least one window.
  std::vector<RouterId> dropping_routers;
  // The addresses that matter to the query and need, or still need, exact counts.
  std::vector<NumericAddress> pinned_addresses;
  bool has_new_pins = false;
};

// `pinned_addresses` are sorted.
TopSummary summarize_top_reports(std::span<const RouterTopReports> routers, const TopQuery& query,
                                 std::span<const NumericAddress> pinned_addresses);

}  // namespace flowstitch::collector
