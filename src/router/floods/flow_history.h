#pragma once

#include <span>
#include <vector>

#include "router/floods/flood.h"

namespace flowstitch::router {

// A new flow that stands for `weight` of them.
struct SampledFlow {
  FlowKey key;
  float weight = 0;
  uint16_t context = 0;
  bool is_owned = false;
};

// A router's usual traffic, as a weighted sample of the new flows of about the last 16 epochs. A
// sample answers for a prefix of any length, which counters for chosen prefixes cannot. Durations
// are in epochs, and rates are per epoch. Only the constructor allocates.
class FlowHistory {
 public:
  FlowHistory() { flows_.reserve(kCapacity); }

  void set_record_budget(uint32_t record_budget) { record_budget_ = record_budget; }
  void add_flow(const SampledFlow& flow);
  // The flows of `floods` were withheld in that time, so their prefixes keep their rates.
  void add_duration(double duration, std::span<const Flood> floods);
  // For a flood that an earlier process found, whose usual flows this history has never had.
  void restore_usual_rate(const Flood& flood);
  // Removes what a flood added before it was listed, which would otherwise hide its next pulse.
  void remove_flood(const Flood& flood);

  double get_duration() const { return duration_; }
  double get_total_rate() const { return duration_ > 0 ? total_weight_ / duration_ : 0; }
  // The rate that may lack a sampled flow.
  double get_resolution() const { return (min_weight_ + last_weight_) / duration_; }
  // The rate of the flows for which matches(const SampledFlow&) holds.
  double estimate_rate(const auto& matches) const {
    double weight = 0;
    for (const SampledFlow& flow : flows_) weight += matches(flow) ? flow.weight : 0;
    return weight / duration_;
  }
  double estimate_prefix_rate(const FloodPrefix& prefix) const {
    return estimate_rate([&](const SampledFlow& flow) { return prefix.matches_flow(flow.key); });
  }
  // The same, but 0 if the rate is too high for any server. That is the case if a flood was under
  // way when the history began.
  double estimate_usual_rate(const FloodPrefix& prefix) const;

 private:
  static constexpr size_t kCapacity = 2048;

  // Systematic sampling. Returns the flow's new weight, or 0 if it is not sampled.
  float resample_weight(float weight);
  void halve_sample();

  std::vector<SampledFlow> flows_;
  double record_budget_ = 0;
  double duration_ = 0;
  double total_weight_ = 0;
  double min_weight_ = 0;  // The sampling interval; 0 until the sample has been full.
  double unsampled_weight_ = 0;
  double last_weight_ = 0;
};

}  // namespace flowstitch::router
