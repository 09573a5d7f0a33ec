#include "router/sampling/standby_eviction.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/hash_ranges.h"

namespace flowstitch::router {
namespace {

// Each eviction scans the table, so the first ones free a large part of it. The last ones are
// small, because the nearest entries are the most valuable.
constexpr size_t kMaxStandbyEvictionDivisor = 12;
constexpr size_t kMinStandbyEvictionDivisor = 128;
constexpr size_t kStandbyCountDivisor = 4;

// A context without ranges is farther than any other, and is ordered by position.
uint64_t measure_distance(const HashRanges& ranges, uint64_t position) {
  const auto next = std::ranges::upper_bound(ranges, position, {}, &HashRange::end);
  uint64_t distance = kHashSpaceSize + position;
  if (next != ranges.end()) distance = next->begin - std::min(next->begin, position);
  if (next != ranges.begin()) distance = std::min(distance, position - next[-1].end + 1);
  return distance;
}

// The hashes for which measure_distance is at least `distance`.
HashRanges list_distant_hashes(HashRanges ranges, uint64_t distance) {
  if (distance == 0) return get_all_hashes();
  if (ranges.empty()) return {{distance - std::min(distance, kHashSpaceSize), kHashSpaceSize}};
  for (HashRange& range : ranges) {
    range = {range.begin - std::min(range.begin, distance - 1),
             std::min(range.end + distance - 1, kHashSpaceSize)};
  }
  return subtract_ranges(get_all_hashes(), normalize_ranges(std::move(ranges)));
}

}  // namespace

size_t compute_standby_eviction_count(size_t standby_count, size_t record_budget) {
  return std::clamp(standby_count / kStandbyCountDivisor,
                    record_budget / kMinStandbyEvictionDivisor + 1,
                    record_budget / kMaxStandbyEvictionDivisor + 1);
}

RangesByHops find_farthest_ranges(std::span<const EntryPosition> sample, double evicted_share,
                                  const RangesByHops& own_ranges) {
  // In a level plan, an empty range grows from the start of the hash space at an ingress, and from
  // its end at an egress.
  const HashRanges first_hash = {{0, 1}};
  const HashRanges last_hash = {{kHashSpaceSize - 1, kHashSpaceSize}};
  const HashRanges no_ranges;
  const auto get_ranges = [&](uint32_t hops) -> const HashRanges& {
    const auto entry = own_ranges.find(hops);
    if (entry != own_ranges.end() && !entry->second.empty()) return entry->second;
    const Context context = unpack_hops(kNoRouter, hops);
    if (context.previous == kNoRouter) return first_hash;
    return is_router(context.next) ? no_ranges : last_hash;
  };
  std::vector<std::pair<uint64_t, uint32_t>> distances;  // With the hops.
  distances.reserve(sample.size());
  for (const auto [hops, position] : sample)
    distances.emplace_back(measure_distance(get_ranges(hops), position), hops);
  const auto last = distances.begin() +
                    static_cast<ptrdiff_t>(evicted_share * static_cast<double>(sample.size() - 1));
  std::ranges::nth_element(distances, last, std::greater{});
  RangesByHops farthest;
  for (const auto& [distance, hops] : std::span(distances.begin(), last + 1)) {
    if (!farthest.contains(hops))
      farthest[hops] = list_distant_hashes(get_ranges(hops), last->first);
  }
  return farthest;
}

}  // namespace flowstitch::router
