#pragma once

#include <absl/container/flat_hash_map.h>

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

// Checks the rows of one epoch and one part of the sample: no flow is recorded twice under one
// version or counted twice (promise 1), and none by both a fenced router and another (promise 5).
class RowChecker {
 public:
  RowChecker(const GroundTruth& truth, const Observations& observations,
             const OracleOptions& options, FlowSample part, size_t epoch_index, FlowCounts& counts,
             Violations& violations);

  // Add all flows before any record.
  void add_flows(std::span<const FlowRow> rows);
  void add_records(std::span<const FlowRow> rows);
  // Call once, after all rows have been added.
  void check_rows();

  bool has_merged_row(uint64_t flow_id) const { return get_state(flow_id).has_merged_row; }
  // Whether a router that was neither killed nor paused in this epoch recorded the flow.
  bool has_healthy_record(uint64_t flow_id) const { return get_state(flow_id).has_healthy_record; }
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

  struct FlowState {
    bool has_merged_row : 1 = false;
    bool has_record : 1 = false;
    bool has_healthy_record : 1 = false;
    bool is_undercounted : 1 = false;
    bool is_irregular : 1 = false;  // It has anything but one record of status `unique`.
  };

  using Owner = std::pair<uint32_t, RouterId>;  // A version and a router.

  FlowState get_state(uint64_t flow_id) const;
  FlowState& emplace_state(uint64_t flow_id) {
    return all_states_.empty() ? sampled_states_[flow_id] : all_states_[flow_id];
  }
  // Empty for a flow that is outside the part or was never sent.
  std::optional<uint64_t> find_flow_id(const FlowRow& row);
  void check_flow_records(std::span<const RecordEntry> records);
  void check_fenced_records(const TrafficFlow& flow,
                            const std::map<uint32_t, std::set<RouterId>>& routers_by_version);
  std::vector<RouterPath> list_nearby_paths(const TrafficFlow& flow) const;
  void check_versions();
  std::string describe_flow(uint64_t flow_id) const;

  const GroundTruth& truth_;
  const Observations& observations_;
  OracleOptions options_;
  FlowSample part_;
  size_t epoch_index_;
  FlowCounts& counts_;
  Violations& violations_;
  std::set<RouterId> down_routers_;
  std::set<RouterId> fenced_routers_;
  std::set<RouterId> overflowed_routers_;

  // By flow id. The vector has every flow of the run, so it is used only without a sample.
  std::vector<FlowState> all_states_;
  absl::flat_hash_map<uint64_t, FlowState> sampled_states_;
  int64_t unpaired_flow_count_ = 0;  // Flows with only a merged row or only records.

  std::vector<RecordEntry> records_;
  std::vector<Owner> owners_;
  std::map<Owner, uint32_t> owner_indexes_;
  // A random linear function of all merged counters less all contributions; 0 if they agree.
  uint64_t contribution_checksum_ = 0;
  std::vector<CounterExcess> excesses_;
  std::vector<uint64_t> removed_flow_ids_;
};

}  // namespace flowstitch::testbed
