// The recordings of all contexts of one epoch, in the form in which paths are evaluated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "collector/coverage/bit_ranges.h"
#include "collector/coverage/epoch_recordings.h"
#include "collector/coverage/path_enumerator.h"
#include "collector/coverage/tiling.h"

namespace flowstitch::collector {

// Hash slices only filter the search for overlaps, so their count affects no result.
inline constexpr size_t kSliceCount = 512;
using SliceMask = std::array<uint64_t, kSliceCount / kWordBits>;

// A mass that is held at some critical times.
struct MassTerm {
  TimeRange times;
  Mass mass = 0;
};

struct alignas(64) IndexedContext {
  SliceMask slice_mask{};            // The slices that held_tiles touch.
  std::span<const Tile> tiles;       // A Tiling.
  std::span<const Tile> held_tiles;  // Those with a share above 0.
  // The sum of the tiles: the mass that is held at all times, and the rest.
  Mass constant_mass = 0;
  std::span<const MassTerm> terms;
  uint32_t segment_count = 0;  // Of its recording, which unlike `tiles` depends on no other router.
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

  // Returns nullptr if the context had no range.
  const IndexedContext* find_context(const Context& context) const {
    const auto entry = contexts_.find(context.pack());
    return entry == contexts_.end() ? nullptr : entry->second;
  }
  void prefetch_context(const Context& context) const { contexts_.prefetch(context.pack()); }

  size_t get_time_count() const { return critical_times_us_.size(); }
  int64_t get_time_us(uint32_t time) const { return critical_times_us_[time]; }
  // The critical times within [begin_us, end_us).
  TimeRange find_times(int64_t begin_us, int64_t end_us) const;
  // Sets `ranges` to the critical times within each of `intervals`.
  void find_routed_times(std::span<const TimeInterval> intervals,
                         std::vector<TimeRange>& ranges) const;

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
  };

  void add_holding_ends(int64_t epoch_end_us);
  void add_tiles(RouterId router);
  void add_context_keys();
  void choose_slices();
  size_t find_slice(uint32_t hash) const;
  void add_slice_masks(IndexedRouter& router) const;

  const EpochRecordings& recordings_;
  std::vector<int64_t> critical_times_us_;    // Ascending.
  std::vector<uint32_t> slice_first_hashes_;  // Ascending, from 0.
  std::vector<uint16_t> slices_by_prefix_;    // The slice of the first hash with each prefix.
  std::vector<IndexedRouter> routers_;
  absl::flat_hash_map<uint64_t, const IndexedContext*> contexts_;  // By Context::pack.
};

}  // namespace flowstitch::collector
