#include "router/floods/flow_history.h"

#include <algorithm>
#include <cmath>

namespace flowstitch::router {
namespace {

// A rate that doubles in each epoch still reaches 8 times its mean over this horizon.
constexpr double kHorizonEpochs = 16;
// A prefix's rate is not usual if it exceeds both this many budgets and this share of all flows.
constexpr double kMaxUsualBudgetFactor = 32;
constexpr double kMaxUsualTrafficShare = 0.5;

}  // namespace

float FlowHistory::resample_weight(float weight) {
  if (min_weight_ == 0) return weight;
  unsampled_weight_ += weight;
  const double sampled_weight = std::floor(unsampled_weight_ / min_weight_) * min_weight_;
  unsampled_weight_ -= sampled_weight;
  return static_cast<float>(sampled_weight);
}

void FlowHistory::add_flow(const SampledFlow& flow) {
  last_weight_ = flow.weight;
  total_weight_ += flow.weight;
  const float weight = resample_weight(flow.weight);
  if (weight == 0) return;
  flows_.emplace_back(flow).weight = weight;
  if (flows_.size() == kCapacity) halve_sample();
}

void FlowHistory::restore_usual_rate(const Flood& flood) {
  if (duration_ == 0) return;
  const FloodPrefix& prefix = flood.prefix;
  const double missing_rate = flood.usual_flow_count - estimate_prefix_rate(prefix);
  if (missing_rate <= 0) return;
  SampledFlow flow{{.ip_version = prefix.ip_version}, static_cast<float>(missing_rate * duration_)};
  (prefix.is_source ? flow.key.src_addr : flow.key.dst_addr) = prefix.address;
  const double last_weight = last_weight_;
  add_flow(flow);
  last_weight_ = last_weight;
}

void FlowHistory::remove_flood(const Flood& flood) {
  const double rate = estimate_prefix_rate(flood.prefix);
  if (rate <= flood.usual_flow_count) return;
  for (SampledFlow& flow : flows_) {
    if (flood.prefix.matches_flow(flow.key))
      flow.weight *= static_cast<float>(flood.usual_flow_count / rate);
  }
  std::erase_if(flows_, [](const SampledFlow& flow) { return flow.weight == 0; });
  total_weight_ = std::max(total_weight_ - (rate - flood.usual_flow_count) * duration_, 0.0);
}

double FlowHistory::estimate_usual_rate(const FloodPrefix& prefix) const {
  const double rate = estimate_prefix_rate(prefix);
  const double max_rate =
      std::max(kMaxUsualBudgetFactor * record_budget_, kMaxUsualTrafficShare * get_total_rate());
  return rate > max_rate ? 0 : rate;
}

void FlowHistory::halve_sample() {
  double total_weight = 0;
  for (const SampledFlow& flow : flows_) total_weight += flow.weight;
  min_weight_ = 2 * total_weight / kCapacity;
  unsampled_weight_ = min_weight_ / 2;
  for (SampledFlow& flow : flows_) flow.weight = resample_weight(flow.weight);
  std::erase_if(flows_, [](const SampledFlow& flow) { return flow.weight == 0; });
}

void FlowHistory::add_duration(double duration, std::span<const Flood> floods) {
  if (duration <= 0) return;
  const double new_duration = std::min(duration_ + duration, kHorizonEpochs);
  const double decay = new_duration / (duration_ + duration);
  if (duration_ > 0 && (decay < 1 || !floods.empty())) {
    for (SampledFlow& flow : flows_) {
      const bool is_withheld = std::ranges::any_of(
          floods, [&](const Flood& flood) { return flood.prefix.matches_flow(flow.key); });
      flow.weight *= static_cast<float>(is_withheld ? new_duration / duration_ : decay);
    }
    min_weight_ *= decay;
    total_weight_ *= decay;
  }
  duration_ = new_duration;
}

}  // namespace flowstitch::router
