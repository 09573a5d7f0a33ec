// The loops over flows have no branch on a flow, so that their cache misses overlap.
#include "testbed/traffic/flow_scanner.h"

#include <utility>

namespace flowstitch::testbed {

FlowScanner::FlowScanner(const FlowModel& model, const FlowFilter* filter)
    : model_(model),
      filter_(filter),
      bitmaps_(model.get_sampler_count()),
      connections_(kMaxScanCount),
      candidates_(2 * kMaxScanCount) {
  if (filter == nullptr) return;
  std::vector<bool> computed_flags(bitmaps_.size());
  for (const FlowModel::Cohort& cohort : model.get_cohorts()) {
    if (computed_flags[cohort.sampler_index]) continue;
    computed_flags[cohort.sampler_index] = true;
    bitmaps_[cohort.sampler_index] = compute_bitmap(cohort);
  }
}

std::vector<FlowScanner::ColumnBits> FlowScanner::compute_bitmap(
    const FlowModel::Cohort& cohort) const {
  const PairSampler& sampler = model_.get_sampler(cohort);
  std::vector<ColumnBits> bitmap;
  for (size_t column = 0; column < sampler.get_column_count(); ++column) {
    auto scope = FlowFilter::PairScope::kNone;
    for (const auto& [source, target] : sampler.get_column_pairs(column)) {
      scope = std::max(scope, filter_->get_pair_scope(source, target));
      if (cohort.is_bidirectional) scope = std::max(scope, filter_->get_pair_scope(target, source));
    }
    if (scope == FlowFilter::PairScope::kNone) continue;
    bitmap.resize(sampler.get_column_count() / 64 + 1);
    const uint64_t bit = uint64_t{1} << column % 64;
    bitmap[column / 64].has_candidates |= bit;
    if (scope == FlowFilter::PairScope::kAll) bitmap[column / 64].has_routed_candidates |= bit;
  }
  return bitmap;
}

// Moves those of the first `count` of connections_ that pass to its start, and returns their count.
size_t FlowScanner::filter_connections(const FlowModel::Cohort& cohort, size_t count) {
  const ColumnBits* bitmap = bitmaps_[cohort.sampler_index].data();
  ScannedConnection* connections = connections_.data();
  for (const ScannedConnection connection : std::span(connections, std::exchange(count, 0))) {
    const uint32_t column = connection.draw.column;
    connections[count] = connection;
    count += bitmap[column / 64].has_candidates >> column % 64 & 1;
  }
  for (const ScannedConnection connection : std::span(connections, std::exchange(count, 0))) {
    const uint32_t column = connection.draw.column;
    const uint64_t flow_id = cohort.get_first_flow_id(connection.id);
    uint64_t passes = bitmap[column / 64].has_routed_candidates >> column % 64;
    passes |= uint64_t{filter_->has_detour(model_.get_ecmp_hash(flow_id))};
    if (cohort.is_bidirectional) {
      passes |= uint64_t{filter_->has_detour(model_.get_ecmp_hash(flow_id + 1))};
    }
    connections[count] = connection;
    count += passes & 1;
  }
  return count;
}

// The same for candidates_, whose exact pairs are known.
size_t FlowScanner::filter_candidates(size_t count) {
  Candidate* candidates = candidates_.data();
  for (const Candidate candidate : std::span(candidates, std::exchange(count, 0))) {
    candidates[count] = candidate;
    count += filter_->may_pass_in_any_period(candidate.selector);
  }
  return count;
}

std::span<const FlowScanner::Candidate> FlowScanner::scan_connections(
    const FlowModel::Cohort& cohort, uint64_t first_id, size_t count, size_t stride) {
  for (size_t index = 0; index < count; ++index) {
    const uint64_t id = first_id + index * stride;
    connections_[index] = {id, model_.draw_column(cohort, id)};
  }
  if (filter_ != nullptr) count = filter_connections(cohort, count);
  const PairSampler& sampler = model_.get_sampler(cohort);
  const std::span connections(connections_.data(), std::exchange(count, 0));
  for (const ScannedConnection& connection : connections) sampler.prefetch_column(connection.draw);
  for (const auto& [connection_id, draw] : connections) {
    const uint64_t flow_id = cohort.get_first_flow_id(connection_id);
    const RouteSelector selector = sampler.select_route(draw, model_.get_ecmp_hash(flow_id));
    candidates_[count++] = {flow_id, selector};
    if (!cohort.is_bidirectional) continue;
    candidates_[count++] = {flow_id + 1,
                            {selector.target, selector.source, model_.get_ecmp_hash(flow_id + 1)}};
  }
  return {candidates_.data(), filter_ != nullptr ? filter_candidates(count) : count};
}

}  // namespace flowstitch::testbed
