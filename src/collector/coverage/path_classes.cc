#include "collector/coverage/path_classes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>

#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

using Masses = std::vector<Mass>;  // By critical time.

// What the paths of a class hold at most. A context adds at least its excess over `upper` to each.
struct Spread {
  Tiling upper;
  Masses deficits;  // No path's mass is below that of `upper` by more than this.
  // The mean over the paths of the coverage by which each exceeds that bound at all routed times.
  double mean_surplus = 0;
};

// The ends of paths, from `router` to the egress. The tiles omit the context of `router`, which
// depends on the previous hop.
struct SuffixClass {
  RouterId router = kNoRouter;
  RouterId next = kNoRouter;
  const StateGroup* states = nullptr;
  double path_count = 1;
  bool is_covered = false;                   // It then needs none of the following fields.
  Tiling lower;                              // What every path holds.
  std::optional<Spread> spread;              // Empty if all paths hold the same.
  std::vector<uint32_t> hiding_gap_indexes;  // Of one of the paths.
};

Tiling compute_envelope(Envelope envelope, std::span<const Tile> left,
                        std::span<const Tile> right) {
  Tiling result;
  result.reserve(left.size() + right.size());
  append_envelope(envelope, left, right, result);
  return result;
}

// A sum of integrals, so it does not depend on how equal shares are divided into tiles.
uint64_t compute_tiling_digest(const Tiling& tiles, bool includes_gaps) {
  const auto measure_interval = [](uint64_t begin, uint64_t end) {
    return mix_hash(1, end) - mix_hash(1, begin);
  };
  uint64_t digest = 0;
  for (const auto& [area, share, gap_index] : tiles) {
    digest += measure_interval(0, share + (includes_gaps ? uint64_t{gap_index + 1} << 32 : 0)) *
              measure_interval(area.first_hash, uint64_t{area.last_hash} + 1) *
              measure_interval(area.times.begin, area.times.end);
  }
  return digest;
}

class PathClassifier {
 public:
  PathClassifier(const ContextIndex& index, PathEnumerator& paths, size_t max_exact_class_count)
      : index_(index), paths_(paths), max_exact_class_count_(max_exact_class_count) {}

  std::vector<PathClass> classify_paths() {
    std::vector<PathClass> classes;
    longer_suffixes_ = {{paths_.get_egress(), kNoRouter, &paths_.get_all_states()}};
    while (!longer_suffixes_.empty()) {
      suffix_indexes_.clear();
      for (const SuffixClass& suffix : std::exchange(longer_suffixes_, {})) {
        if (paths_.is_edge(suffix.router)) {
          classes.push_back(evaluate_class(extend_suffix(suffix, kNoRouter, *suffix.states)));
        }
        paths_.visit_previous_hops(suffix.router, *suffix.states,
                                   [&](RouterId previous, const StateGroup& remaining) {
                                     add_or_join_suffix(extend_suffix(suffix, previous, remaining));
                                   });
      }
    }
    return classes;
  }

 private:
  // Also sets routed_times_ to those of `states`, unless the suffix was covered already.
  SuffixClass extend_suffix(const SuffixClass& shorter, RouterId previous,
                            const StateGroup& states) {
    SuffixClass suffix{previous, shorter.router, &states, shorter.path_count, shorter.is_covered};
    if (suffix.is_covered) return suffix;
    index_.find_routed_times(states.intervals, routed_times_);
    const IndexedContext* context = index_.find_context({previous, shorter.router, shorter.next});
    const auto add_context = [&](const Tiling& tiles) {
      return context ? compute_envelope(Envelope::kUpper, tiles, context->tiles) : tiles;
    };
    suffix.lower = add_context(shorter.lower);
    const Masses masses = compute_masses(suffix.lower, index_.get_time_count());
    suffix.is_covered = masses[find_worst_time(masses)] == kFullMass;
    if (suffix.is_covered) return suffix;
    if (const auto& spread = shorter.spread) {
      suffix.spread = {add_context(spread->upper), spread->deficits, spread->mean_surplus};
    }
    suffix.hiding_gap_indexes = shorter.hiding_gap_indexes;
    for (const uint32_t gap_index : index_.get_hiding_gap_indexes(shorter.router)) {
      suffix.hiding_gap_indexes.push_back(gap_index);
    }
    return suffix;
  }

  // The first half of the exact classes also have equal gaps.
  uint64_t compute_class_digest(const SuffixClass& suffix) const {
    if (suffix.is_covered || class_count_ >= max_exact_class_count_) return 0;
    if (2 * class_count_ >= max_exact_class_count_)
      return compute_tiling_digest(suffix.lower, false);
    uint64_t digest = compute_tiling_digest(suffix.lower, true);
    for (const uint32_t gap_index : suffix.hiding_gap_indexes) digest = mix_hash(digest, gap_index);
    return digest;
  }

  void add_or_join_suffix(SuffixClass suffix) {
    const auto [entry, is_new] =
        suffix_indexes_.try_emplace({suffix.router, suffix.next, suffix.states, suffix.is_covered,
                                     compute_class_digest(suffix)},
                                    longer_suffixes_.size());
    if (is_new) {
      ++class_count_;
      return longer_suffixes_.push_back(std::move(suffix));
    }
    SuffixClass& joined = longer_suffixes_[entry->second];
    if (!joined.is_covered && (joined.spread || suffix.spread || joined.lower != suffix.lower)) {
      joined.spread = join_spreads(joined, suffix);
      joined.lower = compute_envelope(Envelope::kLower, joined.lower, suffix.lower);
    }
    joined.path_count += suffix.path_count;
  }

  struct ClassBounds {
    Masses additive;  // Spread::mean_surplus refers to these.
    Masses greatest;  // The greater of those and the masses of SuffixClass::lower.
    double mean_surplus = 0;
  };

  ClassBounds compute_bounds(const SuffixClass& suffix) const {
    ClassBounds bounds{.greatest = compute_masses(suffix.lower, index_.get_time_count())};
    if (!suffix.spread) return {bounds.greatest, bounds.greatest};
    bounds.additive = compute_masses(suffix.spread->upper, index_.get_time_count());
    bounds.mean_surplus = suffix.spread->mean_surplus;
    for (size_t time = 0; time < bounds.additive.size(); ++time) {
      bounds.additive[time] -= suffix.spread->deficits[time];
      bounds.greatest[time] = std::max(bounds.greatest[time], bounds.additive[time]);
    }
    return bounds;
  }

  Spread join_spreads(const SuffixClass& left, const SuffixClass& right) const {
    const auto get_upper = [](const SuffixClass& suffix) -> const Tiling& {
      return suffix.spread ? suffix.spread->upper : suffix.lower;
    };
    const ClassBounds left_bounds = compute_bounds(left);
    const ClassBounds right_bounds = compute_bounds(right);
    Spread spread{compute_envelope(Envelope::kUpper, get_upper(left), get_upper(right))};
    spread.deficits = compute_masses(spread.upper, index_.get_time_count());
    Masses least(spread.deficits.size());
    for (size_t time = 0; time < least.size(); ++time) {
      least[time] = std::min(left_bounds.greatest[time], right_bounds.greatest[time]);
      spread.deficits[time] -= least[time];
    }
    const auto compute_surplus = [&](const ClassBounds& bounds) {
      return std::max(bounds.mean_surplus + find_least_excess(bounds.additive, least),
                      find_least_excess(bounds.greatest, least));
    };
    spread.mean_surplus = (left.path_count * compute_surplus(left_bounds) +
                           right.path_count * compute_surplus(right_bounds)) /
                          (left.path_count + right.path_count);
    return spread;
  }

  PathClass evaluate_class(const SuffixClass& whole_paths) {
    PathClass result{whole_paths.next, whole_paths.path_count, 1, 1};
    if (whole_paths.is_covered) return result;
    const ClassBounds bounds = compute_bounds(whole_paths);
    const uint32_t worst_time = find_worst_time(bounds.greatest);
    result.min_coverage = convert_to_coverage(bounds.greatest[worst_time]);
    result.mean_coverage =
        std::clamp(convert_to_coverage(bounds.additive[find_worst_time(bounds.additive)]) +
                       bounds.mean_surplus,
                   result.min_coverage, 1.0);

    // The causes are those of the lower envelope, in proportion.
    const std::span<const PathLoss> losses = loss_finder_.find_tiling_losses(
        whole_paths.lower, whole_paths.hiding_gap_indexes, worst_time);
    result.losses.assign(losses.begin(), losses.end());
    double total_share = 0;
    for (const PathLoss& loss : result.losses) total_share += loss.share;
    if (total_share == 0) return result;
    for (PathLoss& loss : result.losses) loss.share *= (1 - result.mean_coverage) / total_share;
    return result;
  }

  uint32_t find_worst_time(const Masses& masses) const {
    uint32_t worst_time = routed_times_[0].begin;
    for (const TimeRange& times : routed_times_) {
      for (uint32_t time = times.begin; time < times.end; ++time) {
        if (masses[time] < masses[worst_time]) worst_time = time;
      }
    }
    return worst_time;
  }

  // As a coverage, at the routed times. It can be negative.
  double find_least_excess(const Masses& masses, const Masses& base) const {
    double least = 1;
    for (const TimeRange& times : routed_times_) {
      for (uint32_t time = times.begin; time < times.end; ++time) {
        least =
            std::min(least, convert_to_coverage(masses[time]) - convert_to_coverage(base[time]));
      }
    }
    return least;
  }

  const ContextIndex& index_;
  PathEnumerator& paths_;
  const size_t max_exact_class_count_;
  LossFinder loss_finder_{index_};
  size_t class_count_ = 0;
  std::vector<TimeRange> routed_times_;
  std::vector<SuffixClass> longer_suffixes_;  // Those with the next hop count.
  // Into longer_suffixes_, by router, next, states, is_covered and digest.
  absl::flat_hash_map<std::tuple<RouterId, RouterId, const StateGroup*, bool, uint64_t>, size_t>
      suffix_indexes_;
};

}  // namespace

std::vector<PathClass> classify_paths(const ContextIndex& index, PathEnumerator& paths,
                                      size_t max_exact_class_count) {
  return PathClassifier(index, paths, max_exact_class_count).classify_paths();
}

}  // namespace flowstitch::collector
