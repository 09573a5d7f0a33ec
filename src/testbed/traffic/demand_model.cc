#include "testbed/traffic/demand_model.h"

#include <cmath>

namespace flowstitch::testbed {

SourceFactors draw_source_factors(const Scenario& scenario) {
  constexpr double kBurstCorrelation = 0.5;  // Between consecutive steps.
  constexpr double kDriftEpochCount = 20;    // The time constant of the return to the demands.
  constexpr double kDriftCorrelation = 1 - 1 / (kDriftEpochCount * kDemandStepsPerEpoch);
  const double burst_deviation =
      scenario.burstiness * std::sqrt(1 - kBurstCorrelation * kBurstCorrelation);
  const double drift_deviation = scenario.drift_per_epoch / std::sqrt(kDemandStepsPerEpoch);
  RandomSequence random(scenario.derive_seed(RandomStream::kDemandFactors));
  const size_t router_count = scenario.topology.get_router_count();
  std::vector<double> bursts(router_count);
  std::vector<double> drifts(router_count);
  SourceFactors factors(std::min(scenario.epoch_count + 1, kMaxDemandEpochCount) *
                        kDemandStepsPerEpoch);
  for (std::vector<double>& step_factors : factors) {
    for (size_t router = 0; router < router_count; ++router) {
      bursts[router] = kBurstCorrelation * bursts[router] + random.draw_normal(burst_deviation);
      drifts[router] = kDriftCorrelation * drifts[router] + random.draw_normal(drift_deviation);
      step_factors.push_back(std::exp(bursts[router] + drifts[router]));
    }
  }
  return factors;
}

SplitDemands split_demands(const Scenario& scenario) {
  SplitDemands split{scenario.demands};
  if (scenario.bidirectional_share == 0) return split;
  const size_t router_count = scenario.topology.get_router_count();
  std::vector<double> flow_counts(router_count * router_count);
  for (const Demand& demand : scenario.demands) {
    flow_counts[demand.source * router_count + demand.target] += demand.flow_count;
  }
  for (Demand& demand : split.one_way) {
    if (demand.flow_count <= 0) continue;
    const double reverse_ratio = flow_counts[demand.target * router_count + demand.source] /
                                 flow_counts[demand.source * router_count + demand.target];
    const double flow_count =
        demand.flow_count * scenario.bidirectional_share * std::min(1.0, reverse_ratio);
    split.connections.push_back({demand.source, demand.target, flow_count});
    demand.flow_count -= flow_count;
  }
  return split;
}

}  // namespace flowstitch::testbed
