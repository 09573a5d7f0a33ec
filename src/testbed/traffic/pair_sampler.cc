#include "testbed/traffic/pair_sampler.h"

namespace flowstitch::testbed {

PairSampler::PairSampler(std::span<const Demand> demands, RouterId source, RouterId target) {
  std::vector<double> weights;
  for (const Demand& demand : demands) {
    if (demand.flow_count > 0 && matches_pair(demand, source, target)) {
      flow_count_ += demand.flow_count;
      weights.push_back(demand.flow_count);
      columns_.emplace_back().pairs.fill({demand.source, demand.target});
    }
  }
  std::vector<size_t> underfull_indexes;
  std::vector<size_t> overfull_indexes;
  for (size_t index = 0; index < weights.size(); ++index) {
    weights[index] *= static_cast<double>(weights.size()) / flow_count_;
    (weights[index] < 1 ? underfull_indexes : overfull_indexes).push_back(index);
  }
  while (!underfull_indexes.empty() && !overfull_indexes.empty()) {
    const size_t index = underfull_indexes.back();
    const size_t alias_index = overfull_indexes.back();
    underfull_indexes.pop_back();
    columns_[index].threshold = static_cast<uint32_t>(weights[index] * UINT32_MAX);
    columns_[index].pairs[1] = columns_[alias_index].pairs[0];
    weights[alias_index] -= 1 - weights[index];
    if (weights[alias_index] < 1) {
      overfull_indexes.pop_back();
      underfull_indexes.push_back(alias_index);
    }
  }
}

}  // namespace flowstitch::testbed
