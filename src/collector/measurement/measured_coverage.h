// What the counters and the audit sample of one epoch say about its coverage.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "collector/measurement/audit_sample.h"
#include "collector/measurement/router_counters.h"
#include "common/topology/topology.h"

namespace flowstitch::collector {

struct FlowCoverageEstimate {
  uint64_t sampled_flow_count = 0;
  double flow_count = 0;  // For which the sampled flows stand.
  double coverage = 0;
  // The 99% confidence interval, widened for the flows that the sample cannot judge.
  double lower_limit = 0;
  double upper_limit = 1;
};

// Empty if the sample has no forwarded interior flow of which it knows whether it is recorded.
// `local_flow_counts` has, for silent routers, estimate_local_flow_count of an earlier epoch. Those
// flows count as missing unless `sample` has them.
std::optional<FlowCoverageEstimate> estimate_flow_coverage(
    const Timing& timing, const AuditSample& sample, std::span<const RouterCounters> routers,
    const std::map<RouterId, double>& local_flow_counts = {});

// No router samples the flows between two adjacent routers while neither counts. Returns the least
// time in which an end of a link counted, as a share of the longest time of any router. `is_active`
// is indexed like `routers`.
double compute_observed_link_share(std::span<const RouterCounters> routers,
                                   const std::vector<bool>& is_active, std::span<const Link> links);

// The bytes that entered the network in an epoch and in the margins of RouterCounters.
struct IngressBytes {
  uint64_t byte_count = 0;
  uint64_t preceding_byte_count = 0;
  uint64_t following_byte_count = 0;
};

// Empty if they are unknown for one of `edge_routers`, or for another router that saw traffic from
// outside, or if traffic came from a router that is not active. `is_active` is indexed like
// `routers`, and is empty if all are.
std::optional<IngressBytes> sum_ingress_bytes(std::span<const RouterCounters> routers,
                                              std::span<const RouterId> edge_routers,
                                              const std::vector<bool>& is_active = {});

// Proof that `target` did not receive some packets that `source` forwarded to it.
struct LinkLoss {
  RouterId source = 0;
  RouterId target = 0;
  uint64_t packet_count =
      0;  // By the counters, or one per lost flow by the sample if that is more.

  bool operator==(const LinkLoss&) const = default;
};

// Ascending. Examines the links between routers that counted the whole epoch.
std::vector<LinkLoss> find_link_losses(const AuditSample& sample,
                                       std::span<const RouterCounters> routers);

}  // namespace flowstitch::collector
