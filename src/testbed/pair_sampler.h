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

  // Both require get_flow_count() > 0.
  void prefetch_route(uint64_t fraction) const { __builtin_prefetch(find_first_pair(fraction)); }
  RouteSelector select_route(uint64_t fraction, uint32_t ecmp_hash) const {
    const Pair* pair = find_first_pair(fraction);
    while (pair->last_position < fraction >> 32) ++pair;
    return {pair->source, pair->target, ecmp_hash};
  }

 private:
  struct Pair {
    uint32_t last_position = 0;
    RouterId source = 0;
    RouterId target = 0;
  };

  const Pair* find_first_pair(uint64_t fraction) const {
    return &pairs_[first_indexes_[(fraction >> 32) * first_indexes_.size() >> 32]];
  }

  double flow_count_ = 0;
  std::vector<Pair> pairs_;
  std::vector<uint32_t> first_indexes_;  // Into pairs_, for equal intervals of positions.
};

}  // namespace flowstitch
