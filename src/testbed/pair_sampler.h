#pragma once

#include <span>
#include <vector>

#include "testbed/random.h"
#include "testbed/traffic.h"

namespace flowstitch {

// Draws ingress-egress pairs in proportion to their demands, in constant expected time. It inverts
// the cumulative distribution, so evenly spread fractions give nearly exact flow counts.
class PairSampler {
 public:
  // Uses the demands that match `source` and `target`. kNoRouter matches every router.
  explicit PairSampler(std::span<const Demand> demands, RouterId source = kNoRouter,
                       RouterId target = kNoRouter);

  double get_flow_count() const { return flow_count_; }

  // Requires get_flow_count() > 0.
  RouteSelector select_route(uint64_t fraction, uint32_t ecmp_hash) const {
    const auto position = static_cast<uint32_t>(fraction >> 32);
    const Pair* pair = &pairs_[first_indexes_[uint64_t{position} * first_indexes_.size() >> 32]];
    while (pair->last_position < position) ++pair;
    return {pair->source, pair->target, ecmp_hash};
  }

 private:
  struct Pair {
    uint32_t last_position = 0;
    RouterId source = 0;
    RouterId target = 0;
  };

  double flow_count_ = 0;
  std::vector<Pair> pairs_;
  std::vector<uint32_t> first_indexes_;  // Into pairs_, for equal intervals of positions.
};

}  // namespace flowstitch
