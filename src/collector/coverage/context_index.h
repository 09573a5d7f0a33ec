// The recordings of all contexts of one epoch, in the form in which paths are evaluated.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/coverage/bit_ranges.h"
#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_enumerator.h"
#include "collector/coverage/tiling.h"

namespace flowstitch::collector {

// What some tiles with equal times and gap add to a path, or what an overlap takes back.
struct MassTerm {
  TimeRange times;
  uint32_t gap_index = 0;
  Mass held_mass = 0;
  Mass lost_mass = 0;  // Charged to the gap.
};

struct IndexedContext {
  std::span<const Tile> tiles;           // A Tiling.
  std::span<const MassTerm> terms;       // The sums of the tiles.
  const uint64_t* slice_mask = nullptr;  // One bit for each hash slice that a tile touches.
};

// The coverage of a path can fall only when a holding ends or the path becomes routed, so only
// these critical times are examined. Immutable and thread-safe.
class ContextIndex {
 public:
  // `route_start_times_us` has the start of every routed interval. `recordings` must outlive this
  // object.
  ContextIndex(const EpochRecordings& recordings, std::vector<int64_t> route_start_times_us,
               int64_t epoch_end_us, size_t thread_count);

  const EpochRecordings& get_recordings() const { return recordings_; }
  // The gap index of hashes that no context of a path owned. It follows those of the recordings.
  uint32_t get_unassigned_gap_index() const { return recordings_.gaps.size(); }
  // The gaps because of which `router` may have owned ranges that no manifest shows.
  std::span<const uint32_t> get_hiding_gap_indexes(RouterId router) const {
    return routers_[router].hiding_gap_indexes;
  }

  // Returns nullptr if the context has no tile.
  const IndexedContext* find_context(const Context& context) const {
    const uint32_t index = recordings_.routers[context.router].find_recording_index(context);
    if (index == kNoRecording) return nullptr;
    const IndexedContext& indexed = routers_[context.router].contexts[index];
    return indexed.tiles.empty() ? nullptr : &indexed;
  }

  size_t get_time_count() const { return critical_times_us_.size(); }
  // The critical times within [begin_us, end_us).
  TimeRange find_times(int64_t begin_us, int64_t end_us) const;
  // Sets `ranges` to the critical times within each of `intervals`.
  void find_routed_times(std::span<const TimeInterval> intervals,
                         std::vector<TimeRange>& ranges) const;

  size_t get_mask_word_count() const { return count_words(slice_first_hashes_.size()); }
  uint32_t get_slice_first_hash(size_t slice) const { return slice_first_hashes_[slice]; }
  uint32_t get_slice_last_hash(size_t slice) const {
    return slice + 1 < slice_first_hashes_.size() ? slice_first_hashes_[slice + 1] - 1 : UINT32_MAX;
  }

 private:
  struct IndexedRouter {
    std::vector<IndexedContext> contexts;  // Indexed like RouterRecording::recordings.
    std::vector<uint32_t> hiding_gap_indexes;
    // The storage of `contexts`.
    Tiling tiles;
    std::vector<MassTerm> terms;
    std::vector<uint64_t> slice_masks;
  };

  void add_holding_ends(int64_t epoch_end_us);
  void add_tiles(RouterId router);
  void choose_slices();
  size_t find_slice(uint32_t hash) const;
  void add_slice_masks(IndexedRouter& router) const;

  const EpochRecordings& recordings_;
  std::vector<int64_t> critical_times_us_;    // Ascending.
  std::vector<uint32_t> slice_first_hashes_;  // Ascending, from 0.
  std::vector<uint16_t> slices_by_prefix_;    // The slice of the first hash with each prefix.
  std::vector<IndexedRouter> routers_;
};

}  // namespace flowstitch::collector
