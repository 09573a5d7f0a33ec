#include "collector/merge/part_prover.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/flow/part_overlap.h"

namespace flowstitch::collector {
namespace {

// Not positive if the windows overlap.
int64_t compute_gap_us(const Counters& first, const Counters& second) {
  return std::max(first.first_us, second.first_us) - std::min(first.last_us, second.last_us);
}

// A router may count a packet as discarded before it lowers the TTL, and then forward it after all.
bool is_uncertain_discard(const MergePart& part) {
  return part.context.next == kDiscardHop && !part.is_dropped;
}

int get_min_ttl_decrease(const MergePart& first, const MergePart& second) {
  const Context& context = first.context;
  if (context != second.context)
    return is_uncertain_discard(first) || is_uncertain_discard(second) ? 0 : 1;
  // To cross a link again in the same direction, a packet must pass the routers at both ends.
  return is_router(context.previous) || is_router(context.next) ? 2 : 1;
}

// Whether one process has forwarded the packets of `forwarded` and discarded those of `discarded`,
// from one neighbor and with one TTL. A packet that passes that neighbor again has a lower TTL.
// If a pattern maps a bridge and its port, release 0.5.0 records each packet as discarded on the
// port, and as forwarded on the bridge.
bool are_outcomes_of_one_pass(const MergePart& forwarded, const MergePart& discarded) {
  const Context& context = forwarded.context;
  return forwarded.has_single_arrivals && discarded.has_single_arrivals &&
         is_router(context.previous) && context.next != kDiscardHop &&
         discarded.context == Context{context.previous, context.router, kDiscardHop} &&
         forwarded.incarnation == discarded.incarnation && forwarded.ttl.is_exact() &&
         forwarded.ttl.label == 0 && forwarded.ttl == discarded.ttl;
}

RecordPart extend_by_delay(const MergePart& part) {
  RecordPart extended = part;
  extended.last_us = std::max(part.last_us, part.held_until_us);
  return extended;
}

// Two contexts name every router of a walk of up to three hops between them. If those differ, the
// walk has no loop, and all its hops together take at most `path_delay_us`.
int64_t get_max_hop_delay_us(const MergePart& first, const MergePart& second,
                             int64_t path_delay_us) {
  const auto is_plain = [](const MergePart& part) {
    return part.ttl.is_exact() && part.ttl.label == 0 && part.context.next != kDiscardHop;
  };
  const int hop_count = std::abs(first.ttl.max - second.ttl.max);
  if ((hop_count != 2 && hop_count != 3) || !is_plain(first) || !is_plain(second))
    return path_delay_us;
  const Context& start = first.ttl.max > second.ttl.max ? first.context : second.context;
  const Context& end = first.ttl.max > second.ttl.max ? second.context : first.context;
  const auto is_between = [&](RouterId hop) {
    return is_router(hop) && hop != start.router && hop != end.router;
  };
  const int named_hop_count = start.next == end.previous ? 2 : 3;
  const bool is_loop_free = start.router != end.router && is_between(start.next) &&
                            is_between(end.previous) && named_hop_count == hop_count;
  return is_loop_free ? (path_delay_us + hop_count - 1) / hop_count : path_delay_us;
}

}  // namespace

PartProver::PartProver(const Timing& timing, Epoch epoch, PathPredicate legacy_paths)
    : timing_(timing), epoch_(epoch), legacy_paths_(std::move(legacy_paths)) {}

bool PartProver::is_clock_unusable(int64_t clock_error_us) const {
  return clock_error_us > timing_.clock_error_us &&
         clock_error_us > (timing_.epoch_us - timing_.path_delay_us) / 2;
}

bool PartProver::are_disjoint(const MergePart& first, const MergePart& second) const {
  // Two processes of one router share a clock, but see the same packets if they run at once.
  if (first.context == second.context) {
    if (first.incarnation != second.incarnation && compute_gap_us(first, second) <= 0) return false;
    const bool has_equal_ttl = first.ttl.is_exact() && first.ttl == second.ttl;
    // A router that does not report TTLs counts each pass of a packet anyway.
    if (has_equal_ttl || !first.ttl.is_known() || !second.ttl.is_known()) return true;
  }
  return is_legacy() ? are_disjoint_by_routes(first, second) : are_disjoint_by_ttls(first, second);
}

bool PartProver::may_follow_translation(const MergePart& translation, const MergePart& part) const {
  return may_precede(translation, part,
                     {.max_clock_difference_us = sum_clock_errors_us(translation, part),
                      .max_hop_delay_us = timing_.path_delay_us,
                      .min_ttl_decrease = 0});
}

bool PartProver::may_precede_delay(const MergePart& part, const MergePart& delay) const {
  return part.first_us <= delay.last_us + sum_clock_errors_us(part, delay) &&
         compute_max_hop_count(part.ttl, delay.ttl, 1) > 0;
}

int64_t PartProver::get_max_transit_us(TtlRange earlier, TtlRange later, int64_t earlier_error_us,
                                       int64_t later_error_us) const {
  return std::max(earlier_error_us, timing_.clock_error_us) +
         std::max(later_error_us, timing_.clock_error_us) +
         std::max(compute_max_hop_count(earlier, later, 0), 1) * timing_.path_delay_us;
}

int64_t PartProver::sum_clock_errors_us(const MergePart& first, const MergePart& second) const {
  return std::max(first.clock_error_us, timing_.clock_error_us) +
         std::max(second.clock_error_us, timing_.clock_error_us);
}

bool PartProver::are_disjoint_by_ttls(const MergePart& first, const MergePart& second) const {
  if (are_outcomes_of_one_pass(first, second) || are_outcomes_of_one_pass(second, first))
    return true;
  const int64_t error_sum_us = sum_clock_errors_us(first, second);
  // A router reports more than the deployment's bound if its clock has stepped.
  const bool has_one_steady_clock = first.context.router == second.context.router &&
                                    first.incarnation == second.incarnation &&
                                    error_sum_us == 2 * timing_.clock_error_us;
  // Whatever its TTLs are, a packet passes a path without a loop within the path delay.
  if ((first.has_unreliable_ttl || second.has_unreliable_ttl) &&
      first.context.router != second.context.router &&
      compute_gap_us(extend_by_delay(first), extend_by_delay(second)) <=
          error_sum_us + timing_.path_delay_us) {
    return false;
  }
  const TransitBounds bounds{
      .max_clock_difference_us = has_one_steady_clock ? 0 : error_sum_us,
      .max_hop_delay_us = get_max_hop_delay_us(first, second, timing_.path_delay_us),
      .min_ttl_decrease = get_min_ttl_decrease(first, second),
      .uses_lookback = has_one_steady_clock && first.context == second.context};
  const auto may_reach = [&](const MergePart& earlier, const MergePart& later) {
    return !earlier.is_dropped &&
           may_precede(extend_by_delay(earlier), extend_by_delay(later), bounds);
  };
  return !may_reach(first, second) && !may_reach(second, first);
}

bool PartProver::are_disjoint_by_routes(const MergePart& first, const MergePart& second) const {
  const int64_t guard_us = sum_clock_errors_us(first, second) + timing_.path_delay_us;
  if (compute_gap_us(first, second) > guard_us) return true;
  return is_overlap_within_history(first, second) && !legacy_paths_(first.context, second.context);
}

// The history spans the epoch and one configured guard interval on each side. Only a clock beyond
// its bound can put a packet from outside that span into the epoch.
bool PartProver::is_overlap_within_history(const MergePart& first, const MergePart& second) const {
  if (sum_clock_errors_us(first, second) == 2 * timing_.clock_error_us) return true;
  const auto is_within_epoch = [&](const MergePart& part) {
    const int64_t excess_us = std::max<int64_t>(part.clock_error_us - timing_.clock_error_us, 0);
    return part.first_us >= timing_.get_start_us(epoch_) + excess_us &&
           part.last_us < timing_.get_end_us(epoch_) - excess_us;
  };
  return is_within_epoch(first) || is_within_epoch(second);
}

}  // namespace flowstitch::collector
