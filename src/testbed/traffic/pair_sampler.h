#pragma once

#include <array>
#include <span>
#include <vector>

#include "testbed/scenario/random.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// Draws ingress-egress pairs in proportion to their demands by Walker's alias method, which takes
// one memory access and no branch.
class PairSampler {
 public:
  // Uses the demands that match `source` and `target`. kNoRouter matches every router.
  explicit PairSampler(std::span<const Demand> demands, RouterId source = kNoRouter,
                       RouterId target = kNoRouter);

  double get_flow_count() const { return flow_count_; }

  // A fraction selects the column scale_fraction(fraction, get_column_count()), and one of its
  // pairs.
  size_t get_column_count() const { return columns_.size(); }
  std::span<const std::pair<RouterId, RouterId>> get_column_pairs(size_t index) const {
    return columns_[index].pairs;
  }

  // Requires get_flow_count() > 0.
  RouteSelector select_route(uint64_t fraction, uint32_t ecmp_hash) const {
    const Column& column = columns_[scale_fraction(fraction, columns_.size())];
    const auto [source, target] =
        column.pairs[fraction * columns_.size() >> 32 >= column.threshold];
    return {source, target, ecmp_hash};
  }

 private:
  struct Column {
    uint32_t threshold = 0;  // The share of pairs[0] in this column, times 2^32.
    std::array<std::pair<RouterId, RouterId>, 2> pairs;
  };

  double flow_count_ = 0;
  std::vector<Column> columns_;
};

}  // namespace flowstitch::testbed
