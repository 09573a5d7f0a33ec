#pragma once

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "testbed/scenario/random.h"
#include "testbed/traffic/traffic.h"

namespace flowstitch::testbed {

// Factors of the demands, by time step and then by the RouterId of the source.
using SourceFactors = std::vector<std::vector<double>>;

// Draws ingress-egress pairs in proportion to their demands by Walker's alias method, which takes
// one memory access and no branch.
class PairSampler {
 public:
  using Pair = std::pair<RouterId, RouterId>;

  // A column of the table, and a position in it that selects one of its two pairs.
  struct Draw {
    uint32_t column = 0;
    uint32_t position = 0;
  };

  // Uses the demands that match `source` and `target`. kNoRouter matches every router.
  explicit PairSampler(std::span<const Demand> demands, RouterId source = kNoRouter,
                       RouterId target = kNoRouter);
  // Draws a source by the factors of a time step, and then one of its demands.
  PairSampler(std::span<const Demand> demands, const SourceFactors& factors);

  double get_flow_count() const { return flow_count_; }
  size_t get_column_count() const { return columns_.size(); }
  std::span<const Pair> get_column_pairs(size_t index) const { return columns_[index].values; }

  // Requires get_flow_count() > 0. Without factors, `step` is unused and evenly spread fractions
  // give evenly spread pairs. With factors, the draws are independent.
  Draw draw_column(uint64_t fraction, size_t step = 0) const {
    if (source_count_ == 0) return scale_to_column(fraction, columns_.size());
    const uint64_t random = mix_bits(~fraction);
    const Draw source_draw = scale_to_column(random, source_count_);
    const auto [first, count] =
        source_columns_[step * source_count_ + source_draw.column].select_value(
            source_draw.position);
    const Draw draw = scale_to_column(std::rotl(random, 32), count);
    return {first + draw.column, draw.position};
  }
  RouteSelector select_route(Draw draw, uint32_t ecmp_hash) const {
    const auto [source, target] = columns_[draw.column].select_value(draw.position);
    return {source, target, ecmp_hash};
  }
  void prefetch_column(Draw draw) const { __builtin_prefetch(&columns_[draw.column]); }

 private:
  template <typename Value>
  struct Column {
    uint32_t threshold = 0;  // The share of values[0] in this column, times 2^32.
    std::array<Value, 2> values;

    Value select_value(uint32_t position) const { return values[position >= threshold]; }
  };

  using ColumnRange = std::pair<uint32_t, uint32_t>;  // The first column and the count.

  static Draw scale_to_column(uint64_t fraction, size_t count) {
    return {static_cast<uint32_t>(scale_fraction(fraction, count)),
            static_cast<uint32_t>(fraction * count >> 32)};
  }
  // Appends one column per value, and returns the sum of the weights.
  template <typename Value>
  static double append_columns(const std::vector<Value>& values, std::vector<double> weights,
                               std::vector<Column<Value>>& columns);

  double flow_count_ = 0;
  std::vector<Column<Pair>> columns_;
  size_t source_count_ = 0;                          // 0 without factors.
  std::vector<Column<ColumnRange>> source_columns_;  // source_count_ for each step.
};

}  // namespace flowstitch::testbed
