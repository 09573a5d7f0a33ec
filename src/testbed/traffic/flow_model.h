// The synthetic flows of a scenario as pure functions of a flow id. See docs/testbed.md.
#pragma once

#include <algorithm>
#include <vector>

#include "testbed/scenario/scenario.h"
#include "testbed/traffic/pair_sampler.h"

namespace flowstitch::testbed {

// The evenly spaced packets of one flow in one epoch.
struct PacketTrain {
  static constexpr int kGapFractionBits = 24;

  int64_t first_us = 0;
  uint64_t scaled_gap = 0;  // Microseconds, in fixed point.
  uint32_t packet_count = 0;
  uint16_t first_length = 0;  // IP length of the first packet.
  uint16_t length = 0;        // IP length of the others.
  bool starts_flow = false;
  bool ends_flow = false;

  int64_t get_time_us(uint32_t index) const {
    return first_us + static_cast<int64_t>(index * scaled_gap >> kGapFractionBits);
  }
  uint32_t count_packets_before(int64_t time_us) const;
};

class FlowModel {
 public:
  // Flows with consecutive ids that share a first epoch and a distribution of pairs.
  struct Cohort {
    uint64_t first_id = 0;
    uint64_t end_id = 0;
    size_t epoch_index = 0;
    TimeSpan start_span;  // The flows start at uniform times in this span, in the order of ids.
    size_t sampler_index = 0;
    double survival_share = 0;    // Of the flows in one epoch, the share that is in the next.
    bool is_preexisting = false;  // The flows started before the run; start_span is unused.
  };

  // `scenario` must outlive the model. Throws InputError if it has too many flows.
  explicit FlowModel(const Scenario& scenario);

  uint64_t get_flow_count() const { return cohorts_.empty() ? 0 : cohorts_.back().end_id; }
  // Ascending by id and by epoch_index. None is empty.
  const std::vector<Cohort>& get_cohorts() const { return cohorts_; }
  const Cohort& find_cohort(uint64_t flow_id) const {
    return *std::ranges::upper_bound(cohorts_, flow_id, {}, &Cohort::end_id);
  }

  const std::vector<PairSampler>& get_samplers() const { return samplers_; }

  // The argument of PairSampler::select_route, which is linear in the id modulo 2^64.
  uint64_t get_pair_fraction(uint64_t flow_id) const {
    return (flow_id + seed_) * kGoldenRatioFraction;
  }
  uint32_t get_ecmp_hash(uint64_t flow_id) const {
    return static_cast<uint32_t>(mix_bits(get_pair_fraction(flow_id)));
  }
  // The first id of the cohort that starts at `time_us` or later, or end_id.
  uint64_t find_first_start(const Cohort& cohort, int64_t time_us) const;

  // In these methods, `cohort` must contain `flow_id`.
  RouteSelector select_route(const Cohort& cohort, uint64_t flow_id) const {
    return samplers_[cohort.sampler_index].select_route(get_pair_fraction(flow_id),
                                                        get_ecmp_hash(flow_id));
  }
  int64_t get_start_us(const Cohort& cohort, uint64_t flow_id) const;
  bool is_active(const Cohort& cohort, uint64_t flow_id, size_t epoch_index) const;
  // The flow must be active in the epoch.
  PacketTrain make_train(const Cohort& cohort, uint64_t flow_id, size_t epoch_index) const;

 private:
  void add_cohort(Cohort cohort, double flow_count);

  const Scenario& scenario_;
  uint64_t seed_;
  double multi_packet_share_;
  std::vector<uint32_t> packet_counts_;  // Quantiles, descending.
  std::vector<PairSampler> samplers_;    // All demands, then those of each surge.
  std::vector<Cohort> cohorts_;
  double exact_flow_count_ = 0;
};

}  // namespace flowstitch::testbed
