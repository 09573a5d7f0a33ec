// Weights in [0, 1] as step functions of the flow hash and of the time within one epoch.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <tuple>
#include <utility>
#include <vector>

#include "collector/coverage/context_recording.h"

namespace flowstitch::collector {

// Identifies a function of time within one ProfileCalculator. Equal functions have equal ids.
using TimelineId = uint32_t;
inline constexpr TimelineId kAlwaysZero = 0;
inline constexpr TimelineId kAlwaysOne = 1;

struct ProfileSegment {
  uint32_t last_hash = UINT32_MAX;  // The segment begins after the last hash of its predecessor.
  TimelineId timeline = kAlwaysZero;

  bool operator==(const ProfileSegment&) const = default;

  template <typename Hasher>
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil requires this name.
  friend Hasher AbslHashValue(Hasher hasher, const ProfileSegment& segment) {
    return Hasher::combine(std::move(hasher), uint64_t{segment.last_hash} << 32 | segment.timeline);
  }
};

// The segments partition the hash space, and adjacent ones have different timelines.
using WeightProfile = std::vector<ProfileSegment>;

inline WeightProfile make_covered_profile() { return {{UINT32_MAX, kAlwaysOne}}; }

// Arithmetic on profiles. It stores each timeline once and caches results. Not thread-safe.
class ProfileCalculator {
 public:
  // Only `hashes` are examined: the next two functions give all others the weight 1.
  ProfileCalculator(const Timing& timing, Epoch epoch, HashRange hashes = {0, kHashSpaceSize});

  // The retained share of the holdings, and 0 outside them.
  WeightProfile convert_recording(const ContextRecording& recording);
  WeightProfile make_unowned_profile() { return convert_recording({{{kHashSpaceSize}}}); }

  // Sets `result` to min(limit, max(first, second)) at each hash and time.
  void compute_min_max(const WeightProfile& limit, const WeightProfile& first,
                       const WeightProfile& second, WeightProfile& result);

  // Gives each hash its least weight at all times.
  WeightProfile remove_time(const WeightProfile& profile);
  // The mean over all hashes of the least weight at any time.
  double compute_coverage(const WeightProfile& profile) const;
  // Whether the weight is 0 for some hash at some time.
  bool has_unowned_hash(const WeightProfile& profile) const;

 private:
  // The end time and weight of each step. Adjacent weights differ, and the last step ends with the
  // epoch.
  using Timeline = std::vector<std::pair<int64_t, double>>;

  enum class Operation { kMin, kMax };

  TimelineId find_or_add_timeline(const Timeline& timeline);
  TimelineId convert_holding(const Holding& holding);
  template <Operation operation>
  TimelineId combine_timelines(TimelineId left, TimelineId right);
  TimelineId merge_steps(Operation operation, const Timeline& left, const Timeline& right);

  int64_t start_us_;
  int64_t end_us_;
  HashRange hashes_;
  absl::node_hash_map<Timeline, TimelineId> ids_;
  // Both are indexed by TimelineId.
  std::vector<const Timeline*> timelines_;
  std::vector<double> min_weights_;
  absl::flat_hash_map<std::tuple<int64_t, int64_t, double>, TimelineId> holding_timelines_;
  absl::flat_hash_map<std::pair<TimelineId, TimelineId>, TimelineId> min_results_;
  absl::flat_hash_map<std::pair<TimelineId, TimelineId>, TimelineId> max_results_;
};

}  // namespace flowstitch::collector
