#include "collector/coverage/tiling.h"

#include <numeric>

namespace flowstitch::collector {
namespace {

constexpr uint64_t kNoHashBoundary = UINT64_MAX;

// The tiles with one hash range.
using Column = std::span<const Tile>;

// Sweeps the hashes of a tiling in ascending order.
class ColumnCursor {
 public:
  explicit ColumnCursor(std::span<const Tile> tiles) : tiles_(tiles) {}

  // Returns the tiles that contain `hash`, and lowers `end_hash` to where that changes.
  Column find_column(uint64_t hash, uint64_t& end_hash) {
    while (!tiles_.empty() && tiles_[0].area.last_hash < hash) tiles_ = tiles_.subspan(1);
    if (tiles_.empty()) return {};
    const Rectangle& area = tiles_[0].area;
    if (hash < area.first_hash) {
      end_hash = std::min<uint64_t>(end_hash, area.first_hash);
      return {};
    }
    end_hash = std::min(end_hash, uint64_t{area.last_hash} + 1);
    size_t count = 1;
    while (count < tiles_.size() && tiles_[count].area.first_hash == area.first_hash) ++count;
    return tiles_.first(count);
  }

 private:
  std::span<const Tile> tiles_;
};

// Returns the tile of `column` that contains `time`, or null, and lowers `end_time` to where that
// changes. Removes the earlier tiles from `column`.
const Tile* find_tile_at(Column& column, uint32_t time, uint32_t& end_time) {
  while (!column.empty() && column[0].area.times.end <= time) column = column.subspan(1);
  if (column.empty()) return nullptr;
  const TimeRange& times = column[0].area.times;
  end_time = std::min(end_time, time < times.begin ? times.begin : times.end);
  return time < times.begin ? nullptr : column.data();
}

const Tile* select_tile(Envelope envelope, const Tile* left, const Tile* right) {
  if (left == nullptr || right == nullptr) {
    if (envelope == Envelope::kLower) return nullptr;
    return left == nullptr ? right : left;
  }
  const bool prefers_right =
      envelope == Envelope::kUpper ? right->share > left->share : right->share < left->share;
  return prefers_right ? right : left;
}

bool have_equal_values(const Tile& left, const Tile& right) {
  return left.share == right.share && left.gap_index == right.gap_index;
}

void append_column(Envelope envelope, Column left, Column right, uint32_t first_hash,
                   uint32_t last_hash, Tiling& result) {
  const size_t first_index = result.size();
  for (uint32_t time = 0, end_time = 0; end_time != UINT32_MAX; time = end_time) {
    end_time = UINT32_MAX;
    const Tile* left_tile = find_tile_at(left, time, end_time);
    const Tile* tile = select_tile(envelope, left_tile, find_tile_at(right, time, end_time));
    if (tile == nullptr) continue;
    if (result.size() > first_index && result.back().area.times.end == time &&
        have_equal_values(result.back(), *tile)) {
      result.back().area.times.end = end_time;
    } else {
      result.push_back({{first_hash, last_hash, {time, end_time}}, tile->share, tile->gap_index});
    }
  }
}

// Joins the column that begins at `first_index` to its predecessor if they are adjacent and equal.
void join_last_column(size_t first_index, Tiling& tiles) {
  const size_t count = tiles.size() - first_index;
  if (count == 0 || count > first_index) return;
  const std::span previous = std::span(tiles).subspan(first_index - count, count);
  const auto is_continued = [](const Tile& earlier, const Tile& later) {
    return earlier.area.last_hash + 1 == later.area.first_hash &&
           earlier.area.times == later.area.times && have_equal_values(earlier, later);
  };
  const bool is_whole_column =
      count == first_index ||
      tiles[first_index - count - 1].area.last_hash != previous[0].area.last_hash;
  if (!is_whole_column ||
      !std::ranges::equal(previous, std::span(tiles).last(count), is_continued)) {
    return;
  }
  for (Tile& tile : previous) tile.area.last_hash = tiles.back().area.last_hash;
  tiles.resize(first_index);
}

}  // namespace

void append_envelope(Envelope envelope, std::span<const Tile> left, std::span<const Tile> right,
                     Tiling& result) {
  ColumnCursor left_cursor(left);
  ColumnCursor right_cursor(right);
  for (uint64_t hash = 0, end_hash = 0; end_hash != kNoHashBoundary; hash = end_hash) {
    end_hash = kNoHashBoundary;
    const Column left_column = left_cursor.find_column(hash, end_hash);
    const Column right_column = right_cursor.find_column(hash, end_hash);
    if (left_column.empty() && right_column.empty()) continue;
    const size_t first_index = result.size();
    append_column(envelope, left_column, right_column, static_cast<uint32_t>(hash),
                  static_cast<uint32_t>(end_hash - 1), result);
    join_last_column(first_index, result);
  }
}

std::vector<Mass> compute_masses(std::span<const Tile> tiles, size_t time_count) {
  std::vector<Mass> masses(time_count + 1);
  for (const Tile& tile : tiles) {
    masses[tile.area.times.begin] += tile.area.get_width() * tile.share;
    masses[tile.area.times.end] -= tile.area.get_width() * tile.share;
  }
  masses.pop_back();
  std::partial_sum(masses.begin(), masses.end(), masses.begin());
  return masses;
}

}  // namespace flowstitch::collector
