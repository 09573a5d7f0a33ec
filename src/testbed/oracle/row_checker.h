#pragma once

#include <map>
#include <span>
#include <vector>

#include "testbed/oracle/oracle.h"
#include "testbed/oracle/violations.h"

namespace flowstitch::testbed {

// A flow's merged counters less its true counters.
struct CounterExcess {
  uint64_t flow_id = 0;
  int64_t packets = 0;
  int64_t bytes = 0;
  int64_t removed_bytes = 0;  // Of its records' bytes, those that merge did not count.
};

// Checks one epoch's rows: no flow is recorded twice under one version or counted twice (promise
// 1), acknowledged records are read back (2), and no router exceeds its budget (3).
class RowChecker {
 public:
  RowChecker(const GroundTruth& truth, const Observations& observations,
             const OracleOptions& options, size_t epoch_index, EpochVerdict& verdict,
             Violations& violations);

  void add_flows(std::span<const FlowRow> rows);
  void add_records(std::span<const FlowRow> rows);
  // Call once, after all rows have been added.
  void check_rows();

  bool has_merged_row(uint64_t flow_id) const { return merged_flows_[flow_id]; }
  // Whether a router that was neither killed nor paused in this epoch recorded the flow.
  bool has_healthy_record(uint64_t flow_id) const { return healthy_flows_[flow_id]; }
  void add_unrecorded_flow(const TrafficFlow& flow, const Counters& true_counters);

  // Skewed clocks move packets between epochs, so the caller must sum these over the run.
  std::vector<CounterExcess> take_excesses() { return std::move(excesses_); }
  // The flows whose records are all duplicates, ascending. An adjacent epoch must hold each.
  std::vector<uint64_t> take_removed_flow_ids() { return std::move(removed_flow_ids_); }

 private:
  struct RecordEntry {
    uint64_t status : 2;
    uint64_t owner_index : 28;  // Into owners_.
    uint64_t flow_id : 34;
  };

  using Owner = std::pair<uint32_t, RouterId>;  // A version and a router.

  // Empty for a flow that is outside the sample or was never sent.
  std::optional<uint64_t> find_flow_id(const FlowRow& row);
  void check_flow_records(std::span<const RecordEntry> records);
  void check_record_counts();
  std::string describe_flow(uint64_t flow_id) const;

  const GroundTruth& truth_;
  const Observations& observations_;
  OracleOptions options_;
  size_t epoch_index_;
  EpochVerdict& verdict_;
  Violations& violations_;
  std::set<RouterId> down_routers_;
  std::set<RouterId> overflowed_routers_;

  // Indexed by flow id.
  std::vector<bool> merged_flows_;
  std::vector<bool> recorded_flows_;
  std::vector<bool> healthy_flows_;
  std::vector<bool> undercounted_flows_;
  std::vector<bool> irregular_flows_;  // Those with anything but one record of status `unique`.

  std::vector<RecordEntry> records_;
  std::vector<Owner> owners_;
  std::map<Owner, uint32_t> owner_indexes_;
  std::vector<uint64_t> record_counts_;  // Indexed by RouterId.
  // A random linear function of all merged counters less all contributions; 0 if they agree.
  uint64_t contribution_checksum_ = 0;
  std::vector<CounterExcess> excesses_;
  std::vector<uint64_t> removed_flow_ids_;
};

}  // namespace flowstitch::testbed
