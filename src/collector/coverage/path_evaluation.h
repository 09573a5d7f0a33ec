#pragma once

#include <vector>

#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_enumerator.h"

namespace flowstitch::collector {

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

// Reuses its buffers, and the contexts that a path shares with the previous one. Not thread-safe.
class PathEvaluator {
 public:
  explicit PathEvaluator(const EpochRecordings& recordings) : recordings_(recordings) {}

  // Weights each hash by the greatest retained share among its simultaneous owners on `path`, and
  // then by the least of these over the time for which the path was routed. The result is valid
  // until the next call.
  const PathEvaluation& evaluate_path(const RoutedPath& path);

 private:
  struct Hop {
    Context context;
    const ContextRecording* recording = nullptr;
    const HashSegment* segment = nullptr;  // Contains the hash that is being evaluated.
  };

  struct Weight {
    double retained_share = 0;
    RouterId router = kNoRouter;  // Whose share it is; kNoRouter if the hash has no owner.
    int64_t end_us = 0;           // Of the holding with that share.
  };

  void find_owners(const RoutedPath& path);
  Weight find_weight_at(int64_t time_us) const;
  Weight find_least_weight(std::span<const TimeInterval> intervals) const;
  size_t find_responsible_gap(const Weight& weight) const;
  void divide_unexplained_loss(const RoutedPath& path, double share);
  void add_loss(size_t gap_index, double share);

  const EpochRecordings& recordings_;
  std::vector<Hop> hops_;     // From the egress backwards.
  std::vector<Hop*> owners_;  // The hops that have a recording, from the ingress on.
  std::vector<size_t> hiding_gap_indexes_;
  PathEvaluation evaluation_;
};

}  // namespace flowstitch::collector
