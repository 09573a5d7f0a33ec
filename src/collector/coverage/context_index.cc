#include "collector/coverage/context_index.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCountedTileCount = 200'000;
constexpr int kSlicePrefixShift = 18;

bool hides_ranges(pb::Gap::Reason reason) {
  return reason == pb::Gap::NO_MANIFEST || reason == pb::Gap::FENCED ||
         reason == pb::Gap::INVALID_MANIFEST || reason == pb::Gap::NOT_RECORDING;
}

// Converts the recordings of one router.
class TilingBuilder {
 public:
  TilingBuilder(const ContextIndex& index, RouterId router)
      : index_(index),
        overflow_gap_index_(index.get_unassigned_gap_index()),
        interruption_gap_index_(overflow_gap_index_) {
    const EpochRecordings& recordings = index.get_recordings();
    for (const size_t gap_index : recordings.routers[router].gap_indexes) {
      const bool is_overflow = recordings.gaps[gap_index].reason() == pb::Gap::OVERFLOW;
      uint32_t& chosen_index = is_overflow ? overflow_gap_index_ : interruption_gap_index_;
      chosen_index = std::min<uint32_t>(chosen_index, gap_index);
    }
  }

  // The result is valid until the next call.
  const Tiling& build_tiling(const ContextRecording& recording) {
    tiles_.clear();
    uint64_t begin = 0;
    for (const HashSegment& segment : recording.segments) {
      const auto first_hash = static_cast<uint32_t>(std::exchange(begin, segment.end));
      if (!segment.is_assigned) continue;
      const auto last_hash = static_cast<uint32_t>(segment.end - 1);
      column_.clear();
      for (const Holding& holding : recording.get_holdings(segment)) {
        const Share share = convert_to_share(holding.retained_share);
        add_to_column({{first_hash, last_hash, index_.find_times(holding.begin_us, holding.end_us)},
                       share,
                       share == kFullShare ? 0 : overflow_gap_index_});
      }
      // Whenever the context does not hold an assigned hash, a gap of its router is the cause.
      add_to_column({{first_hash, last_hash, {0, static_cast<uint32_t>(index_.get_time_count())}},
                     0,
                     interruption_gap_index_});
      append_envelope(Envelope::kUpper, column_, {}, tiles_);
    }
    return tiles_;
  }

 private:
  void add_to_column(const Tile& tile) {
    if (tile.area.is_empty() ||
        (tile.share == 0 && tile.gap_index == index_.get_unassigned_gap_index())) {
      return;
    }
    if (column_.empty()) return column_.push_back(tile);
    merged_column_.clear();
    append_envelope(Envelope::kUpper, column_, {&tile, 1}, merged_column_);
    column_.swap(merged_column_);
  }

  const ContextIndex& index_;
  uint32_t overflow_gap_index_;
  uint32_t interruption_gap_index_;  // The router's first other gap.
  Tiling tiles_;
  Tiling column_;
  Tiling merged_column_;
};

// Returns the mass of the tiles that span all `time_count` critical times, which get no term.
Mass append_terms(std::span<const Tile> tiles, size_t time_count, std::vector<MassTerm>& terms) {
  const auto first_index = std::ssize(terms);
  Mass constant_mass = 0;
  for (const auto& [area, share, gap_index] : tiles) {
    if (area.times.end - area.times.begin == time_count) {
      constant_mass += area.get_width() * share;
      continue;
    }
    auto term =
        std::ranges::find(terms.begin() + first_index, terms.end(), area.times, &MassTerm::times);
    if (term == terms.end()) term = terms.insert(term, {area.times});
    term->mass += area.get_width() * share;
  }
  return constant_mass;
}

}  // namespace

ContextIndex::ContextIndex(const EpochRecordings& recordings,
                           std::vector<int64_t> route_start_times_us, int64_t epoch_end_us,
                           size_t thread_count)
    : recordings_(recordings),
      critical_times_us_(std::move(route_start_times_us)),
      routers_(recordings.routers.size()) {
  add_holding_ends(epoch_end_us);
  run_tasks(routers_.size(), {thread_count},
            [&](size_t router, size_t /*thread_index*/) { add_tiles(router); });
  add_context_keys();
  choose_slices();
  run_tasks(routers_.size(), {thread_count},
            [&](size_t router, size_t /*thread_index*/) { add_slice_masks(routers_[router]); });
}

TimeRange ContextIndex::find_times(int64_t begin_us, int64_t end_us) const {
  const auto count_earlier_times = [&](int64_t time_us) -> uint32_t {
    if (time_us <= critical_times_us_.front()) return 0;
    if (time_us > critical_times_us_.back()) return critical_times_us_.size();
    return std::ranges::lower_bound(critical_times_us_, time_us) - critical_times_us_.begin();
  };
  return {count_earlier_times(begin_us), count_earlier_times(end_us)};
}

void ContextIndex::find_routed_times(std::span<const TimeInterval> intervals,
                                     std::vector<TimeRange>& ranges) const {
  ranges.clear();
  for (const auto& [first_us, last_us] : intervals) {
    ranges.push_back(find_times(first_us, last_us + 1));
  }
}

void ContextIndex::add_holding_ends(int64_t epoch_end_us) {
  absl::flat_hash_set<int64_t> times_us(critical_times_us_.begin(), critical_times_us_.end());
  for (const RouterRecording& router : recordings_.routers) {
    for (const ContextRecording& recording : router.recordings) {
      for (const Holding& holding : recording.holdings) {
        if (holding.end_us < epoch_end_us) times_us.insert(holding.end_us);
      }
    }
  }
  critical_times_us_.assign(times_us.begin(), times_us.end());
  std::ranges::sort(critical_times_us_);
}

void ContextIndex::add_tiles(RouterId router) {
  const RouterRecording& recording = recordings_.routers[router];
  IndexedRouter& indexed = routers_[router];
  for (const size_t gap_index : recording.gap_indexes) {
    if (hides_ranges(recordings_.gaps[gap_index].reason())) {
      indexed.hiding_gap_indexes.push_back(gap_index);
    }
  }
  indexed.contexts.resize(recording.recordings.size());
  // The spans point into the storage only once it has its final address.
  struct Offsets {
    size_t tiles, held_tiles, end_tiles, terms, end_terms;
  };
  std::vector<Offsets> offsets(indexed.contexts.size());
  TilingBuilder builder(*this, router);
  for (size_t index = 0; index < offsets.size(); ++index) {
    const Tiling& tiles = builder.build_tiling(recording.recordings[index]);
    offsets[index].tiles = offsets[index].held_tiles = indexed.tiles.size();
    indexed.tiles.insert(indexed.tiles.end(), tiles.begin(), tiles.end());
    if (!std::ranges::all_of(tiles, &Tile::share)) {
      offsets[index].held_tiles = indexed.tiles.size();
      std::ranges::copy_if(tiles, std::back_inserter(indexed.tiles), &Tile::share);
    }
    offsets[index].end_tiles = indexed.tiles.size();
    offsets[index].terms = indexed.terms.size();
    indexed.contexts[index].constant_mass =
        append_terms(std::span(indexed.tiles).subspan(offsets[index].held_tiles), get_time_count(),
                     indexed.terms);
    offsets[index].end_terms = indexed.terms.size();
  }
  for (size_t index = 0; index < offsets.size(); ++index) {
    const auto& [tiles, held_tiles, end_tiles, terms, end_terms] = offsets[index];
    const Tile* storage = indexed.tiles.data();
    IndexedContext& context = indexed.contexts[index];
    context.tiles = {storage + tiles, storage + (held_tiles == tiles ? end_tiles : held_tiles)};
    context.segment_count = recording.recordings[index].segments.size();
    context.held_tiles = {storage + held_tiles, storage + end_tiles};
    context.terms = {indexed.terms.data() + terms, indexed.terms.data() + end_terms};
  }
}

void ContextIndex::add_context_keys() {
  size_t key_count = 0;
  for (const RouterRecording& router : recordings_.routers) key_count += router.context_keys.size();
  contexts_.reserve(key_count);
  for (RouterId router = 0; router < routers_.size(); ++router) {
    for (const auto& [hops, recording_index] : recordings_.routers[router].context_keys) {
      contexts_[unpack_hops(router, hops).pack()] = &routers_[router].contexts[recording_index];
    }
  }
}

// The most frequent boundaries of tiles, so that few adjacent tiles share a slice.
void ContextIndex::choose_slices() {
  size_t tile_count = 0;
  for (const IndexedRouter& router : routers_) tile_count += router.tiles.size();
  absl::flat_hash_map<uint32_t, int64_t> counts = {{0, INT32_MAX}};
  const size_t stride = tile_count / kMaxCountedTileCount + 1;
  for (const IndexedRouter& router : routers_) {
    for (size_t index = 0; index < router.tiles.size(); index += stride) {
      ++counts[router.tiles[index].area.first_hash];
      ++counts[router.tiles[index].area.last_hash + 1];
    }
  }
  std::vector<std::pair<int64_t, uint32_t>> boundaries;
  for (const auto& [hash, count] : counts) boundaries.emplace_back(-count, hash);
  std::ranges::sort(boundaries);
  boundaries.resize(std::min(boundaries.size(), kSliceCount));
  for (const auto& [count, hash] : boundaries) slice_first_hashes_.push_back(hash);
  std::ranges::sort(slice_first_hashes_);
  uint16_t slice = 0;
  for (uint64_t hash = 0; hash < kHashSpaceSize; hash += uint64_t{1} << kSlicePrefixShift) {
    while (get_slice_last_hash(slice) < hash) ++slice;
    slices_by_prefix_.push_back(slice);
  }
}

size_t ContextIndex::find_slice(uint32_t hash) const {
  size_t slice = slices_by_prefix_[hash >> kSlicePrefixShift];
  while (get_slice_last_hash(slice) < hash) ++slice;
  return slice;
}

void ContextIndex::add_slice_masks(IndexedRouter& router) const {
  for (IndexedContext& context : router.contexts) {
    for (const Tile& tile : context.held_tiles) {
      set_bit_range(find_slice(tile.area.first_hash), find_slice(tile.area.last_hash),
                    context.slice_mask.data());
    }
  }
}

}  // namespace flowstitch::collector
