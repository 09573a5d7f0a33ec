#include "collector/merge/part_selector.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <tuple>

#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxLegacySearchedPartCount = 32;

// Ties between sets go to the one with the lowest rank.
IndependentSetSolver::VertexSet get_rank_bit(size_t rank) {
  return IndependentSetSolver::VertexSet{1} << (IndependentSetSolver::kMaxVertexCount - 1 - rank);
}

}  // namespace

PartSelector::PartSelector(const Timing& timing, Epoch epoch, PathPredicate legacy_paths,
                           UpgradedEpochs upgraded, bool has_changed_bounds)
    : timing_(timing),
      epoch_(epoch),
      upgraded_(upgraded),
      has_changed_bounds_(has_changed_bounds),
      prover_(timing, epoch, std::move(legacy_paths)) {}

void PartSelector::select_parts(std::span<MergePart> parts, std::span<MergePart> previous_parts,
                                const ManifestEvidence& evidence, const FlowKey& key) {
  mark_delayed_parts(previous_parts);
  mark_delayed_parts(parts);
  find_eligible_parts(previous_parts, epoch_ - 1, previous_eligible_);
  find_eligible_parts(parts, epoch_, candidates_);
  // Eligibility must not depend on manifests, because the next epoch's merge does not read them.
  for (MergePart& part : parts) part.has_unreliable_ttl = evidence.has_raised_ttls();
  const auto is_discard = [](const MergePart& part) { return part.context.next == kDiscardHop; };
  if (std::ranges::any_of(parts, is_discard) || std::ranges::any_of(previous_parts, is_discard)) {
    for (MergePart& part : parts) evidence.mark_discards(key, false, part);
    for (MergePart& part : previous_parts) evidence.mark_discards(key, true, part);
  }
  mark_translated_parts(parts, parts);
  mark_translated_parts(parts, previous_parts);
  translated_.clear();
  std::erase_if(candidates_, [&](MergePart* part) {
    if (part->is_translated) translated_.push_back(part);
    return part->is_translated ||
           !std::ranges::all_of(previous_eligible_, [&](const MergePart* previous) {
             return prover_.are_disjoint(*part, *previous);
           });
  });
  // Such parts also hold a flow of their own, which needs a row. They stay uncounted.
  if (!translated_.empty() && has_untranslated_packets(translated_, parts, previous_parts)) {
    for (MergePart* part : translated_) part->is_translated = false;
  }
  for (MergePart& part : parts) part.is_counted = false;
  mark_best_set(candidates_);
}

void PartSelector::mark_translated_parts(std::span<MergePart> parts,
                                         std::span<const MergePart> possible_translations) const {
  for (const MergePart& translation : possible_translations) {
    if (!is_translation(translation.context) || is_delay_record(translation.context)) continue;
    for (MergePart& part : parts) {
      part.is_translated = part.is_translated || prover_.may_follow_translation(translation, part);
    }
  }
}

void PartSelector::mark_delayed_parts(std::span<MergePart> parts) const {
  for (MergePart& delay : parts) {
    if (!is_delay_record(delay.context)) continue;
    delay.is_translated = true;  // It is no flow's row.
    for (MergePart& part : parts) {
      if (prover_.may_precede_delay(part, delay))
        part.held_until_us =
            std::max(part.held_until_us, delay.last_us + 2 * timing_.clock_error_us);
    }
  }
}

// Delay and clock skew move up to one guard interval of a record's packets to an adjacent epoch.
bool PartSelector::has_untranslated_packets(PartPointers& removed, std::span<const MergePart> parts,
                                            std::span<const MergePart> previous_parts) {
  const int64_t guard_us = std::max<int64_t>(timing_.get_guard_us(), 1);
  const auto estimate_moved_count = [&](const MergePart& part) {
    const auto duration_us = static_cast<double>(std::max(part.last_us - part.first_us, guard_us));
    return std::ceil(static_cast<double>(part.packets) * static_cast<double>(guard_us) /
                     duration_us);
  };
  const auto has_removed_part = [&](const MergePart& translation) {
    return is_translation(translation.context) && !is_delay_record(translation.context) &&
           std::ranges::any_of(removed, [&](const MergePart* part) {
             return prover_.may_follow_translation(translation, *part);
           });
  };
  double translated_count = 0;
  for (const MergePart& part : previous_parts) {
    if (has_removed_part(part)) translated_count += estimate_moved_count(part);
  }
  for (const MergePart& part : parts) {
    if (!has_removed_part(part)) continue;
    translated_count += static_cast<double>(part.packets);
    if (part.last_us >= timing_.get_end_us(epoch_) - guard_us)
      translated_count += estimate_moved_count(part);
  }
  return static_cast<double>(mark_best_set(removed).packets) > translated_count;
}

void PartSelector::find_eligible_parts(std::span<MergePart> parts, Epoch epoch,
                                       PartPointers& eligible) {
  eligible.clear();
  // Under other bounds, the previous epoch may count any of its parts.
  const bool are_all_eligible = has_changed_bounds_ && epoch != epoch_;
  bool has_all_ttls = true;
  for (MergePart& part : parts) {
    if ((prover_.is_clock_unusable(part.clock_error_us) && !are_all_eligible) ||
        is_translation(part.context))
      continue;
    eligible.push_back(&part);
    has_all_ttls = has_all_ttls && part.ttl.is_known();
  }
  if (eligible.size() <= 1 || prover_.is_legacy() || are_all_eligible) return;
  if (has_all_ttls) return prefer_first_pass(epoch, eligible);
  // Any other epoch may have been merged by the legacy rules, for which all parts are eligible.
  if (epoch == epoch_ ? upgraded_.current : upgraded_.previous) prefer_last_owner(epoch, eligible);
}

// Without TTLs, a former owner's part conflicts with most of the next epoch, in which the new owner
// may have just one part. So it is not eligible if the flow appears to continue. Of several owners
// that record until the end, the one that started last is the new one.
void PartSelector::prefer_last_owner(Epoch epoch, PartPointers& eligible) const {
  constexpr int64_t kIdleTimeoutsPerEpoch = 8;
  const int64_t end_us = timing_.get_end_us(epoch);
  const int64_t last_us = std::ranges::max(eligible, {}, &MergePart::last_us)->last_us;
  if (last_us < end_us - timing_.epoch_us / kIdleTimeoutsPerEpoch) return;
  const auto rank_owner = [&](const MergePart* part) {
    Counters record;
    for (const MergePart* other : eligible) {
      if (other->context == part->context) add_counters(*other, record);
    }
    return std::pair(part->last_us >= last_us - timing_.get_guard_us(), record.first_us);
  };
  MergePart continuation = *std::ranges::max(eligible, {}, rank_owner);
  continuation.first_us = continuation.last_us = end_us;
  std::erase_if(eligible, [&](const MergePart* part) {
    return part->context != continuation.context && !prover_.are_disjoint(*part, continuation);
  });
}

// If every packet of a flow is observed twice, the second observations at the end of each epoch
// would disqualify the first ones at the start of the next. So they are not eligible if the parts
// with the greatest TTL lack no more than the packets of one guard interval. Discarded
// packets may have no second observation, so their TTLs do not define the first pass.
void PartSelector::prefer_first_pass(Epoch epoch, PartPointers& eligible) {
  const int64_t end_us = timing_.get_end_us(epoch);
  const int64_t guard_us = timing_.get_guard_us();
  uint8_t max_ttl = 0;
  for (const MergePart* part : eligible) {
    if (part->context.next != kDiscardHop) max_ttl = std::max(max_ttl, part->ttl.max);
  }
  first_pass_.clear();
  for (MergePart* part : eligible) {
    if (part->ttl.max >= max_ttl) first_pass_.push_back(part);
  }
  const auto is_later_pass_at_end = [&](const MergePart* part) {
    const auto is_disjoint = [&](const MergePart* first) {
      return prover_.are_disjoint(*first, *part);
    };
    return part->ttl.max < max_ttl && part->last_us >= end_us - guard_us &&
           !std::ranges::all_of(first_pass_, is_disjoint);
  };
  if (std::ranges::none_of(eligible, is_later_pass_at_end)) return;

  const Counters first_pass = mark_best_set(first_pass_);
  const int64_t duration_us = std::max({end_us - first_pass.first_us, guard_us, int64_t{1}});
  const double guard_share = static_cast<double>(guard_us) / static_cast<double>(duration_us);
  const auto packet_count = static_cast<double>(std::max<uint64_t>(first_pass.packets, 1));
  const double tolerated_share = std::ceil(packet_count * guard_share) / packet_count;
  const double max_bytes =
      std::round(static_cast<double>(first_pass.bytes) * (1 + tolerated_share));
  if (static_cast<double>(mark_best_set(eligible).bytes) <= max_bytes) eligible = first_pass_;
}

// The search covers only the largest parts. Each further part counts if it is disjoint from all
// that count already, which is also exact for two parts.
Counters PartSelector::mark_best_set(PartPointers& candidates) {
  std::ranges::sort(candidates, std::greater<>(), [](const MergePart* part) {
    return std::tuple(part->bytes, part->packets, part->ttl.max, part);
  });
  const size_t max_searched_count =
      prover_.is_legacy() ? kMaxLegacySearchedPartCount : IndependentSetSolver::kMaxVertexCount;
  const size_t searched_count =
      candidates.size() <= 2 ? 0 : std::min(candidates.size(), max_searched_count);
  if (searched_count > 0) mark_exact_best_set(std::span(candidates).first(searched_count));

  Counters total;
  for (size_t rank = 0; rank < candidates.size(); ++rank) {
    MergePart& part = *candidates[rank];
    const auto is_compatible = [&](const MergePart* other) {
      return !other->is_counted || prover_.are_disjoint(part, *other);
    };
    if (rank >= searched_count) {
      part.is_counted = std::ranges::all_of(std::span(candidates).first(rank), is_compatible);
    }
    if (part.is_counted) add_counters(part, total);
  }
  return total;
}

void PartSelector::mark_exact_best_set(std::span<MergePart* const> candidates) {
  std::array<size_t, IndependentSetSolver::kMaxVertexCount> rank_buffer;
  const std::span ranks = std::span(rank_buffer).first(candidates.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::sort(ranks, {},
                    [&](size_t rank) { return std::pair(candidates[rank]->first_us, rank); });
  vertices_.clear();
  for (const size_t rank : ranks) {
    IndependentSetSolver::Vertex vertex{.bit = get_rank_bit(rank),
                                        .weight = candidates[rank]->bytes};
    for (const size_t later_rank : ranks.subspan(vertices_.size() + 1)) {
      if (prover_.are_disjoint(*candidates[rank], *candidates[later_rank])) continue;
      vertex.later_neighbors |= get_rank_bit(later_rank);
    }
    vertices_.push_back(vertex);
  }
  const IndependentSetSolver::VertexSet best_set = solver_.find_best_set(vertices_);
  for (const size_t rank : ranks)
    candidates[rank]->is_counted = (best_set & get_rank_bit(rank)) != 0;
}

}  // namespace flowstitch::collector
