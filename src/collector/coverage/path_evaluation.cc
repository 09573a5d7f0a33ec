#include "collector/coverage/path_evaluation.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <tuple>
#include <utility>

namespace flowstitch::collector {
namespace {

// The first of `tiles` that ends at or after `hash`, which must exist. The binary search has no
// branches, which would be mispredicted half of the time.
const Tile* find_first_tile(std::span<const Tile> tiles, uint32_t hash) {
  const Tile* first = tiles.data();
  for (size_t length = tiles.size(); length > 1; length -= length / 2) {
    first += first[length / 2 - 1].area.last_hash < hash ? length / 2 : 0;
  }
  return first;
}

// Calls `visit(area, left_tile, right_tile)` for the intersections of the tiles that both tilings
// have within [first_hash, last_hash].
void visit_overlaps(std::span<const Tile> left, std::span<const Tile> right, uint32_t first_hash,
                    uint32_t last_hash, const auto& visit) {
  const Tile* const left_end = std::to_address(left.end());
  const Tile* const right_end = std::to_address(right.end());
  const Tile* left_tile = find_first_tile(left, first_hash);
  const Tile* right_tile = find_first_tile(right, first_hash);
  while (left_tile != left_end && right_tile != right_end &&
         left_tile->area.first_hash <= last_hash) {
    const bool is_left_before = left_tile->area.last_hash < right_tile->area.first_hash;
    const bool is_right_before = right_tile->area.last_hash < left_tile->area.first_hash;
    if (is_left_before == is_right_before) [[unlikely]] {
      const Tile* tile = right_tile;
      do {
        const Rectangle area = left_tile->area.intersect(tile->area);
        if (area.times.begin < area.times.end) visit(area, *left_tile, *tile);
      } while (++tile != right_end && tile->area.first_hash <= left_tile->area.last_hash);
    }
    left_tile += is_right_before ? 0 : 1;
    right_tile += is_right_before ? 1 : 0;
  }
}

bool have_common_slice(const SliceMask& left, const SliceMask& right) {
  uint64_t bits = 0;
#pragma GCC unroll 16
  for (size_t word = 0; word < left.size(); ++word) bits |= left[word] & right[word];
  return bits != 0;
}

}  // namespace

SuffixStack::SuffixStack(const ContextIndex& index)
    : index_(index),
      suffixes_(1),
      mass_changes_(index.get_time_count() + 1),
      changed_time_bits_(mass_changes_.size() / kWordBits + 1),
      changed_times_(mass_changes_.size() + 1) {}

PathCoverage SuffixStack::evaluate_hops(std::span<const TimeInterval> intervals) {
  if (!std::ranges::equal(intervals, routed_intervals_)) {
    routed_intervals_.assign(intervals.begin(), intervals.end());
    index_.find_routed_times(intervals, routed_times_);
  }
  return find_worst_time();
}

void SuffixStack::push_hop(size_t kept_count, const IndexedContext* added, bool is_ingress) {
  hop_count_ = kept_count + 1;
  if (suffixes_.size() == hop_count_) {
    suffixes_.emplace_back();
    owners_.emplace_back();
    shared_hashes_.emplace_back();
  }
  const Suffix& shorter = suffixes_[kept_count];
  for (const auto& [times, mass] :
       std::span(terms_).first(term_count_).subspan(shorter.term_count)) {
    mass_changes_[times.begin] -= mass;
    mass_changes_[times.end] += mass;
  }
  term_count_ = shorter.term_count;
  Suffix& suffix = suffixes_[hop_count_] = shorter;
  if (added == nullptr) return;
  suffix.segment_count += added->segment_count;
  if (added->held_tiles.empty()) return;
  suffix.constant_mass += added->constant_mass;
  for (const MassTerm& term : added->terms) add_term(term);

  static constexpr SliceMask kNoSlices{};
  const SliceMask& later_mask =
      shorter.owner_count == 0 ? kNoSlices : owners_[shorter.owner_count - 1].united_mask;
  if (have_common_slice(later_mask, added->slice_mask)) {
    subtract_overlaps(*added, shorter.owner_count);
  }
  suffix.term_count = term_count_;
  if (is_ingress) return;
  Owner& owner = owners_[suffix.owner_count++];
  owner.context = added;
  // The copy tells the compiler that the arrays do not overlap.
  SliceMask united_mask = later_mask;
#pragma GCC unroll 16
  for (size_t word = 0; word < united_mask.size(); ++word)
    united_mask[word] |= added->slice_mask[word];
  owner.united_mask = united_mask;
}

// At each hash and time, the sum has counted the added tile and the owners' tile with the greatest
// share. The lesser of the two is subtracted.
void SuffixStack::subtract_overlaps(const IndexedContext& added, uint32_t owner_count) {
  // The words of the mask in which `added` meets any owner.
  std::array<uint8_t, std::tuple_size_v<SliceMask> + 1> words{};
  size_t word_count = 0;
  const SliceMask& later_mask = owners_[owner_count - 1].united_mask;
#pragma GCC unroll 16
  for (size_t word = 0; word < later_mask.size(); ++word) {
    words[word_count] = static_cast<uint8_t>(word);
    word_count += (later_mask[word] & added.slice_mask[word]) != 0 ? 1 : 0;
  }
  SliceMask seen_mask{};
  uint64_t nested_bits = 0;
  size_t shared_count = 0;
  for (const Owner& owner : std::span(owners_).first(owner_count)) {
    const SliceMask& owner_mask = owner.context->slice_mask;
    uint32_t shared_words = 0;
    for (const uint8_t word : std::span(words).first(word_count)) {
      const uint64_t bits = owner_mask[word] & added.slice_mask[word];
      shared_words |= (bits != 0 ? 1U : 0U) << word;
      nested_bits |= seen_mask[word] & bits;
      seen_mask[word] |= bits;
    }
    if (shared_words == 0) continue;
    const size_t first = std::countr_zero(shared_words);
    const size_t last = std::bit_width(shared_words) - 1;
    shared_hashes_[shared_count++] = {
        owner.context,
        index_.get_slice_first_hash(first * kWordBits +
                                    std::countr_zero(owner_mask[first] & added.slice_mask[first])),
        index_.get_slice_last_hash(last * kWordBits - 1 +
                                   std::bit_width(owner_mask[last] & added.slice_mask[last]))};
  }
  const std::span shared = std::span(shared_hashes_).first(shared_count);
  if (nested_bits != 0) return subtract_nested_overlaps(added, shared);
  for (const auto& [owner, first_hash, last_hash] : shared) {
    visit_overlaps(
        added.held_tiles, owner->held_tiles, first_hash, last_hash,
        [&](const Rectangle& area, const Tile& left, const Tile& right) {
          add_term({area.times, -(area.get_width() * std::min(left.share, right.share))});
        });
  }
}

// For owners that may overlap each other within `added`.
void SuffixStack::subtract_nested_overlaps(const IndexedContext& added,
                                           std::span<const SharedHashes> shared) {
  overlaps_.clear();
  for (const auto& [owner, first_hash, last_hash] : shared) {
    visit_overlaps(added.held_tiles, owner->held_tiles, first_hash, last_hash,
                   [&](const Rectangle& area, const Tile& left, const Tile& right) {
                     overlaps_.push_back({area, &left, right.share});
                   });
  }
  std::ranges::sort(overlaps_, {}, [](const Overlap& overlap) {
    return std::pair(overlap.added_tile, kFullShare - overlap.owner_share);
  });
  auto first_dominant = overlaps_.begin();
  for (auto overlap = overlaps_.begin(); overlap != overlaps_.end(); ++overlap) {
    if (first_dominant->added_tile != overlap->added_tile) first_dominant = overlap;
    subtract_visible_area(overlap->area, std::min(overlap->added_tile->share, overlap->owner_share),
                          {first_dominant, overlap});
  }
}

void SuffixStack::subtract_visible_area(const Rectangle& area, Share share,
                                        std::span<const Overlap> dominant) {
  for (size_t index = 0; index < dominant.size(); ++index) {
    const Rectangle hidden = area.intersect(dominant[index].area);
    if (hidden.is_empty()) continue;
    const auto subtract_part = [&](uint32_t first_hash, uint32_t last_hash, TimeRange times) {
      subtract_visible_area({first_hash, last_hash, times}, share, dominant.subspan(index + 1));
    };
    if (area.first_hash < hidden.first_hash) {
      subtract_part(area.first_hash, hidden.first_hash - 1, area.times);
    }
    if (hidden.last_hash < area.last_hash) {
      subtract_part(hidden.last_hash + 1, area.last_hash, area.times);
    }
    if (area.times.begin < hidden.times.begin) {
      subtract_part(hidden.first_hash, hidden.last_hash, {area.times.begin, hidden.times.begin});
    }
    if (hidden.times.end < area.times.end) {
      subtract_part(hidden.first_hash, hidden.last_hash, {hidden.times.end, area.times.end});
    }
    return;
  }
  add_term({area.times, -(area.get_width() * share)});
}

inline void SuffixStack::add_term(const MassTerm& term) {
  if (term_count_ == terms_.size()) [[unlikely]]
    terms_.resize(2 * terms_.size() + 1);
  terms_[term_count_++] = term;
  mass_changes_[term.times.begin] += term.mass;
  mass_changes_[term.times.end] -= term.mass;
}

PathCoverage SuffixStack::find_worst_time() {
  // Marking the times of the terms is faster than visiting this many times for each.
  constexpr size_t kMaxTimesPerTerm = 4;
  if (index_.get_time_count() <= kMaxTimesPerTerm * (term_count_ + 2) && term_count_ > 0) {
    return find_worst_time_among(std::views::iota(uint32_t{0}));
  }
  for (const MassTerm& term : std::span(terms_).first(term_count_)) {
    for (const uint32_t time : {term.times.begin, term.times.end})
      changed_time_bits_[time / kWordBits] |= uint64_t{1} << time % kWordBits;
  }
  auto next = changed_times_.begin();
  for (size_t word = 0; word < changed_time_bits_.size(); ++word) {
    for (uint64_t bits = std::exchange(changed_time_bits_[word], 0); bits != 0; bits &= bits - 1)
      *next++ = word * kWordBits + std::countr_zero(bits);
  }
  *next = UINT32_MAX;
  return find_worst_time_among(changed_times_);
}

PathCoverage SuffixStack::find_worst_time_among(const auto& changed_times) const {
  Mass mass = suffixes_[hop_count_].constant_mass;
  Mass worst_mass = UINT64_MAX;
  uint32_t worst_time = 0;
  const auto check_time = [&](uint32_t time) {
    worst_time = mass < worst_mass ? time : worst_time;
    worst_mass = std::min(worst_mass, mass);
  };
  auto time = changed_times.begin();
  for (const auto [begin, end] : routed_times_) {
    for (; *time <= begin; ++time) mass += mass_changes_[*time];
    check_time(begin);
    for (; *time < end; ++time) {
      mass += mass_changes_[*time];
      check_time(*time);
    }
  }
  return {convert_to_coverage(worst_mass), worst_time, suffixes_[hop_count_].segment_count};
}

PathCoverage PathEvaluator::evaluate_path(const RoutedPath& path) {
  const size_t hop_count = path.routers.size();
  const auto common_count =
      static_cast<size_t>(std::mismatch(path.routers.rbegin(), path.routers.rend(),
                                        previous_routers_.rbegin(), previous_routers_.rend())
                              .first -
                          path.routers.rbegin());
  // The first common router may have another previous hop.
  for (size_t count = std::max<size_t>(common_count, 1) - 1; count < hop_count; ++count) {
    suffixes_.push_hop(count, index_.find_context(path.get_context(hop_count - 1 - count)),
                       count + 1 == hop_count);
  }
  previous_routers_.assign(path.routers.begin(), path.routers.end());
  return suffixes_.evaluate_hops(path.intervals);
}

}  // namespace flowstitch::collector
