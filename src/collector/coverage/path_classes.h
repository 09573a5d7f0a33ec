// Dynamic programming over the routes to one egress router. See docs/internals/reports.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/container/node_hash_set.h>

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <tuple>
#include <vector>

#include "collector/coverage/path_evaluation.h"
#include "collector/coverage/weight_profile.h"

namespace flowstitch::collector {

// Paths between two routers that share their coverage and its causes.
struct PathClass {
  RouterId ingress = 0;
  double path_count = 0;  // It can exceed 2^64 in a grid.
  double coverage = 0;
  std::span<const PathLoss> losses;  // Valid only during the visit.
};

// Joins the paths that no later hop can tell apart, so its time does not depend on their number.
// Not thread-safe.
class PathClassifier {
 public:
  using Visitor = std::function<void(const PathClass&)>;

  // After `max_exact_class_count` classes of one egress router, it also joins unequal paths. Their
  // coverage is then a lower bound, and one of them supplies the causes.
  PathClassifier(const Timing& timing, Epoch epoch, const EpochRecordings& recordings,
                 size_t max_exact_class_count);

  // Every path of `routes` belongs to one visited class.
  void visit_classes(EgressRoutes& routes, const Visitor& visit_class);

 private:
  static constexpr uint32_t kNoSuffix = UINT32_MAX;

  // The ends of paths, from `router` to the egress. The weights omit the context of `router`, which
  // depends on the previous hop.
  struct Suffix {
    RouterId router = kNoRouter;
    RouterId next = kNoRouter;
    const StateGroup* states = nullptr;
    const WeightProfile* profile = nullptr;  // 1 while the suffix is not routed.
    uint64_t gap_digest = 0;                 // Of its contexts on routers that have a gap.
    uint32_t next_index = kNoSuffix;         // Into suffixes_. The chain is one of the paths.
    bool is_exact = true;
    double path_count = 1;
  };

  struct ProfileHash {
    size_t operator()(const WeightProfile& profile) const;
  };

  // The profile of the result may be one of profile_buffers_.
  Suffix extend_suffix(uint32_t index, RouterId previous, const StateGroup& states);
  void add_or_join_suffix(Suffix suffix);
  PathClass evaluate_suffix(const Suffix& whole_path);
  const WeightProfile& convert_recording(const ContextRecording* recording);
  const WeightProfile& get_unrouted_profile(const StateGroup& states);
  const WeightProfile* intern_profile(const WeightProfile* profile);
  const WeightProfile* compute_min_max(const WeightProfile& limit, const WeightProfile& first,
                                       const WeightProfile& second);

  const int64_t start_us_;
  const int64_t end_us_;
  const EpochRecordings& recordings_;
  const size_t max_exact_class_count_;
  ProfileCalculator calculator_;
  PathEvaluator evaluator_;
  const WeightProfile covered_ = make_covered_profile();
  absl::node_hash_map<const ContextRecording*, WeightProfile> recording_profiles_;

  // Of the current egress router.
  absl::node_hash_set<WeightProfile, ProfileHash> profiles_;
  absl::node_hash_map<const StateGroup*, WeightProfile> unrouted_profiles_;
  std::vector<Suffix> suffixes_;  // Ascending by hop count.
  // The suffixes with the greatest hop count, by router, next, states, profile and gap digest.
  absl::flat_hash_map<std::tuple<RouterId, RouterId, const void*, const void*, uint64_t>, uint32_t>
      longest_indexes_;

  std::array<WeightProfile, 2> profile_buffers_;
  std::vector<RouterId> router_buffer_;
  std::vector<PathLoss> loss_buffer_;
};

}  // namespace flowstitch::collector
