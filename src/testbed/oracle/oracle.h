// Checks the five promises against the ground truth. It uses no sampling, merge or coverage code.
#pragma once

#include <functional>

#include "common/flow/flow_row.h"
#include "testbed/oracle/observations.h"
#include "testbed/traffic/ground_truth.h"
#include "testbed/traffic/synthetic_packet.h"

namespace flowstitch::testbed {

// Streams one epoch's merged flows or saved records. It may omit those outside the checked part of
// the sample. Called from several threads at once.
using EpochRowReader = std::function<void(size_t epoch_index, RowKind, const FlowRowHandler&)>;

struct OracleOptions {
  bool allows_overlap = false;  // A plan may give one flow to several routers of a path.
  bool computes_table_space = false;
  // Only one in this many flows is compared with the truth, and the verdict's flow and byte counts
  // are those of this sample. Above 1, it requires ObservedEpoch::record_counts.
  uint32_t sample_divisor = 1;
  // The claims of single paths are checked for this many egress routers per epoch, or all for 0.
  size_t egress_count = 0;
  size_t shard_count = 1;
  size_t max_thread_count = 8;  // Each checks one epoch at a time.
};

struct FlowLoss {
  uint64_t flow_count = 0;
  uint64_t missing_count = 0;

  FlowLoss operator+(const FlowLoss& other) const {
    return {flow_count + other.flow_count, missing_count + other.missing_count};
  }
};

// The counts that add up over the parts of a sample.
struct FlowCounts {
  uint64_t true_flow_count = 0;  // Counted flows only; see GroundTruth::is_counted.
  uint64_t missing_flow_count = 0;
  uint64_t flood_flow_count = 0;  // The floods' parts of those two.
  uint64_t missing_flood_flow_count = 0;
  uint64_t merged_flow_count = 0;
  uint64_t record_count = 0;
  // Of the records beyond one per flow, those that a table held although it overflowed.
  uint64_t displacing_record_count = 0;
  // Of the records beyond each flow's first, at most one for each further path that the flow took.
  uint64_t rerouted_record_count = 0;
  uint64_t true_byte_count = 0;
  uint64_t reentering_byte_count = 0;  // Ingress counters count these twice.
  uint64_t merged_byte_count = 0;
  uint64_t down_router_flow_count = 0;  // Recorded, but only by routers that were killed or paused.
  std::vector<uint64_t> record_counts;  // Indexed by RouterId.
  std::vector<uint64_t> ingress_flow_counts;  // Counted flows, indexed by RouterId.
  // Only in a scenario with floods: the other flows to their destinations, and the remaining ones,
  // which are indexed by RouterId.
  FlowLoss victim_flows;
  std::vector<FlowLoss> bystander_flows_by_ingress;
  std::vector<FlowLoss> bystander_flows_by_egress;

  void add_counts(const FlowCounts& other);
};

// What the rows of one part of the sample show.
struct PartResult {
  struct EpochResult {
    FlowCounts counts;
    std::vector<uint64_t> missing_flow_ids;  // Only of the flows to checked egress routers.
  };

  std::vector<EpochResult> epochs;
  int64_t merge_loss_byte_count = 0;
  std::vector<std::string> violations;
};

// Unlike the other counts, its record_counts are those of all flows.
struct EpochVerdict : FlowCounts {
  uint32_t sample_divisor = 1;           // As in OracleOptions.
  uint64_t ingress_only_flow_count = 0;  // What the ingress routers' budgets alone could hold.
  uint64_t path_checked_flow_count = 0;  // The counted flows to the checked egress routers.
  std::optional<double> table_space_coverage;  // See count_recordable_flows.
  double peak_table_utilization = 0;
  double understatement = 1;  // The loss that the last report admits, less the true loss.
  // By the router and reason of the gaps on each missing flow's paths, divided equally among them.
  std::map<std::pair<RouterId, std::string>, double> missing_flow_counts_by_gap;
};

struct RunVerdict {
  bool is_complete = false;  // It is from check_run.
  std::vector<EpochVerdict> epochs;
  double worst_missing_flow_share = 0;
  double missing_byte_share = 0;
  // An upper bound on the bytes that some record held and no merged row counts, as a share of all.
  double merge_loss_byte_share = 0;
  std::vector<std::string> violations;
};

// One of `part_count` disjoint parts of the sample.
FlowSample select_sample_part(const OracleOptions& options, size_t part_index = 0,
                              size_t part_count = 1);

// Checks the rows of the flows in `part`, for several epochs at once. Of `observations`, it needs
// only the versions and the reports' gaps.
PartResult check_part(const GroundTruth& truth, const Observations& observations,
                      const EpochRowReader& read_rows, const OracleOptions& options,
                      FlowSample part);

// The violations, FlowCounts and shares of some parts. It checks neither reports nor record counts.
RunVerdict sum_parts(std::span<const PartResult> parts, const OracleOptions& options);

// Adds the checks that need all flows: those of record counts and reports. `parts` must have
// the result of every part of the sample.
RunVerdict check_run(const GroundTruth& truth, const Observations& observations,
                     std::span<const PartResult> parts, const OracleOptions& options);

// 0 if `total` is 0.
inline double compute_share(double part, uint64_t total) {
  return total == 0 ? 0 : part / static_cast<double>(total);
}

}  // namespace flowstitch::testbed
