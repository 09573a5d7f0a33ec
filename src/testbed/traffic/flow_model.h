// The synthetic flows of a scenario as pure functions of a flow id. See docs/testbed.md.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "testbed/scenario/scenario.h"
#include "testbed/traffic/demand_model.h"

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
  // Flows with consecutive ids that share a first epoch and a distribution of pairs. A connection
  // is one flow, or in a bidirectional cohort a request and the response with the next id. The ids
  // of a cohort's connections are consecutive from first_id.
  struct Cohort {
    uint64_t first_id = 0;
    uint64_t end_id = 0;
    size_t epoch_index = 0;
    TimeSpan start_span;  // The flows start at uniform times in this span, in the order of ids.
    size_t sampler_index = 0;
    double survival_share = 0;    // Of the flows in one epoch, the share that is in the next.
    bool is_preexisting = false;  // The flows started before the run; start_span is unused.
    bool is_bidirectional = false;
    size_t surge_number = 0;  // From 1, or 0 if the flows are not of a surge.
    std::optional<size_t> flood_index;
    double steps_per_connection = 0;  // Time steps of the SourceFactors.

    uint64_t get_connection_id(uint64_t flow_id) const {
      return first_id + ((flow_id - first_id) >> int{is_bidirectional});
    }
    uint64_t get_first_flow_id(uint64_t connection_id) const {
      return first_id + ((connection_id - first_id) << int{is_bidirectional});
    }
    bool is_response(uint64_t flow_id) const {
      return ((flow_id - first_id) & uint64_t{is_bidirectional}) != 0;
    }
  };

  // `scenario` must outlive the model. Throws InputError if it has too many flows.
  explicit FlowModel(const Scenario& scenario);

  uint64_t get_flow_count() const { return cohorts_.empty() ? 0 : cohorts_.back().end_id; }
  // Ascending by id and by epoch_index. None is empty.
  const std::vector<Cohort>& get_cohorts() const { return cohorts_; }
  const Cohort& find_cohort(uint64_t flow_id) const {
    return *std::ranges::upper_bound(cohorts_, flow_id, {}, &Cohort::end_id);
  }

  size_t get_sampler_count() const { return samplers_.size(); }
  const PairSampler& get_sampler(const Cohort& cohort) const {
    return samplers_[cohort.sampler_index];
  }

  // Selects the pair of the connection's first flow.
  PairSampler::Draw draw_column(const Cohort& cohort, uint64_t connection_id) const {
    const size_t epoch_number = cohort.is_preexisting ? 0 : cohort.epoch_index + 1;
    const auto step = static_cast<int64_t>(
        static_cast<double>(static_cast<int64_t>(connection_id - cohort.first_id)) *
        cohort.steps_per_connection);
    return get_sampler(cohort).draw_column(
        get_pair_fraction(connection_id),
        epoch_number % kMaxDemandEpochCount * kDemandStepsPerEpoch + step);
  }
  uint32_t get_ecmp_hash(uint64_t flow_id) const {
    return static_cast<uint32_t>(mix_bits(get_pair_fraction(flow_id)));
  }
  // The first connection of the cohort that starts at `time_us` or later, or the end of their ids.
  uint64_t find_first_start(const Cohort& cohort, int64_t time_us) const;

  // In these methods, `cohort` must contain `flow_id`.
  RouteSelector select_route(const Cohort& cohort, uint64_t flow_id) const {
    RouteSelector selector = get_sampler(cohort).select_route(
        draw_column(cohort, cohort.get_connection_id(flow_id)), get_ecmp_hash(flow_id));
    if (cohort.is_response(flow_id)) std::swap(selector.source, selector.target);
    return selector;
  }
  int64_t get_start_us(const Cohort& cohort, uint64_t flow_id) const;
  bool is_active(const Cohort& cohort, uint64_t flow_id, size_t epoch_index) const;
  // The flow must be active in the epoch.
  PacketTrain make_train(const Cohort& cohort, uint64_t flow_id, size_t epoch_index) const;

 private:
  uint64_t get_pair_fraction(uint64_t id) const { return (id + seed_) * kGoldenRatioFraction; }
  void add_samplers();
  void add_demand_cohorts(Cohort cohort, double demand_share);
  void add_event_cohorts(size_t epoch_index);
  void add_cohort(Cohort cohort, double flow_count);

  const Scenario& scenario_;
  uint64_t seed_;
  double multi_packet_share_;
  std::vector<uint32_t> packet_counts_;  // Quantiles, descending.
  std::vector<PairSampler> samplers_;    // One-way flows, connections, each surge, each flood.
  std::vector<Cohort> cohorts_;
  double exact_flow_count_ = 0;
};

}  // namespace flowstitch::testbed
