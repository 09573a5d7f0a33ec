// The flows of one epoch's audit sample, joined from the manifests of all routers.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "collector/measurement/measured_manifest.h"
#include "common/base/context.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

struct AuditFlow {
  uint64_t fingerprint = 0;  // A result of compute_flow_fingerprint.
  // The inverse of its sampling probability. It differs between flows if a buffer was full. The
  // sum over any set of flows estimates their count, with the variance sum(weight * (weight - 1)).
  double weight = 1;
  // Where it first entered and finally left. A router without a manifest stands for all that lies
  // behind it.
  RouterId ingress = kNoRouter;
  RouterId egress = kNoRouter;
  // The weights for estimates by `ingress`, and by both ends. They are 0 if such an end is only a
  // guess, because its router had a smaller sample or may have seen the flow in an adjacent epoch.
  double ingress_weight = 0;
  double pair_weight = 0;
  uint32_t ingress_port = 0;  // For AuditSample::get_port_name.
  bool is_discarded = false;  // `egress` discarded it, and no router delivered it.
  bool is_interior = false;   // It was seen more than a guard interval from both epoch boundaries.
  bool is_recorded = false;   // A router's batches have a record of it.
  // It passed a router whose manifest lists no usable fingerprints, as in release 0.3.0 or
  // behind a fence.
  bool may_have_unlisted_record = false;
  bool is_ingress_silent =
      false;                    // Only a neighbor names `ingress`, which missed some of the epoch.
  bool is_from_router = false;  // `ingress` did not forward it but sent it, as with OSPF.
};

// Immutable and thread-safe.
class AuditSample {
 public:
  using FlowCountsByLink = std::map<std::pair<RouterId, RouterId>, double>;

  // Every shard has all manifests, so `snapshot` may come from any shard.
  AuditSample(const Timing& timing, const EpochSnapshot& snapshot, size_t router_count)
      : AuditSample(timing, decode_manifests(snapshot, router_count), router_count) {}
  // No flow counts as recorded by `routers_without_batches`.
  AuditSample(const Timing& timing, std::span<const DecodedManifest> manifests, size_t router_count,
              const std::set<RouterId>& routers_without_batches = {}, size_t thread_count = 1);

  // Empty for an epoch of release 0.3.0 or earlier.
  std::span<const AuditFlow> get_flows() const { return flows_; }

  // Returns nullptr if the flow is not in the sample, usually after one bit test.
  const AuditFlow* find_flow(uint64_t fingerprint) const {
    const uint64_t word = filter_[fingerprint / 64 & (filter_.size() - 1)];
    return (word >> fingerprint % 64 & 1) == 0 ? nullptr : search_flow(fingerprint);
  }

  // Whether `router` counted the whole epoch.
  bool is_router_complete(RouterId router) const {
    return router < is_router_complete_.size() && is_router_complete_[router];
  }

  // Empty for 0, which stands for an unnamed or unknown port.
  const std::string& get_port_name(uint32_t ingress_port) const {
    return port_names_[ingress_port];
  }

  // By source and target router, the estimated flows of which the target received no packet
  // although it counted the whole epoch.
  const FlowCountsByLink& get_lost_flow_counts() const { return lost_flow_counts_; }

  // Indexed by RouterId: the estimated interior flows that start or end at a router, according to
  // its neighbors, and that the router missed while it was not counting.
  const std::vector<double>& get_unseen_flow_counts() const { return unseen_flow_counts_; }

 private:
  class Builder;

  const AuditFlow* search_flow(uint64_t fingerprint) const;

  std::vector<AuditFlow> flows_;  // Ascending by fingerprint.
  std::vector<uint64_t> filter_;  // A Bloom filter with one bit per flow. Its size is a power of 2.
  std::vector<std::string> port_names_;
  std::vector<bool> is_router_complete_;
  FlowCountsByLink lost_flow_counts_;
  std::vector<double> unseen_flow_counts_;
};

}  // namespace flowstitch::collector
