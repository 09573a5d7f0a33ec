#pragma once

#include <vector>

#include "coverage/epoch_recordings.h"
#include "coverage/path_enumerator.h"

namespace flowstitch {

// The gap index of hashes that no context of a path owned.
inline constexpr size_t kUnassignedGapIndex = SIZE_MAX;

struct PathLoss {
  size_t gap_index = 0;  // Into EpochRecordings::gaps.
  double share = 0;
};

struct PathEvaluation {
  double coverage = 0;
  HashRanges uncovered_ranges;   // The hashes that, at some instant, no context was recording.
  std::vector<PathLoss> losses;  // At most one per gap. Their shares total 1 - coverage.
};

// Weights each hash by the greatest retained share among its simultaneous owners on `path`, and
// then by the least of these over the time for which the path was routed.
PathEvaluation evaluate_path(const EpochRecordings& recordings, const RoutedPath& path);

}  // namespace flowstitch
