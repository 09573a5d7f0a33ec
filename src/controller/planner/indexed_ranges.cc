#include "controller/planner/indexed_ranges.h"

#include "common/base/hash_ranges.h"
#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {

IndexedRanges::IndexedRanges(const ContextGraph& graph, RangesByContext ranges) {
  *ranges_ = std::move(ranges);
  resize_summaries(ranges_->size());
  visit_indexes(graph.get_threads(), ranges_->size(), [&](size_t id) { summarize_context(id); });
}

void IndexedRanges::resize_summaries(size_t context_count) {
  ranges_->resize(context_count);
  masks_.resize(context_count);
  widths_.resize(context_count);
  has_whole_slices_.resize(context_count, 1);
}

void IndexedRanges::summarize_context(ContextId id) {
  uint64_t hash_count = 0;
  uint64_t bound_bits = 0;
  const HashRanges& ranges = (*ranges_)[id];
  for (const auto& [begin, end] : ranges) {
    hash_count += end - begin;
    bound_bits |= begin | end;
  }
  masks_[id] = round_to_slices(ranges);
  widths_[id] = static_cast<double>(hash_count) / kHashSpaceSize;
  has_whole_slices_[id] = bound_bits % kHashesPerSlice == 0;
}

// A route change renumbers the contexts, but keeps their order by Context::pack().
void IndexedRanges::renumber_contexts(const ContextGraph& graph) {
  const std::span<const ContextId> ids = graph.get_sorted_ids();
  if (std::ranges::equal(ids, sorted_ids_)) return;
  IndexedRanges renumbered;
  renumbered.resize_summaries(ids.size());
  visit_indexes(graph.get_threads(), std::min(ids.size(), sorted_ids_.size()), [&](size_t index) {
    const ContextId former_id = sorted_ids_[index];
    (*renumbered.ranges_)[ids[index]] = std::move((*ranges_)[former_id]);
    renumbered.masks_[ids[index]] = masks_[former_id];
    renumbered.widths_[ids[index]] = widths_[former_id];
    renumbered.has_whole_slices_[ids[index]] = has_whole_slices_[former_id];
  });
  renumbered.sorted_ids_.assign(ids.begin(), ids.end());
  *this = std::move(renumbered);
}

void IndexedRanges::assign_ranges(const ContextGraph& graph, const RangeAssignment& assignment) {
  renumber_contexts(graph);
  RangesByContext& ranges = *ranges_;
  std::vector<uint8_t> is_listed(ranges.size());
  visit_indexes(graph.get_threads(), assignment.size(), [&](size_t index) {
    const ContextId id = graph.find_context(assignment[index].context);
    if (id == kNoContext) return;
    is_listed[id] = 1;
    if (ranges[id] == assignment[index].ranges) return;
    ranges[id] = assignment[index].ranges;
    summarize_context(id);
  });
  visit_indexes(graph.get_threads(), ranges.size(), [&](size_t id) {
    if (is_listed[id] != 0 || ranges[id].empty()) return;
    ranges[id].clear();
    summarize_context(id);
  });
}

RangesByContext IndexedRanges::take_ranges() {
  RangesByContext ranges = std::move(*ranges_);
  *this = {};
  return ranges;
}

double IndexedRanges::compute_added_width(ContextId id, const IndexedRanges& other) const {
  if (has_whole_slices(id) && other.has_whole_slices(id))
    return static_cast<double>((masks_[id] & ~other.masks_[id]).count_slices()) / kSliceCount;
  const HashRanges& ranges = (*ranges_)[id];
  const HashRanges& other_ranges = other.get_ranges()[id];
  return ranges == other_ranges ? 0 : compute_hash_share(subtract_ranges(ranges, other_ranges));
}

}  // namespace flowstitch::controller
