// Path coverage by dynamic programming over the routes to each target. `widths` is the share of
// the hash space that each routed context owns; a path's coverage is the sum over its contexts.
#pragma once

#include <span>
#include <vector>

#include "controller/planner/context_graph.h"

namespace flowstitch::controller {

struct CoveredPath {
  double coverage = 0;
  std::vector<ContextId> contexts;  // From ingress to egress.
};

// Returns 1 if there is no path.
double compute_min_coverage(const ContextGraph& graph, std::span<const double> widths);

// Returns the worst path of up to `max_count` router pairs whose coverage is below `threshold`.
// The first is the worst of all; the others are chosen to have different sources and targets.
std::vector<CoveredPath> find_worst_paths(const ContextGraph& graph, std::span<const double> widths,
                                          double threshold, size_t max_count);

// Gives each path the weight exp(-coverage / scale), and returns for each routed context the share
// of all weights that passes through it. That is the gradient of a soft minimum over all paths and
// the constant `cap`.
std::vector<double> compute_soft_minimum_gradient(const ContextGraph& graph,
                                                  std::span<const double> widths, double cap,
                                                  double scale);

}  // namespace flowstitch::controller
