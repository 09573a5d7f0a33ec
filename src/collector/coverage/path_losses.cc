#include "collector/coverage/path_losses.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"

namespace flowstitch::collector {

std::span<const PathLoss> LossFinder::find_path_losses(const RoutedPath& path, uint32_t time) {
  hiding_gap_indexes_.clear();
  for (size_t hop_index = path.routers.size(); hop_index-- > 0;) {
    const Context context = path.get_context(hop_index);
    if (const IndexedContext* indexed = index_.find_context(context))
      add_tiles(indexed->tiles, time);
    for (const uint32_t gap_index : index_.get_hiding_gap_indexes(context.router)) {
      hiding_gap_indexes_.push_back(gap_index);
    }
  }
  return charge_hashes(hiding_gap_indexes_);
}

std::span<const PathLoss> LossFinder::find_tiling_losses(
    const Tiling& tiles, std::span<const uint32_t> hiding_gap_indexes, uint32_t time) {
  add_tiles(tiles, time);
  return charge_hashes(hiding_gap_indexes);
}

void LossFinder::add_tiles(std::span<const Tile> tiles, uint32_t time) {
  for (const Tile& tile : tiles) {
    if (!tile.area.times.contains_time(time)) continue;
    sort_keys_.push_back(uint64_t{tile.area.first_hash} << 32 | tiles_.size());
    tiles_.push_back(&tile);
  }
}

std::span<const PathLoss> LossFinder::charge_hashes(std::span<const uint32_t> hiding_gap_indexes) {
  std::ranges::sort(sort_keys_);
  losses_.clear();
  uint64_t unexplained_count = 0;
  auto next_key = sort_keys_.begin();
  for (uint64_t hash = 0, end = 0; hash < kHashSpaceSize; hash = end) {
    for (; next_key != sort_keys_.end() && *next_key >> 32 == hash; ++next_key) {
      open_indexes_.push_back(static_cast<uint32_t>(*next_key));
    }
    std::erase_if(open_indexes_,
                  [&](uint32_t index) { return tiles_[index]->area.last_hash < hash; });
    end = next_key == sort_keys_.end() ? kHashSpaceSize : *next_key >> 32;
    if (open_indexes_.empty()) {
      unexplained_count += end - hash;
      continue;
    }
    const Tile& tile = *tiles_[std::ranges::min(open_indexes_, {}, [&](uint32_t index) {
      return std::pair(kFullShare - tiles_[index]->share, index);
    })];
    end = std::min(end, uint64_t{tile.area.last_hash} + 1);
    if (tile.share < kFullShare) {
      add_loss(tile.gap_index, convert_to_coverage((end - hash) * (kFullShare - tile.share)));
    }
  }
  if (unexplained_count > 0) {
    const double share = convert_to_coverage(unexplained_count * kFullShare);
    if (hiding_gap_indexes.empty()) add_loss(index_.get_unassigned_gap_index(), share);
    for (const uint32_t gap_index : hiding_gap_indexes) {
      add_loss(gap_index, share / static_cast<double>(hiding_gap_indexes.size()));
    }
  }
  tiles_.clear();
  sort_keys_.clear();
  open_indexes_.clear();
  return losses_;
}

void LossFinder::add_loss(uint32_t gap_index, double share) {
  const auto loss = std::ranges::find(losses_, gap_index, &PathLoss::gap_index);
  if (loss == losses_.end()) {
    losses_.push_back({gap_index, share});
  } else {
    loss->share += share;
  }
}

HashRanges find_uncovered_ranges(const ContextIndex& index, const RoutedPath& path) {
  // A full share at the other times leaves holes only where the path was routed.
  std::vector<TimeRange> routed_times;
  index.find_routed_times(path.intervals, routed_times);
  const auto time_count = static_cast<uint32_t>(index.get_time_count());
  routed_times.push_back({time_count, time_count});
  Tiling tiles;
  uint32_t begin = 0;
  for (const TimeRange& times : routed_times) {
    if (begin < times.begin) tiles.push_back({{0, UINT32_MAX, {begin, times.begin}}, kFullShare});
    begin = times.end;
  }
  for (size_t hop_index = 0; hop_index < path.routers.size(); ++hop_index) {
    if (const IndexedContext* context = index.find_context(path.get_context(hop_index))) {
      const Tiling earlier_tiles = std::exchange(tiles, {});
      append_envelope(Envelope::kUpper, earlier_tiles, context->tiles, tiles);
    }
  }
  HashRanges covered;
  uint32_t held_time_count = 0;
  for (size_t tile_index = 0; tile_index < tiles.size(); ++tile_index) {
    const Rectangle& area = tiles[tile_index].area;
    if (tile_index > 0 && tiles[tile_index - 1].area.first_hash != area.first_hash) {
      held_time_count = 0;
    }
    if (tiles[tile_index].share > 0) held_time_count += area.times.end - area.times.begin;
    if (held_time_count == time_count) {
      covered.push_back({area.first_hash, uint64_t{area.last_hash} + 1});
    }
  }
  return subtract_ranges(get_all_hashes(), normalize_ranges(std::move(covered)));
}

}  // namespace flowstitch::collector
