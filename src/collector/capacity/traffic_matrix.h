#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "collector/measurement/audit_sample.h"
#include "collector/measurement/router_counters.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

struct MatrixEntry {
  Demand demand;              // The mean over the epochs.
  uint64_t sample_count = 0;  // Sampled flows, added up over the epochs.
};

// Estimates the flows per epoch between ingress and egress routers from audit samples.
class TrafficMatrix {
 public:
  explicit TrafficMatrix(const Deployment& deployment) : deployment_(deployment) {}

  void add_epoch(Epoch epoch, std::span<const AuditFlow> flows,
                 std::span<const RouterCounters> routers);

  // Largest first. An edge router without any sampled flow has an entry of 0 flows to itself, so
  // that a plan for these demands covers its paths too.
  std::vector<MatrixEntry> list_entries() const;

 private:
  struct PairSum {
    double flow_count = 0;
    uint64_t sample_count = 0;
  };

  const Deployment& deployment_;
  std::map<std::pair<RouterId, RouterId>, PairSum> sums_;
  double flow_count_ = 0;
  double interior_flow_count_ = 0;  // Those in sums_.
  int64_t counted_us_ = 0;
  Epoch last_epoch_ = 0;
};

}  // namespace flowstitch::collector
