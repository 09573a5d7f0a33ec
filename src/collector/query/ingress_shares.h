// Measures where the matching flows entered the network, from those that are in the audit sample.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "collector/query/cluster_scanner.h"

namespace flowstitch::collector {

// A router and the name of one of its ports, which is empty for an unnamed port.
using IngressPoint = std::pair<RouterId, std::string>;

struct IngressEstimate {
  double sampled_count = 0;
  double flow_count = 0;  // The sum of the sampled flows' weights.
  double variance = 0;    // Of flow_count.

  void add_estimate(const IngressEstimate& other);
};

// Those of disjoint sets of flows can be added.
struct IngressCounts {
  uint64_t matching_flow_count = 0;
  std::map<IngressPoint, IngressEstimate> estimates;

  // The JSON text that a shard sends.
  std::string encode_counts() const;
  void add_encoded_counts(std::string_view json);
};

// Throws as ClusterScanner::scan_shards does.
IngressCounts count_ingress_flows(const ClusterScanner& scanner);

// The rows of the result with their header, in a text format. In ResultFormat::kJson each row
// starts with a comma.
std::string format_ingress_shares(const IngressCounts& counts, ResultFormat format,
                                  const std::vector<std::string>& router_names);

}  // namespace flowstitch::collector
