// A cut is a set of routed contexts that every walk from an ingress to an egress crosses. Unlike a
// pattern, it may have several contexts on one path, which then record the same flows.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/pricing.h"
#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {

struct CutSlices {
  SliceMask mask;  // The slices whose owners are a cut.
  // By vertex, the slices in which a walk from an ingress reaches it without crossing an owner.
  SliceMasks upstream_masks;
};

// `masks` has the slices that each context owns. Walks use no context beyond its end.
CutSlices find_cut_slices(const ContextGraph& graph, std::span<const SliceMask> masks);

// True if a walk, spare contexts included, reaches an exit without crossing an owner of some hash.
bool has_uncovered_walk(const ContextGraph& graph, const RangesByContext& ranges);

// Returns the cut with the least sum of `costs`, ascending. Both are indexed by routed ContextId.
// The result is empty if every cut needs a router that is not active.
Pattern find_cheapest_cut(const PlanningProblem& problem, std::span<const double> costs);

// By routed context. Their sum along each path is a lower bound on its coverage.
struct AdditiveWidths {
  std::vector<double> widths;
  bool is_exact = true;  // The owners of each slice are a cut or a pattern.
};

// For ranges that overlap.
AdditiveWidths compute_additive_widths(const ContextGraph& graph, const RangesByContext& ranges);

}  // namespace flowstitch::controller
