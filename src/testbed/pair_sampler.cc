#include "testbed/pair_sampler.h"

namespace flowstitch {

PairSampler::PairSampler(std::span<const Demand> demands, RouterId source, RouterId target) {
  std::vector<double> cumulative_counts;
  for (const Demand& demand : demands) {
    if (demand.flow_count > 0 && (source == kNoRouter || source == demand.source) &&
        (target == kNoRouter || target == demand.target)) {
      flow_count_ += demand.flow_count;
      cumulative_counts.push_back(flow_count_);
      pairs_.push_back({0, demand.source, demand.target});
    }
  }
  for (size_t index = 0; index < pairs_.size(); ++index) {
    const auto position =
        static_cast<uint32_t>(cumulative_counts[index] / flow_count_ * UINT32_MAX);
    pairs_[index].last_position = position;
    first_indexes_.resize((uint64_t{position} * pairs_.size() >> 32) + 1,
                          static_cast<uint32_t>(index));
  }
}

}  // namespace flowstitch
