#include "router/sampling/range_eviction.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"
#include "router/sampling/standby_eviction.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kRangeEvictionAttemptsPerEpoch = 240;
// One eviction frees this part of the table.
constexpr size_t kRangeEvictionDivisor = 64;
// An eviction that frees less than this part of the requested slots is not worth its ranges.
constexpr size_t kMinRangeEvictionDivisor = 4;
// No router can claim a lost range that is evicted for the time before the move, so reports
// understate by far more than the eviction saves. A table accepts that only after it has filled in
// this many epochs in a row, or if it has never had room. See journal/duplicates-first.md.
constexpr size_t kLastingOverloadEpochCount = 2;

// Former owners evict from the top of the hash space and new owners from the bottom, so two full
// tables give up the same hash as late as possible.
enum class HashSpaceEnd { kTop, kBottom };

// The ranges of `versions` that the last of them lacks, and some that it has regained.
RangesByHops unite_lost_ranges(std::span<const ReceivedVersion> versions) {
  RangesByHops ranges;
  for (const ReceivedVersion& entry : versions.first(versions.size() - 1))
    add_context_ranges(*entry.lost_ranges, ranges);
  return ranges;
}

// A version for the next epoch starts one guard interval early, but takes no range from the open
// one: its new owners lack all earlier flows.
std::span<const ReceivedVersion> omit_next_epoch_versions(std::span<const ReceivedVersion> versions,
                                                          int64_t epoch_end_us) {
  while (!versions.empty() && (versions.back().version->cutover_us == epoch_end_us ||
                               versions.back().version->grant_from_us >= epoch_end_us)) {
    versions = versions.first(versions.size() - 1);
  }
  return versions;
}

class RangeEvictionSearch {
 public:
  RangeEvictionSearch(int64_t now_us, std::span<const ReceivedVersion> versions,
                      size_t record_count, const RangeEvictionPolicy::RecordLister& list_records)
      : now_us_(now_us),
        versions_(versions),
        record_count_(record_count),
        list_records_(list_records) {}

  // The new owner of a range records each flow that has a packet after it received the version.
  // get_move_us(const ReceivedVersion&) estimates that time.
  std::optional<RangeEviction> find_in_lost_ranges(const auto& get_move_us) const {
    size_t index = 0;
    while (index + 1 < versions_.size() && get_move_us(versions_[index + 1]) <= now_us_) ++index;
    const auto get_number = [](const ReceivedVersion& entry) { return entry.version->number; };
    return find_in_ranges(
        list_lost_ranges(index), HashSpaceEnd::kTop, [&](const EvictableRecord& record) {
          const auto successor =
              std::ranges::upper_bound(versions_, record.version, {}, get_number);
          return successor != versions_.end() && record.last_us >= get_move_us(*successor);
        });
  }

  std::optional<RangeEviction> find_farthest_lost_ranges() const {
    const RangesByHops& own_ranges = versions_.back().version->ranges;
    const RangesByHops lost_ranges = list_lost_ranges(versions_.size() - 1);
    if (lost_ranges.empty()) return std::nullopt;
    const std::vector<EvictableRecord> records = list_records_(lost_ranges);
    if (records.size() <= record_count_ / kMinRangeEvictionDivisor) return std::nullopt;
    std::vector<EntryPosition> positions;
    positions.reserve(records.size());
    for (const EvictableRecord& record : records)
      positions.push_back({record.hops, record.position});
    const double share = static_cast<double>(record_count_) / static_cast<double>(records.size());
    RangeEviction eviction{intersect_context_ranges(
        lost_ranges, find_farthest_ranges(positions, std::min(share, 1.0), own_ranges))};
    for (const EvictableRecord& record : records) {
      const auto entry = eviction.ranges.find(record.hops);
      if (entry != eviction.ranges.end() && contains_hash(entry->second, record.position))
        eviction.slots.push_back(record.slot);
    }
    return eviction;
  }

  // The former owner of a range records it until the epoch ends, unless its own table fills.
  std::optional<RangeEviction> find_in_gained_ranges() const {
    const RangesByHops& first_ranges = versions_.front().version->ranges;
    RangesByHops gained = subtract_context_ranges(versions_.back().version->ranges, first_ranges);
    add_context_ranges(subtract_context_ranges(unite_lost_ranges(versions_), first_ranges), gained);
    return find_in_ranges(gained, HashSpaceEnd::kBottom,
                          [](const EvictableRecord& /*record*/) { return true; });
  }

 private:
  // The ranges that only the versions before `index` have.
  RangesByHops list_lost_ranges(size_t index) const {
    const RangesByHops lost = subtract_context_ranges(unite_lost_ranges(versions_.first(index + 1)),
                                                      versions_.back().version->ranges);
    return subtract_context_ranges(lost, unite_lost_ranges(versions_.subspan(index)));
  }

  std::optional<RangeEviction> find_in_ranges(const RangesByHops& moved_ranges, HashSpaceEnd end,
                                              const auto& is_duplicate) const {
    if (moved_ranges.empty()) return std::nullopt;
    std::vector<EvictableRecord> records = list_records_(moved_ranges);
    std::erase_if(records, std::not_fn(is_duplicate));
    if (records.size() <= record_count_ / kMinRangeEvictionDivisor) return std::nullopt;

    HashRanges hashes = get_all_hashes();
    if (records.size() > record_count_) {
      const auto count = static_cast<ptrdiff_t>(record_count_);
      const auto last =
          end == HashSpaceEnd::kTop ? records.end() - count : records.begin() + count - 1;
      std::ranges::nth_element(records, last, {}, &EvictableRecord::position);
      hashes = {end == HashSpaceEnd::kTop ? HashRange{last->position, kHashSpaceSize}
                                          : HashRange{0, uint64_t{last->position} + 1}};
    }
    RangeEviction eviction;
    for (const EvictableRecord& record : records) {
      if (contains_hash(hashes, record.position)) eviction.slots.push_back(record.slot);
    }
    for (const auto& [hops, ranges] : moved_ranges) {
      HashRanges evicted = intersect_ranges(ranges, hashes);
      if (!evicted.empty()) eviction.ranges[hops] = std::move(evicted);
    }
    return eviction;
  }

  int64_t now_us_;
  std::span<const ReceivedVersion> versions_;
  size_t record_count_;
  const RangeEvictionPolicy::RecordLister& list_records_;
};

}  // namespace

RangeEvictionPolicy::RangeEvictionPolicy(const Timing& timing, uint32_t record_budget)
    : timing_(timing),
      attempt_interval_us_(timing.epoch_us / kRangeEvictionAttemptsPerEpoch),
      usual_record_count_(record_budget / kRangeEvictionDivisor + 1),
      full_epoch_count_(kLastingOverloadEpochCount) {}

void RangeEvictionPolicy::close_epoch(size_t record_count) {
  exhausted_version_ = 0;
  if (record_count == 0) return;
  full_epoch_count_ = std::exchange(was_full_, false) ? full_epoch_count_ + 1 : 0;
}

// Doubling bounds the number of scans in a flood.
size_t RangeEvictionPolicy::choose_record_count(int64_t now_us) const {
  return std::max(usual_record_count_, is_repeat(now_us) ? 2 * last_record_count_ : 0);
}

std::optional<RangeEviction> RangeEvictionPolicy::choose_lost_ranges(
    int64_t now_us, std::span<const ReceivedVersion> versions, const RecordLister& list_records) {
  const Epoch epoch = timing_.get_epoch(now_us - 1);  // The packets so far precede `now_us`.
  versions = omit_next_epoch_versions(versions, timing_.get_end_us(epoch));
  if (versions.size() < 2) return std::nullopt;
  const RouterVersion& newest = *versions.back().version;
  if (newest.grant_from_us == 0 || newest.grant_from_us > timing_.get_start_us(epoch) ||
      newest.number == exhausted_version_) {
    return std::nullopt;
  }
  const RangeEvictionSearch search(now_us, versions, choose_record_count(now_us), list_records);
  std::optional<RangeEviction> eviction =
      search.find_in_lost_ranges(std::mem_fn(&ReceivedVersion::receipt_us));
  if (!eviction) eviction = search.find_farthest_lost_ranges();
  if (eviction) {
    last_attempt_us_ = now_us;
    last_record_count_ = eviction->slots.size();
  } else {
    exhausted_version_ = newest.number;
  }
  return eviction;
}

std::optional<RangeEviction> RangeEvictionPolicy::choose_eviction(
    int64_t now_us, std::span<const ReceivedVersion> versions, const RecordLister& list_records) {
  const size_t record_count = choose_record_count(now_us);
  was_full_ = true;
  last_attempt_us_ = now_us;
  last_record_count_ = 0;
  versions = omit_next_epoch_versions(versions, timing_.get_end_us(timing_.get_epoch(now_us - 1)));
  if (versions.size() < 2) return std::nullopt;

  const RangeEvictionSearch search(now_us, versions, record_count, list_records);
  std::optional<RangeEviction> eviction;
  if (full_epoch_count_ >= kLastingOverloadEpochCount) {
    // By the cutover, nearly all routers have a version. At this router's receipt, about half have.
    eviction = search.find_in_lost_ranges([](const ReceivedVersion& entry) {
      return std::max(entry.receipt_us, entry.version->cutover_us);
    });
    if (!eviction) eviction = search.find_in_lost_ranges(std::mem_fn(&ReceivedVersion::receipt_us));
  }
  // Under a lasting overload, the former owners are full too. With standby they erase lost ranges.
  const bool may_have_former_owner =
      full_epoch_count_ < kLastingOverloadEpochCount || versions.back().version->grant_from_us == 0;
  if (!eviction && may_have_former_owner) eviction = search.find_in_gained_ranges();
  if (eviction) last_record_count_ = eviction->slots.size();
  return eviction;
}

}  // namespace flowstitch::router
