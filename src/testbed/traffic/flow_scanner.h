#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/flow_filter.h"
#include "testbed/traffic/flow_model.h"

namespace flowstitch::testbed {

// Finds the flows whose pairs may pass a worker's routers. Another connection costs a few
// multiplications and a lookup in a bitmap that fits the CPU cache.
class FlowScanner {
 public:
  static constexpr size_t kMaxScanCount = 1024;

  struct Candidate {
    uint64_t flow_id = 0;
    RouteSelector selector;
  };

  // Every flow is a candidate if `filter` is null. Both must outlive the scanner.
  FlowScanner(const FlowModel& model, const FlowFilter* filter);

  bool has_candidates(const FlowModel::Cohort& cohort) const {
    return filter_ == nullptr || !bitmaps_[cohort.sampler_index].empty();
  }

  // Scans `count` connections of `cohort` from `first_id` on, whose ids are `stride` apart.
  // Requires has_candidates and count <= kMaxScanCount. The result is valid until the next call.
  std::span<const Candidate> scan_connections(const FlowModel::Cohort& cohort, uint64_t first_id,
                                              size_t count, size_t stride);

 private:
  // One bit for each of 64 columns of a PairSampler.
  struct ColumnBits {
    uint64_t has_candidates = 0;
    uint64_t has_routed_candidates = 0;  // Not only detours.
  };

  struct ScannedConnection {
    uint64_t id = 0;
    PairSampler::Draw draw;
  };

  std::vector<ColumnBits> compute_bitmap(const FlowModel::Cohort& cohort) const;
  size_t filter_connections(const FlowModel::Cohort& cohort, size_t count);
  size_t filter_candidates(size_t count);

  const FlowModel& model_;
  const FlowFilter* filter_;
  std::vector<std::vector<ColumnBits>> bitmaps_;  // By sampler. Empty if no bit is set.
  std::vector<ScannedConnection> connections_;
  std::vector<Candidate> candidates_;
};

}  // namespace flowstitch::testbed
