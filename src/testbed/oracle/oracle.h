// Checks the five promises against the ground truth. It uses no sampling, merge or coverage code.
#pragma once

#include <functional>

#include "common/flow/flow_row.h"
#include "testbed/oracle/observations.h"
#include "testbed/traffic/ground_truth.h"
#include "testbed/traffic/synthetic_packet.h"

namespace flowstitch::testbed {

// Streams one epoch's merged flows or saved records. Called from several threads at once.
using EpochRowReader = std::function<void(size_t epoch_index, RowKind, const FlowRowHandler&)>;

struct OracleOptions {
  bool allows_overlap = false;  // A plan may give one flow to several routers of a path.
  bool computes_table_space = false;
  // Only one in this many flows is compared with the truth, and the verdict's flow and byte counts
  // are those of this sample. It is a range of client ports, which the collectors can select.
  uint32_t sample_divisor = 1;
  // Each router's records in an epoch. Required if the EpochRowReader omits rows outside the
  // sample.
  std::function<std::vector<uint64_t>(size_t epoch_index)> count_records;

  uint16_t get_last_sampled_port() const {
    return kFirstClientPort + (kFirstClientPort - 1) / sample_divisor;
  }
  bool is_sampled(const FlowKey& key) const {
    return std::max(key.src_port, key.dst_port) <= get_last_sampled_port();
  }
};

struct EpochVerdict {
  uint32_t sample_divisor = 1;   // As in OracleOptions.
  uint64_t true_flow_count = 0;  // Counted flows only; see GroundTruth::is_counted.
  uint64_t missing_flow_count = 0;
  uint64_t ingress_only_flow_count = 0;  // What the ingress routers' budgets alone could hold.
  std::optional<double> table_space_coverage;  // See count_recordable_flows.
  uint64_t merged_flow_count = 0;
  uint64_t record_count = 0;
  // Of the records beyond one per flow, those that a table held although it overflowed.
  uint64_t displacing_record_count = 0;
  // Of the records beyond each flow's first, at most one for each further path that the flow took.
  uint64_t rerouted_record_count = 0;
  uint64_t true_byte_count = 0;
  uint64_t reentering_byte_count = 0;  // Ingress counters count these twice.
  uint64_t merged_byte_count = 0;
  std::vector<uint64_t> record_counts;  // Indexed by RouterId.
  uint64_t down_router_flow_count = 0;  // Recorded, but only by routers that were killed or paused.
  double peak_table_utilization = 0;
  double understatement = 1;  // The loss that the last report admits, less the true loss.
  // By the router and reason of the gaps on each missing flow's paths, divided equally among them.
  std::map<std::pair<RouterId, std::string>, double> missing_flow_counts_by_gap;
};

struct RunVerdict {
  std::vector<EpochVerdict> epochs;
  double worst_missing_flow_share = 0;
  double missing_byte_share = 0;
  // An upper bound on the bytes that some record held and no merged row counts, as a share of all.
  double merge_loss_byte_share = 0;
  std::vector<std::string> violations;
};

// Checks several epochs at once. Each needs 8 bytes per record and 5 bits per flow of the run.
RunVerdict check_run(const GroundTruth& truth, const Observations& observations,
                     const EpochRowReader& read_rows, const OracleOptions& options = {});

// 0 if `total` is 0.
inline double compute_share(double part, uint64_t total) {
  return total == 0 ? 0 : part / static_cast<double>(total);
}

}  // namespace flowstitch::testbed
