#pragma once

#include <span>
#include <vector>

#include "collector/coverage/context_index.h"

namespace flowstitch::collector {

struct PathLoss {
  uint32_t gap_index = 0;  // Into EpochRecordings::gaps, or ContextIndex::get_unassigned_gap_index.
  double share = 0;
};

// Adds `share` to the loss of `gap_index`.
void add_loss(uint32_t gap_index, double share, std::vector<PathLoss>& losses);
// Divides `share` equally among `hiding_gap_indexes`, or else charges it to the unassigned gap.
void add_unexplained_loss(const ContextIndex& index, std::span<const uint32_t> hiding_gap_indexes,
                          double share, std::vector<PathLoss>& losses);

// The hashes that no context of `path` was recording at some instant at which it was routed.
HashRanges find_uncovered_ranges(const ContextIndex& index, const RoutedPath& path);

// Adds up the masses of a path's contexts, and subtracts those of their overlaps. It keeps the hops
// that a path shares with the end of the previous one, so an enumeration from the egress backwards
// costs about two contexts per path. Not thread-safe.
class PathEvaluator {
 public:
  explicit PathEvaluator(const ContextIndex& index);

  // At each instant, a hash has the greatest retained share among the contexts of `path`. Returns
  // the mean over all hashes at the worst instant at which the path was routed.
  double compute_coverage(const RoutedPath& path);

  // The causes at the worst instant of the last evaluated path, at most one per gap. Their shares
  // total 1 - coverage. The result is valid until the next call.
  std::span<const PathLoss> list_losses();

 private:
  struct Hop {
    Context context;
    // The sizes of owners_, terms_ and hiding_gap_indexes_ without this hop.
    uint32_t owner_count = 0;
    uint32_t term_count = 0;
    uint32_t hiding_gap_count = 0;
  };

  // The intersection of a tile of the added context with a tile of a later hop.
  struct Overlap {
    Rectangle area;
    const Tile* added_tile = nullptr;
    const Tile* owner_tile = nullptr;
    uint32_t owner_index = 0;
  };

  void set_path(const RoutedPath& path);
  void remove_hops(size_t kept_count);
  void add_hop(const Context& context);
  void find_overlaps(const IndexedContext& added, std::span<const uint32_t> shared_words);
  void add_overlaps(const IndexedContext& added, uint32_t owner_index, uint32_t first_hash,
                    uint32_t last_hash);
  void subtract_overlaps();
  // Subtracts the parts of `area` that none of the `dominant` overlaps contains.
  void subtract_visible_area(const Rectangle& area, const Tile& tile,
                             std::span<const Overlap> dominant);
  void add_term(const MassTerm& term);
  void add_mass_change(uint32_t time, Mass change);
  void find_worst_time();

  const ContextIndex& index_;
  const size_t mask_word_count_;

  // These are stacks, from the egress backwards.
  std::vector<Hop> hops_;
  std::vector<const IndexedContext*> owners_;  // The hops that have tiles.
  std::vector<uint64_t> united_masks_;  // For each count of owners, the union of their masks.
  std::vector<MassTerm> terms_;
  std::vector<uint32_t> hiding_gap_indexes_;

  // The sum of terms_, as the difference from the preceding critical time.
  std::vector<Mass> mass_changes_;
  std::vector<uint64_t> changed_time_bits_;  // Where mass_changes_ is not 0.

  std::vector<TimeInterval> routed_intervals_;
  std::vector<TimeRange> routed_times_;
  uint32_t worst_time_ = 0;
  Mass worst_mass_ = 0;

  std::vector<uint32_t> shared_words_;
  std::vector<Overlap> overlaps_;
  std::vector<Mass> lost_masses_;  // By gap index. All are 0 between calls.
  std::vector<PathLoss> losses_;
};

}  // namespace flowstitch::collector
