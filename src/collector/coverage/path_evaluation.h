#pragma once

#include <span>
#include <vector>

#include "collector/coverage/context_index.h"

namespace flowstitch::collector {

struct PathCoverage {
  double coverage = 0;
  uint32_t worst_time = 0;     // The first critical time with that coverage.
  uint32_t segment_count = 0;  // Of all its contexts.
};

// Adds up the masses of a path's contexts from the egress backwards, and subtracts those of their
// overlaps. Paths with a common suffix share its sums. Not thread-safe.
class SuffixStack {
 public:
  explicit SuffixStack(const ContextIndex& index);

  // Keeps the last `kept_count` hops, and puts `added` before them, which may be null. No hop may
  // be put before an ingress.
  void push_hop(size_t kept_count, const IndexedContext* added, bool is_ingress);

  // At each instant, a hash has the greatest retained share among the hops. The coverage is the
  // mean over all hashes at the worst instant within `intervals`.
  PathCoverage evaluate_hops(std::span<const TimeInterval> intervals);

 private:
  // The sums of a path's last hops.
  struct Suffix {
    uint32_t owner_count = 0;
    uint32_t term_count = 0;
    uint32_t segment_count = 0;
    Mass constant_mass = 0;
  };

  // A hop that holds any hash.
  struct Owner {
    const IndexedContext* context = nullptr;
    SliceMask united_mask{};  // Of this owner and the later ones.
  };

  // The hashes within which the added context can overlap an owner.
  struct SharedHashes {
    const IndexedContext* owner = nullptr;
    uint32_t first_hash = 0;
    uint32_t last_hash = 0;
  };

  // The intersection of a tile of the added context with one of an owner.
  struct Overlap {
    Rectangle area;
    const Tile* added_tile = nullptr;
    Share owner_share = 0;
  };

  void subtract_overlaps(const IndexedContext& added, uint32_t owner_count);
  void subtract_nested_overlaps(const IndexedContext& added, std::span<const SharedHashes> shared);
  // Subtracts the parts of `area` that none of the `dominant` overlaps contains.
  void subtract_visible_area(const Rectangle& area, Share share, std::span<const Overlap> dominant);
  void add_term(const MassTerm& term);
  PathCoverage find_worst_time();
  // `changed_times` are ascending, include every time of a term, and go on beyond the last time.
  PathCoverage find_worst_time_among(const auto& changed_times) const;

  const ContextIndex& index_;

  // These are stacks, from the egress backwards. Only the counts of the last suffix are in use.
  size_t hop_count_ = 0;
  std::vector<Suffix> suffixes_;  // By hop count.
  std::vector<Owner> owners_;
  std::vector<MassTerm> terms_;
  uint32_t term_count_ = 0;

  // The sum of terms_, as the difference from the preceding critical time.
  std::vector<Mass> mass_changes_;
  std::vector<uint64_t> changed_time_bits_;  // Zero between two paths.
  std::vector<uint32_t> changed_times_;

  std::vector<TimeInterval> routed_intervals_;
  std::vector<TimeRange> routed_times_;
  std::vector<SharedHashes> shared_hashes_;
  std::vector<Overlap> overlaps_;
};

// Keeps the hops that a path shares with the end of the previous one. Not thread-safe.
class PathEvaluator {
 public:
  explicit PathEvaluator(const ContextIndex& index) : index_(index), suffixes_(index) {}

  PathCoverage evaluate_path(const RoutedPath& path);

 private:
  const ContextIndex& index_;
  SuffixStack suffixes_;
  std::vector<RouterId> previous_routers_;
};

}  // namespace flowstitch::collector
