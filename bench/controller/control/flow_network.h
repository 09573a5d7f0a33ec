// The testbed's flows and forwarding, applied to model tables in simulated time.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "bench/controller/control/model_table.h"
#include "testbed/traffic/flow_model.h"
#include "testbed/traffic/forwarding.h"
#include "tests/controller/model/model_cluster.h"

namespace flowstitch::controller {

// Shares of an epoch's flows or bytes.
struct MissingShares {
  double total = 0;
  double unclaimed = 0;  // No router of the path had a claim.
  double evicted = 0;    // Each claim was evicted as a range. The rest of `total` was shed.

  // `retained_share` is the greatest one among the claims, if there are any.
  void add_loss(double amount, std::optional<double> retained_share) {
    total += amount;
    if (!retained_share) unclaimed += amount;
    if (retained_share == 0) evicted += amount;
  }
  void divide_by(double divisor) {
    *this = {total / divisor, unclaimed / divisor, evicted / divisor};
  }
};

// Unless stated, these are shares of the epoch's flows.
struct EpochResult {
  // Both leave floods out. A packet is missing if it precedes or follows all records of its flow.
  MissingShares missing_flows;
  MissingShares missing_bytes;
  double extra_record_share = 0;
  double ingress_only_missing_share = 0;
  // Of the tables that refused flows, the slots that end free or with a duplicate.
  double free_slot_share = 0;
  double duplicate_slot_share = 0;
  double min_steady_coverage = 0;  // A share of the hash space.
};

// Calls visit(cohort, flow_id) for each flow of the epoch, by ascending id.
template <typename Visitor>
void visit_epoch_flows(const testbed::FlowModel& model, size_t epoch_index, const Visitor& visit) {
  for (const testbed::FlowModel::Cohort& cohort : model.get_cohorts()) {
    if (cohort.epoch_index > epoch_index) return;
    for (uint64_t flow_id = cohort.first_id; flow_id < cohort.end_id; ++flow_id) {
      if (model.is_active(cohort, flow_id, epoch_index)) visit(cohort, flow_id);
    }
  }
}

class FlowNetwork : public LoadSource {
 public:
  // `scenario` must outlive this object. Its first epoch begins at `start_us`.
  FlowNetwork(const testbed::Scenario& scenario, int64_t start_us);

  void advance_time(int64_t now_us) override;
  void accept_assignment(RouterId router, const pb::Assignment& assignment) override {
    tables_[router].accept_assignment(now_us_, assignment);
  }
  pb::RouterLoad make_load(RouterId router) const override { return tables_[router].make_load(); }

  const std::vector<EpochResult>& get_results() const { return results_; }

 private:
  struct Flow : ModelFlow {
    testbed::RouteSelector selector;
    testbed::PacketTrain train;
    int64_t first_recorded_us = INT64_MAX;
    int64_t last_recorded_us = INT64_MIN;

    bool is_recorded() const { return first_recorded_us <= last_recorded_us; }
  };
  struct ModelPacket {
    int64_t time_us = 0;
    uint32_t flow_index = 0;  // Into flows_.
    uint16_t length = 0;
  };

  void open_epoch();
  void close_epoch();
  std::optional<double> find_retained_share(const Flow& flow, int64_t time_us);
  void measure_losses(EpochResult& result);

  const testbed::Scenario& scenario_;
  int64_t start_us_;
  int64_t now_us_ = 0;
  testbed::FlowModel model_;
  testbed::RouteTimeline routes_;
  testbed::Forwarding forwarding_;
  std::deque<ModelTable> tables_;
  std::vector<Flow> flows_;           // Ascending by id.
  std::vector<ModelPacket> packets_;  // The rest of the open epoch, by descending time.
  std::vector<testbed::PacketHop> hops_;
  std::vector<EpochResult> results_;
};

}  // namespace flowstitch::controller
