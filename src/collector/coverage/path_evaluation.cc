#include "collector/coverage/path_evaluation.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "common/base/hash_ranges.h"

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

}  // namespace

void add_loss(uint32_t gap_index, double share, std::vector<PathLoss>& losses) {
  const auto loss = std::ranges::find(losses, gap_index, &PathLoss::gap_index);
  if (loss == losses.end()) {
    losses.push_back({gap_index, share});
  } else {
    loss->share += share;
  }
}

void add_unexplained_loss(const ContextIndex& index, std::span<const uint32_t> hiding_gap_indexes,
                          double share, std::vector<PathLoss>& losses) {
  if (hiding_gap_indexes.empty()) add_loss(index.get_unassigned_gap_index(), share, losses);
  for (const uint32_t gap_index : hiding_gap_indexes) {
    add_loss(gap_index, share / static_cast<double>(hiding_gap_indexes.size()), losses);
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

PathEvaluator::PathEvaluator(const ContextIndex& index)
    : index_(index),
      mask_word_count_(index.get_mask_word_count()),
      united_masks_(mask_word_count_),
      mass_changes_(index.get_time_count() + 1),
      changed_time_bits_(mass_changes_.size() / kWordBits + 1),
      shared_words_(mask_word_count_),
      lost_masses_(index.get_unassigned_gap_index() + 1) {}

double PathEvaluator::compute_coverage(const RoutedPath& path) {
  set_path(path);
  if (!std::ranges::equal(path.intervals, routed_intervals_)) {
    routed_intervals_.assign(path.intervals.begin(), path.intervals.end());
    index_.find_routed_times(path.intervals, routed_times_);
  }
  find_worst_time();
  return convert_to_coverage(worst_mass_);
}

std::span<const PathLoss> PathEvaluator::list_losses() {
  losses_.clear();
  if (worst_mass_ == kFullMass) return losses_;
  for (const MassTerm& term : terms_) {
    lost_masses_[term.gap_index] += term.times.contains_time(worst_time_) ? term.lost_mass : 0;
  }
  Mass unexplained_mass = kFullMass - worst_mass_;
  losses_.resize(terms_.size());
  size_t loss_count = 0;
  for (const MassTerm& term : terms_) {
    const Mass lost_mass = std::exchange(lost_masses_[term.gap_index], 0);
    unexplained_mass -= lost_mass;
    losses_[loss_count] = {term.gap_index, convert_to_coverage(lost_mass)};
    loss_count += lost_mass != 0 ? 1 : 0;
  }
  losses_.resize(loss_count);
  if (unexplained_mass > 0) {
    add_unexplained_loss(index_, hiding_gap_indexes_, convert_to_coverage(unexplained_mass),
                         losses_);
  }
  return losses_;
}

void PathEvaluator::set_path(const RoutedPath& path) {
  const size_t hop_count = path.routers.size();
  // A hop's context is kept if its router and both neighbors are.
  size_t kept_count = 0;
  if (!hops_.empty() && hops_[0].context.router == path.routers.back()) {
    const size_t max_kept_count = std::min(hops_.size(), hop_count - 1);
    while (kept_count < max_kept_count &&
           hops_[kept_count].context.previous == path.routers[hop_count - 2 - kept_count]) {
      ++kept_count;
    }
  }
  remove_hops(kept_count);
  while (hops_.size() < hop_count) add_hop(path.get_context(hop_count - 1 - hops_.size()));
}

void PathEvaluator::remove_hops(size_t kept_count) {
  if (kept_count == hops_.size()) return;
  const Hop& first_removed = hops_[kept_count];
  for (const MassTerm& term : std::span(terms_).subspan(first_removed.term_count)) {
    add_mass_change(term.times.begin, -term.held_mass);
    add_mass_change(term.times.end, term.held_mass);
  }
  terms_.resize(first_removed.term_count);
  owners_.resize(first_removed.owner_count);
  hiding_gap_indexes_.resize(first_removed.hiding_gap_count);
  hops_.resize(kept_count);
}

void PathEvaluator::add_hop(const Context& context) {
  hops_.push_back({context, static_cast<uint32_t>(owners_.size()),
                   static_cast<uint32_t>(terms_.size()),
                   static_cast<uint32_t>(hiding_gap_indexes_.size())});
  for (const uint32_t gap_index : index_.get_hiding_gap_indexes(context.router)) {
    hiding_gap_indexes_.push_back(gap_index);
  }
  const IndexedContext* added = index_.find_context(context);
  if (added == nullptr) return;
  for (const MassTerm& term : added->terms) add_term(term);

  const size_t word_count = mask_word_count_;
  if (united_masks_.size() < (owners_.size() + 2) * word_count) {
    united_masks_.resize((owners_.size() + 2) * word_count);
  }
  uint64_t* united_mask = &united_masks_[owners_.size() * word_count];
  const uint64_t* added_mask = added->slice_mask;
  uint32_t* shared_words = shared_words_.data();
  size_t shared_word_count = 0;
  for (uint32_t word = 0; word < word_count; ++word) {
    shared_words[shared_word_count] = word;
    shared_word_count += (united_mask[word] & added_mask[word]) != 0 ? 1 : 0;
    united_mask[word_count + word] = united_mask[word] | added_mask[word];
  }
  if (shared_word_count > 0) {
    find_overlaps(*added, {shared_words, shared_word_count});
    subtract_overlaps();
  }
  owners_.push_back(added);
}

// `shared_words` are the words of the slice mask in which `added` meets any owner.
void PathEvaluator::find_overlaps(const IndexedContext& added,
                                  std::span<const uint32_t> shared_words) {
  overlaps_.clear();
  for (uint32_t owner_index = 0; owner_index < owners_.size(); ++owner_index) {
    const uint64_t* owner_mask = owners_[owner_index]->slice_mask;
    const auto get_shared_bits = [&](uint32_t word) {
      return owner_mask[word] & added.slice_mask[word];
    };
    const auto first = std::ranges::find_if(shared_words, get_shared_bits);
    if (first == shared_words.end()) continue;
    const auto last = std::find_if(shared_words.rbegin(), shared_words.rend(), get_shared_bits);
    const size_t first_slice =
        size_t{*first} * kWordBits + std::countr_zero(get_shared_bits(*first));
    const size_t last_slice =
        size_t{*last} * kWordBits + kWordBits - 1 - std::countl_zero(get_shared_bits(*last));
    add_overlaps(added, owner_index, index_.get_slice_first_hash(first_slice),
                 index_.get_slice_last_hash(last_slice));
  }
}

void PathEvaluator::add_overlaps(const IndexedContext& added, uint32_t owner_index,
                                 uint32_t first_hash, uint32_t last_hash) {
  const std::span<const Tile> owner_tiles = owners_[owner_index]->tiles;
  const Tile* const added_end = std::to_address(added.tiles.end());
  const Tile* const owner_end = std::to_address(owner_tiles.end());
  const Tile* first_candidate = find_first_tile(owner_tiles, first_hash);
  for (const Tile* tile = find_first_tile(added.tiles, first_hash);
       tile != added_end && tile->area.first_hash <= last_hash; ++tile) {
    while (first_candidate->area.last_hash < tile->area.first_hash) {
      if (++first_candidate == owner_end) return;
    }
    for (const Tile* candidate = first_candidate;
         candidate != owner_end && candidate->area.first_hash <= tile->area.last_hash;
         ++candidate) {
      const Rectangle area = tile->area.intersect(candidate->area);
      if (!area.is_empty()) overlaps_.push_back({area, tile, candidate, owner_index});
    }
  }
}

// At each hash and time, the sum has counted the owners' tile with the greatest share and the added
// tile. The lesser of these is subtracted. Of equal shares, the one nearest to the egress stays.
void PathEvaluator::subtract_overlaps() {
  if (overlaps_.empty()) return;
  const bool has_one_owner = overlaps_.front().owner_index == overlaps_.back().owner_index;
  if (!has_one_owner) {
    std::ranges::sort(overlaps_, {}, [](const Overlap& overlap) {
      return std::tuple(overlap.added_tile, kFullShare - overlap.owner_tile->share,
                        overlap.owner_index);
    });
  }
  auto first_dominant = overlaps_.begin();
  for (auto overlap = overlaps_.begin(); overlap != overlaps_.end(); ++overlap) {
    if (has_one_owner || first_dominant->added_tile != overlap->added_tile) {
      first_dominant = overlap;
    }
    const bool is_added_greater = overlap->added_tile->share > overlap->owner_tile->share;
    subtract_visible_area(overlap->area,
                          is_added_greater ? *overlap->owner_tile : *overlap->added_tile,
                          {first_dominant, overlap});
  }
}

void PathEvaluator::subtract_visible_area(const Rectangle& area, const Tile& tile,
                                          std::span<const Overlap> dominant) {
  for (size_t index = 0; index < dominant.size(); ++index) {
    const Rectangle hidden = area.intersect(dominant[index].area);
    if (hidden.is_empty()) continue;
    const auto subtract_part = [&](uint32_t first_hash, uint32_t last_hash, TimeRange times) {
      subtract_visible_area({first_hash, last_hash, times}, tile, dominant.subspan(index + 1));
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
  add_term({area.times, tile.gap_index, -(area.get_width() * tile.share),
            -(area.get_width() * (kFullShare - tile.share))});
}

inline void PathEvaluator::add_term(const MassTerm& term) {
  terms_.push_back(term);
  add_mass_change(term.times.begin, term.held_mass);
  add_mass_change(term.times.end, -term.held_mass);
}

inline void PathEvaluator::add_mass_change(uint32_t time, Mass change) {
  const uint64_t is_changed = (mass_changes_[time] += change) != 0 ? 1 : 0;
  uint64_t& bits = changed_time_bits_[time / kWordBits];
  bits = (bits & ~(uint64_t{1} << time % kWordBits)) | is_changed << time % kWordBits;
}

// The earliest of equal minima.
void PathEvaluator::find_worst_time() {
  Mass worst_mass = UINT64_MAX;
  uint32_t worst_time = 0;
  Mass mass = 0;
  size_t word = 0;
  uint64_t bits = changed_time_bits_[0];
  // Calls visit_time(time) after each change before `end_time`.
  const auto apply_changes = [&](uint32_t end_time, const auto& visit_time) {
    for (;; bits = changed_time_bits_[++word]) {
      const bool is_last_word = word == end_time / kWordBits;
      uint64_t applied_bits = is_last_word ? bits & ~(UINT64_MAX << end_time % kWordBits) : bits;
      bits ^= applied_bits;
      for (; applied_bits != 0; applied_bits &= applied_bits - 1) {
        const auto time = static_cast<uint32_t>(word * kWordBits + std::countr_zero(applied_bits));
        mass += mass_changes_[time];
        visit_time(time);
      }
      if (is_last_word) return;
    }
  };
  const auto check_time = [&](uint32_t time) {
    worst_time = mass < worst_mass ? time : worst_time;
    worst_mass = std::min(worst_mass, mass);
  };
  for (const TimeRange& times : routed_times_) {
    apply_changes(times.begin + 1, [](uint32_t /*time*/) {});
    check_time(times.begin);
    apply_changes(times.end, check_time);
  }
  worst_mass_ = worst_mass;
  worst_time_ = worst_time;
}

}  // namespace flowstitch::collector
