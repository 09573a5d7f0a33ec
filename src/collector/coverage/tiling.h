// Retained shares as a step function of the flow hash and the time. See docs/internals/reports.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

namespace flowstitch::collector {

// A retained share in fixed point.
using Share = uint32_t;
inline constexpr Share kFullShare = Share{1} << 31;

// A number of hashes times a Share. Sums are exact, and may wrap around before their last term.
using Mass = uint64_t;
inline constexpr Mass kFullMass = Mass{1} << 63;

// Both round down.
inline Share convert_to_share(double share) { return static_cast<Share>(share * kFullShare); }
inline double convert_to_coverage(Mass mass) {
  return static_cast<double>(static_cast<int64_t>(mass >> 10)) * 0x1p-53;
}

// The indexes [begin, end) into an epoch's critical times.
struct TimeRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  auto operator<=>(const TimeRange&) const = default;
  bool contains_time(uint32_t time) const { return time - begin < end - begin; }
};

struct Rectangle {
  uint32_t first_hash = 0;
  uint32_t last_hash = 0;
  TimeRange times;

  bool operator==(const Rectangle&) const = default;
  uint64_t get_width() const { return uint64_t{last_hash} - first_hash + 1; }
  bool is_empty() const { return first_hash > last_hash || times.begin >= times.end; }
  Rectangle intersect(const Rectangle& other) const {
    return {std::max(first_hash, other.first_hash),
            std::min(last_hash, other.last_hash),
            {std::max(times.begin, other.times.begin), std::min(times.end, other.times.end)}};
  }
};

struct Tile {
  Rectangle area;
  Share share = 0;
  uint32_t gap_index = 0;  // The gap that is charged with 1 - share. It is 0 with kFullShare.

  bool operator==(const Tile&) const = default;
};

// The tiles are disjoint and ascending by first_hash and time. Their hash ranges are equal or
// disjoint. Outside them the share is 0, and no gap is responsible.
using Tiling = std::vector<Tile>;

enum class Envelope {
  kLower,  // The tile with the lesser share, where both tilings have one.
  kUpper,  // The tile with the greater share.
};

// Appends the envelope to `result`, whose tiles must have lower hashes than those of both
// arguments. Of equal shares, `left` supplies the gap. Equal adjacent tiles are joined.
void append_envelope(Envelope envelope, std::span<const Tile> left, std::span<const Tile> right,
                     Tiling& result);

// The mass of `tiles` at each of the first `time_count` critical times.
std::vector<Mass> compute_masses(std::span<const Tile> tiles, size_t time_count);

}  // namespace flowstitch::collector
