#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "collector/capacity/traffic_entries.h"
#include "collector/measurement/audit_sample.h"
#include "collector/measurement/router_counters.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

struct MatrixEntry {
  Demand demand;                        // The mean over the epochs.
  uint64_t sample_count = 0;            // Sampled flows, added up over the epochs.
  uint64_t incomplete_epoch_count = 0;  // The sampled epochs in which an end was silent.
};

// The sampled flows between two routers.
struct PairSum {
  double flow_count = 0;
  uint64_t sample_count = 0;
  int64_t silent_us =
      0;  // The counted time of the epochs that have samples although both were silent.
};

// Lists the tables from kSampledEpochs on, in key order.
void list_matrix_entries(Epoch epoch, std::span<const AuditFlow> flows,
                         std::span<const RouterCounters> routers,
                         const TrafficEntryHandler& handle_entry);
// See IndexKind::combine_values. For kPairs.
void combine_pair_values(std::span<const std::string_view> values, std::string& output);

// The entries of one epoch, without the memory for every possible pair.
class EpochPairs {
 public:
  // In key order.
  void add_entry(const SortKey& key, std::string_view value);

  // By pack_hops. Flows of unknown pairs are divided among the others in proportion.
  std::vector<std::pair<uint32_t, double>> list_flow_counts() const;

 private:
  double flow_count_ = 0;
  double interior_flow_count_ = 0;
  std::vector<std::pair<uint32_t, double>> pairs_;
};

// Estimates the flows per epoch between ingress and egress routers, from entries in any order.
class TrafficMatrix {
 public:
  explicit TrafficMatrix(const Deployment& deployment)
      : deployment_(deployment), sums_(deployment.routers.size() * deployment.routers.size()) {}

  void add_entry(const SortKey& key, std::string_view value);

  // Largest first. An edge router without any sampled flow has an entry of 0 flows to itself, so
  // that a plan for these demands covers its paths too.
  std::vector<MatrixEntry> list_entries() const;

 private:
  struct SilentEpochs {
    int64_t counted_us = 0;
    uint64_t epoch_count = 0;
  };

  // Indexed like sums_: the counted time in which both ends were silent, and the number of such
  // epochs.
  std::vector<SilentEpochs> sum_silent_epochs() const;

  const Deployment& deployment_;
  std::map<std::vector<RouterId>, SilentEpochs> silent_epochs_;  // By their silent routers.
  std::vector<PairSum> sums_;  // By ingress times the router count, plus egress.
  double flow_count_ = 0;
  double interior_flow_count_ = 0;  // Those whose pair is known.
  int64_t counted_us_ = 0;
  Epoch last_epoch_ = 0;
};

}  // namespace flowstitch::collector
