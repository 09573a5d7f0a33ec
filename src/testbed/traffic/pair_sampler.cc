#include "testbed/traffic/pair_sampler.h"

#include <numeric>

#include "common/base/huge_pages.h"

namespace flowstitch::testbed {

template <typename Value>
double PairSampler::append_columns(const std::vector<Value>& values, std::vector<double> weights,
                                   std::vector<Column<Value>>& columns) {
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
  const size_t first_column = columns.size();
  std::vector<size_t> underfull_indexes;
  std::vector<size_t> overfull_indexes;
  for (size_t index = 0; index < weights.size(); ++index) {
    columns.push_back({0, {values[index], values[index]}});
    weights[index] *= static_cast<double>(weights.size()) / total_weight;
    (weights[index] < 1 ? underfull_indexes : overfull_indexes).push_back(index);
  }
  while (!underfull_indexes.empty() && !overfull_indexes.empty()) {
    const size_t index = underfull_indexes.back();
    const size_t alias_index = overfull_indexes.back();
    underfull_indexes.pop_back();
    columns[first_column + index] = {static_cast<uint32_t>(weights[index] * UINT32_MAX),
                                     {values[index], values[alias_index]}};
    weights[alias_index] -= 1 - weights[index];
    if (weights[alias_index] < 1) {
      overfull_indexes.pop_back();
      underfull_indexes.push_back(alias_index);
    }
  }
  return total_weight;
}

PairSampler::PairSampler(std::span<const Demand> demands, RouterId source, RouterId target) {
  std::vector<Pair> pairs;
  std::vector<double> weights;
  for (const Demand& demand : demands) {
    if (demand.flow_count <= 0 || !matches_pair(demand, source, target)) continue;
    pairs.emplace_back(demand.source, demand.target);
    weights.push_back(demand.flow_count);
  }
  reserve_huge_pages(columns_, pairs.size());
  flow_count_ = append_columns(pairs, std::move(weights), columns_);
}

PairSampler::PairSampler(std::span<const Demand> demands, const SourceFactors& factors) {
  const size_t router_count = factors.front().size();
  std::vector<std::vector<Pair>> pairs(router_count);
  std::vector<std::vector<double>> weights(router_count);
  for (const Demand& demand : demands) {
    if (demand.flow_count <= 0) continue;
    pairs[demand.source].emplace_back(demand.source, demand.target);
    weights[demand.source].push_back(demand.flow_count);
  }
  reserve_huge_pages(columns_, demands.size());
  std::vector<ColumnRange> ranges;
  std::vector<std::pair<RouterId, double>> source_flow_counts;
  for (RouterId source = 0; source < router_count; ++source) {
    if (pairs[source].empty()) continue;
    ranges.emplace_back(columns_.size(), pairs[source].size());
    source_flow_counts.emplace_back(
        source, append_columns(pairs[source], std::move(weights[source]), columns_));
    flow_count_ += source_flow_counts.back().second;
  }
  source_count_ = ranges.size();
  for (const std::vector<double>& step_factors : factors) {
    std::vector<double> step_weights;
    step_weights.reserve(source_count_);
    for (const auto& [source, flow_count] : source_flow_counts) {
      step_weights.push_back(flow_count * step_factors[source]);
    }
    append_columns(ranges, std::move(step_weights), source_columns_);
  }
}

}  // namespace flowstitch::testbed
