#include "testbed/traffic/flow_scanner.h"

#include <utility>

namespace flowstitch::testbed {

FlowScanner::FlowScanner(const FlowModel& model, const FlowFilter* filter)
    : model_(model), filter_(filter), flow_ids_(kMaxScanCount), candidates_(kMaxScanCount) {
  if (filter == nullptr) return;
  for (const PairSampler& sampler : model.get_samplers()) {
    std::vector<ColumnBits>& bitmap = bitmaps_.emplace_back();
    for (size_t column = 0; column < sampler.get_column_count(); ++column) {
      for (const auto& [source, target] : sampler.get_column_pairs(column)) {
        const FlowFilter::PairScope scope = filter->get_pair_scope(source, target);
        if (scope == FlowFilter::PairScope::kNone) continue;
        bitmap.resize(sampler.get_column_count() / 64 + 1);
        const uint64_t bit = uint64_t{1} << column % 64;
        bitmap[column / 64].has_candidates |= bit;
        if (scope == FlowFilter::PairScope::kAll) bitmap[column / 64].has_routed_candidates |= bit;
      }
    }
  }
}

// Leaves the ids that pass at the start of flow_ids_ and returns their count. The loops have no
// branch on a flow.
size_t FlowScanner::filter_flow_ids(const FlowModel::Cohort& cohort, uint64_t first_id,
                                    size_t count, size_t stride) {
  const ColumnBits* bitmap = bitmaps_[cohort.sampler_index].data();
  const size_t column_count = model_.get_samplers()[cohort.sampler_index].get_column_count();
  uint64_t* flow_ids = flow_ids_.data();
  uint64_t fraction = model_.get_pair_fraction(first_id);
  const uint64_t fraction_step = model_.get_pair_fraction(first_id + stride) - fraction;
  size_t kept_count = 0;
  for (uint64_t id = first_id; count > 0; --count, id += stride, fraction += fraction_step) {
    const size_t column = scale_fraction(fraction, column_count);
    flow_ids[kept_count] = id;
    kept_count += bitmap[column / 64].has_candidates >> column % 64 & 1;
  }
  for (const uint64_t flow_id : std::span(flow_ids, std::exchange(kept_count, 0))) {
    const size_t column = scale_fraction(model_.get_pair_fraction(flow_id), column_count);
    const auto has_detour = uint64_t{filter_->has_detour(model_.get_ecmp_hash(flow_id))};
    flow_ids[kept_count] = flow_id;
    kept_count += (bitmap[column / 64].has_routed_candidates >> column % 64 | has_detour) & 1;
  }
  return kept_count;
}

std::span<const FlowScanner::Candidate> FlowScanner::scan_flows(const FlowModel::Cohort& cohort,
                                                                uint64_t first_id, size_t count,
                                                                size_t stride) {
  if (filter_ != nullptr) {
    count = filter_flow_ids(cohort, first_id, count, stride);
  } else {
    for (size_t index = 0; index < count; ++index) flow_ids_[index] = first_id + index * stride;
  }
  for (size_t index = 0; index < count; ++index) {
    candidates_[index] = {flow_ids_[index], model_.select_route(cohort, flow_ids_[index])};
  }
  return {candidates_.data(), count};
}

}  // namespace flowstitch::testbed
