#include "testbed/oracle/egress_sample.h"

#include <cmath>

#include "testbed/scenario/random.h"

namespace flowstitch::testbed {

// The least of exponential draws whose rates are the weights form a sample without replacement.
EgressSample::EgressSample(const Scenario& scenario, size_t egress_count, size_t epoch_index) {
  if (egress_count == 0) return;
  std::vector<double> flow_counts(scenario.topology.get_router_count());
  for (const Demand& demand : scenario.demands) flow_counts[demand.target] += demand.flow_count;
  const uint64_t seed = derive_random(scenario.seed, epoch_index);
  std::vector<std::pair<double, RouterId>> draws;
  for (size_t router = 0; router < flow_counts.size(); ++router) {
    if (flow_counts[router] <= 0) continue;
    const double draw = -std::log1p(-convert_to_share(derive_random(seed, router)));
    draws.emplace_back(draw / flow_counts[router], router);
  }
  if (draws.size() <= egress_count) return;
  std::ranges::sort(draws);
  for (const auto& draw : std::span(draws).first(egress_count)) routers_.push_back(draw.second);
  std::ranges::sort(routers_);
}

}  // namespace flowstitch::testbed
