// Bounds for an egress router with too many paths to evaluate them one by one. See
// docs/internals/reports.md.
#pragma once

#include <vector>

#include "collector/coverage/path_losses.h"

namespace flowstitch::collector {

// Paths from one ingress router.
struct PathClass {
  RouterId ingress = 0;
  double path_count = 0;  // It can exceed 2^64 in a grid.
  // Lower bounds. Both are 1 exactly if every path is fully covered.
  double min_coverage = 0;
  double mean_coverage = 0;
  std::vector<PathLoss> losses;  // Their shares total 1 - mean_coverage.
};

// Divides the paths to the selected egress router of `paths` into classes. It joins only suffixes
// with equal shares until it has formed `max_exact_class_count` classes, and the bounds are exact
// until then. Afterwards, it forms two classes per link, hop count and group of states.
std::vector<PathClass> classify_paths(const ContextIndex& index, PathEnumerator& paths,
                                      size_t max_exact_class_count);

}  // namespace flowstitch::collector
