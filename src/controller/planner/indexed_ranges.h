// The ranges of a plan by ContextId, with what assessments need of them. A plan of 1,000 routers
// has about two million ranges, so these summaries are computed once, and kept while the ranges
// last.
#pragma once

#include <memory>

#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {

class IndexedRanges {
 public:
  IndexedRanges() = default;
  IndexedRanges(const ContextGraph& graph, RangesByContext ranges);

  // Takes the ranges of `assignment`, which is fast where they equal the former ones, even in
  // another graph with the same links. Ignores contexts that `graph` lacks.
  void assign_ranges(const ContextGraph& graph, const RangeAssignment& assignment);
  // Leaves this object without contexts.
  RangesByContext take_ranges();

  const RangesByContext& get_ranges() const { return *ranges_; }
  // The next assign_ranges changes the result.
  std::shared_ptr<const RangesByContext> share_ranges() const { return ranges_; }
  // As from round_to_slices.
  const SliceMasks& get_masks() const { return masks_; }
  // The share of the hash space that each context owns.
  std::span<const double> get_widths() const { return widths_; }
  // True if the context's mask describes its ranges exactly.
  bool has_whole_slices(ContextId id) const { return has_whole_slices_[id] != 0; }
  // The share of the hash space that the context owns here, but not in `other`.
  double compute_added_width(ContextId id, const IndexedRanges& other) const;

 private:
  void resize_summaries(size_t context_count);
  void summarize_context(ContextId id);
  void renumber_contexts(const ContextGraph& graph);

  std::shared_ptr<RangesByContext> ranges_ = std::make_shared<RangesByContext>();
  SliceMasks masks_;
  std::vector<double> widths_;
  std::vector<uint8_t> has_whole_slices_;
  std::vector<ContextId> sorted_ids_;  // Of the graph of the last assign_ranges.
};

}  // namespace flowstitch::controller
