#include "router/sampling/part_reduction.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "common/base/time.h"

namespace flowstitch::router {
namespace {

struct PartPair {
  size_t older;
  size_t newer;
};

bool have_one_ttl(const StagedPart& first, const StagedPart& second) {
  return first.ttl.is_exact() && first.ttl == second.ttl;
}

// Usually greater for the earlier of two passes of a packet.
std::pair<uint8_t, uint8_t> get_ttl_rank(const StagedPart& part) {
  return {part.ttl.max, part.ttl.label};
}

// Compares bytes per time since the start, so that a recent TTL can displace an old and rare one.
bool is_slower(const StagedPart& part, const StagedPart& other, int64_t now_us) {
  const auto get_rate = [now_us](const StagedPart& measured) {
    const int64_t age_us = std::max(now_us - measured.first_us, kMillisecondUs);
    return std::pair(static_cast<double>(measured.bytes) / static_cast<double>(age_us),
                     get_ttl_rank(measured));
  };
  return get_rate(part) < get_rate(other);
}

// Merge would not count a part that may repeat packets of a larger one, so removing it costs least.
std::optional<size_t> find_slowest_repetition(std::span<const StagedPart> parts,
                                              TransitBounds bounds) {
  bounds.min_ttl_decrease = 2;  // On most contexts, merge can add TTLs that differ by 1.
  std::optional<size_t> slowest;
  for (size_t index = 0; index < parts.size(); ++index) {
    const StagedPart& part = parts[index];
    if (slowest && !is_slower(part, parts[*slowest], parts.back().last_us)) continue;
    const auto is_original = [&](const StagedPart& other) {
      return other.bytes >= part.bytes && get_ttl_rank(other) > get_ttl_rank(part) &&
             may_precede(other, part, bounds);
    };
    if (std::ranges::any_of(parts, is_original)) slowest = index;
  }
  return slowest;
}

// Merge loses a joined part as a whole if another router recorded the flow at one of its ends or in
// the gap that it hides.
double estimate_join_cost(const StagedPart& older, const StagedPart& newer,
                          const TransitBounds& bounds) {
  const int64_t exposed_us = std::max<int64_t>(newer.first_us - older.last_us, 1) +
                             bounds.max_clock_difference_us + bounds.max_hop_delay_us;
  return static_cast<double>(older.bytes + newer.bytes) * static_cast<double>(exposed_us);
}

// A part may join its predecessor in the list, or its predecessor with the same TTL.
std::optional<PartPair> find_cheapest_join(std::span<const StagedPart> parts,
                                           const TransitBounds& bounds) {
  std::optional<PartPair> cheapest;
  double least_cost = 0;
  const bool has_several_ttls =
      std::ranges::adjacent_find(parts, std::not_fn(have_one_ttl)) != parts.end();
  const auto consider_pair = [&](size_t older, size_t newer) {
    constexpr double kLostCheckFactor = 1e6;
    const bool loses_check = has_several_ttls && (parts[older].lookback_level == 0) !=
                                                     (parts[newer].lookback_level == 0);
    const double cost = estimate_join_cost(parts[older], parts[newer], bounds) *
                        (loses_check ? kLostCheckFactor : 1);
    if (cheapest && cost >= least_cost) return;
    cheapest = {older, newer};
    least_cost = cost;
  };
  for (size_t newer = 1; newer < parts.size(); ++newer) {
    size_t older = newer - 1;
    if (parts[older].ttl.label == parts[newer].ttl.label &&
        !may_share_packet(parts[older], parts[newer], bounds)) {
      consider_pair(older, newer);
    }
    while (older > 0 && !have_one_ttl(parts[older], parts[newer])) --older;
    if (have_one_ttl(parts[older], parts[newer])) consider_pair(older, newer);
  }
  return cheapest;
}

size_t find_smallest_part(std::span<const StagedPart> parts) {
  const auto get_size = [](const StagedPart& part) {
    return std::pair(part.bytes, get_ttl_rank(part));
  };
  return std::ranges::min_element(parts, {}, get_size) - parts.begin();
}

void join_parts(PartList& parts, PartPair pair) {
  StagedPart& joined = parts[pair.newer];
  join_part(parts[pair.older], joined);
  if (!joined.ttl.is_exact()) joined.stage = kEndedStage;
  parts.erase(parts.begin() + static_cast<ptrdiff_t>(pair.older));
}

// The record keeps the time of its first packet, which decides whether it is optional.
uint64_t remove_part(PartList& parts, size_t index) {
  const StagedPart removed = parts[index];
  parts.erase(parts.begin() + static_cast<ptrdiff_t>(index));
  int64_t& first_us = std::ranges::min_element(parts, {}, &StagedPart::first_us)->first_us;
  first_us = std::min(first_us, removed.first_us);
  return removed.packets;
}

}  // namespace

uint64_t reduce_parts(PartList& parts, size_t max_count, const TransitBounds& bounds) {
  uint64_t removed_packet_count = 0;
  while (parts.size() > max_count) {
    // The newest part may be small only because it has just started.
    const auto candidates = std::span(parts).first(parts.size() - (parts.size() > 2 ? 1 : 0));
    if (const auto repetition = find_slowest_repetition(candidates, bounds)) {
      removed_packet_count += remove_part(parts, *repetition);
    } else if (const auto pair = find_cheapest_join(candidates, bounds)) {
      join_parts(parts, *pair);
    } else {
      removed_packet_count += remove_part(parts, find_smallest_part(candidates));
    }
  }
  return removed_packet_count;
}

}  // namespace flowstitch::router
