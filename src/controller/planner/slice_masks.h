// Sets of slices of the hash space, with one bit for each slice.
#pragma once

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

inline constexpr int kSliceCount = 256;
inline constexpr uint64_t kHashesPerSlice = kHashSpaceSize / kSliceCount;

// Unlike std::bitset, it can find runs of equal bits.
class alignas(kSliceCount / 8) SliceMask {
 public:
  SliceMask() = default;
  // Slice 0 is the lowest bit of the first word.
  explicit SliceMask(const std::array<uint64_t, 4>& words) : words_(words) {}

  // The slices in [begin, end).
  static SliceMask make_interval(int begin, int end) { return kPrefixes[end] & ~kPrefixes[begin]; }

  SliceMask operator|(const SliceMask& other) const { return combine(other, std::bit_or()); }
  SliceMask operator&(const SliceMask& other) const { return combine(other, std::bit_and()); }
  SliceMask operator^(const SliceMask& other) const { return combine(other, std::bit_xor()); }
  SliceMask operator~() const {
    return combine(*this, [](uint64_t word, uint64_t) { return ~word; });
  }
  SliceMask& operator|=(const SliceMask& other) { return *this = *this | other; }
  SliceMask& operator&=(const SliceMask& other) { return *this = *this & other; }
  SliceMask& operator^=(const SliceMask& other) { return *this = *this ^ other; }
  bool operator==(const SliceMask&) const = default;

  bool is_empty() const { return (words_[0] | words_[1] | words_[2] | words_[3]) == 0; }
  bool has_slice(int slice) const { return (words_[slice / 64] >> slice % 64 & 1) != 0; }
  int count_slices() const {
    int count = 0;
    for (const uint64_t word : words_) count += std::popcount(word);
    return count;
  }
  // The least slice that is at least `begin`, or kSliceCount.
  int find_slice(int begin) const {
    for (; begin < kSliceCount; begin = (begin / 64 + 1) * 64) {
      const uint64_t word = words_[begin / 64] >> begin % 64;
      if (word != 0) return begin + std::countr_zero(word);
    }
    return kSliceCount;
  }
  // The greatest slice that is below `end`, or -1.
  int find_slice_before(int end) const {
    for (int last = end - 1; last >= 0; last = last / 64 * 64 - 1) {
      const uint64_t word = words_[last / 64] << (63 - last % 64);
      if (word != 0) return last - std::countl_zero(word);
    }
    return -1;
  }
  // Calls `visit(slice)` in ascending order.
  template <typename Visitor>
  void visit_slices(const Visitor& visit) const {
    for (int first = 0; first < kSliceCount; first += 64) {
      for (uint64_t word = words_[first / 64]; word != 0; word &= word - 1)
        visit(first + std::countr_zero(word));
    }
  }
  // Each slice's bit moves to the next slice.
  SliceMask shift_up() const {
    SliceMask result;
    for (size_t index = 0; index < words_.size(); ++index) {
      result.words_[index] = words_[index] << 1 | (index == 0 ? 0 : words_[index - 1] >> 63);
    }
    return result;
  }

 private:
  static const std::array<SliceMask, kSliceCount + 1> kPrefixes;

  template <typename Operation>
  SliceMask combine(const SliceMask& other, const Operation& operation) const {
    SliceMask result;
    result.words_ = {operation(words_[0], other.words_[0]), operation(words_[1], other.words_[1]),
                     operation(words_[2], other.words_[2]), operation(words_[3], other.words_[3])};
    return result;
  }

  std::array<uint64_t, 4> words_{};
};

using SliceMasks = std::vector<SliceMask>;  // Indexed by ContextId, unless stated otherwise.

// `ranges` must end at or before the start of `range`.
inline void append_range(const HashRange& range, HashRanges& ranges) {
  if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back(range);
  ranges.back().end = range.end;
}

// The ascending ends of all `ranges`, with 0 and kHashSpaceSize. The interval between two
// consecutive bounds is a slice: each context owns all of it or none of it.
std::vector<uint64_t> list_slice_bounds(std::span<const HashRanges> ranges,
                                        const ThreadOptions& threads);

// Up to kSliceCount consecutive slices.
class SliceGroup {
 public:
  explicit SliceGroup(std::span<const uint64_t> bounds);

  // Returns groups that together hold all slices of `ranges`, in ascending order.
  static std::vector<SliceGroup> list_groups(std::span<const HashRanges> ranges,
                                             const ThreadOptions& threads);
  // kSliceCount slices of equal width.
  static SliceGroup make_equal_slices();

  // A mask has the slices whose first hash its ranges contain.
  SliceMasks compute_masks(std::span<const HashRanges> ranges, const ThreadOptions& threads) const;
  // `ranges` must end at or before this group's first hash.
  void append_ranges(const SliceMask& mask, HashRanges& ranges) const;
  double compute_share(const SliceMask& mask) const;

 private:
  int count_slices_before(uint64_t hash) const;
  template <typename Visitor>
  void visit_ranges(const SliceMask& mask, const Visitor& visit) const;

  std::vector<uint64_t> bounds_;
  std::vector<uint16_t> bucket_starts_;  // By the high bits of a hash, its least possible result.
};

// Rounds to equal slices. A context gets those whose middle hash it owns, so rounding adds no gap
// and no overlap.
SliceMask round_to_slices(const HashRanges& ranges);
SliceMasks round_to_slices(std::span<const HashRanges> ranges, const ThreadOptions& threads);

}  // namespace flowstitch::controller
