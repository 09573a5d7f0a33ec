// The causes of a path's shortfall.
#pragma once

#include <span>
#include <vector>

#include "collector/coverage/context_index.h"

namespace flowstitch::collector {

struct PathLoss {
  uint32_t gap_index = 0;  // Into EpochRecordings::gaps, or ContextIndex::get_unassigned_gap_index.
  double share = 0;
};

// Reuses its buffers. Not thread-safe.
class LossFinder {
 public:
  explicit LossFinder(const ContextIndex& index) : index_(index) {}

  // Both return at most one loss per gap, which total 1 - coverage at the critical time `time`. The
  // result is valid until the next call.
  std::span<const PathLoss> find_path_losses(const RoutedPath& path, uint32_t time);
  // A hash without a tile is divided among `hiding_gap_indexes`, or else is unassigned.
  std::span<const PathLoss> find_tiling_losses(const Tiling& tiles,
                                               std::span<const uint32_t> hiding_gap_indexes,
                                               uint32_t time);

 private:
  void add_tiles(std::span<const Tile> tiles, uint32_t time);
  // Charges each hash to the gap of the first added tile among those with the greatest share.
  std::span<const PathLoss> charge_hashes(std::span<const uint32_t> hiding_gap_indexes);
  void add_loss(uint32_t gap_index, double share);

  const ContextIndex& index_;
  std::vector<const Tile*> tiles_;
  std::vector<uint64_t> sort_keys_;     // The first hash and the index of each of tiles_.
  std::vector<uint32_t> open_indexes_;  // Into tiles_.
  std::vector<uint32_t> hiding_gap_indexes_;
  std::vector<PathLoss> losses_;
};

// The hashes that no context of `path` was recording at some instant at which it was routed.
HashRanges find_uncovered_ranges(const ContextIndex& index, const RoutedPath& path);

}  // namespace flowstitch::collector
