// A cut is a set of routed contexts that every walk from an ingress to an egress crosses. Unlike a
// pattern, it may have several contexts on one path, which then record the same flows.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"
#include "controller/planner/pricing.h"

namespace flowstitch::controller {

// Each bit stands for one slice.
struct CutSlices {
  uint64_t mask = 0;  // The slices whose owners are a cut.
  // By vertex, the slices in which a walk from an ingress reaches it without crossing an owner.
  std::vector<uint64_t> upstream_masks;
};

// `masks` has the slices that each routed context owns.
CutSlices find_cut_slices(const ContextGraph& graph, std::span<const uint64_t> masks);

// Returns the cut with the least sum of `costs`, ascending. Both are indexed by routed ContextId.
// The result is empty if every cut needs a router that is not active.
Pattern find_cheapest_cut(const PlanningProblem& problem, std::span<const double> costs);

// For ranges that overlap, returns widths whose sum along each path is a lower bound on its
// coverage. The bound is exact if the owners of each slice are a cut or a pattern.
std::vector<double> compute_additive_widths(const ContextGraph& graph,
                                            const RangesByContext& ranges);

}  // namespace flowstitch::controller
