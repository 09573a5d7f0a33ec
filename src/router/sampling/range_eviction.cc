#include "router/sampling/range_eviction.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"
#include "common/base/tune.h"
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

RangesByHops unite_version_ranges(std::span<const ReceivedVersion> versions) {
  RangesByHops ranges;
  for (const ReceivedVersion& entry : versions) add_context_ranges(entry.version->ranges, ranges);
  return ranges;
}

class RangeEvictionSearch {
 public:
  RangeEvictionSearch(int64_t now_us, std::span<const ReceivedVersion> versions,
                      size_t record_count, const RangeEvictionPolicy::RecordLister& list_records)
      : now_us_(now_us),
        versions_(versions),
        record_count_(record_count),
        list_records_(list_records),
        epoch_ranges_(unite_version_ranges(versions)) {}

  // The new owner of a range records each flow that has a packet after it received the version.
  // get_move_us(const ReceivedVersion&) estimates that time.
  std::optional<RangeEviction> find_in_lost_ranges(const auto& get_move_us) const {
    size_t index = 0;
    while (index + 1 < versions_.size() && get_move_us(versions_[index + 1]) <= now_us_) ++index;
    const auto get_number = [](const ReceivedVersion& entry) { return entry.version->number; };
    return find_outside(unite_version_ranges(versions_.subspan(index)), HashSpaceEnd::kTop,
                        [&](const EvictableRecord& record) {
                          const auto successor =
                              std::ranges::upper_bound(versions_, record.version, {}, get_number);
                          return successor != versions_.end() &&
                                 record.last_us >= get_move_us(*successor);
                        });
  }

  // Its new owner has probably held such a range as standby for the whole epoch.
  std::optional<RangeEviction> find_whole_lost_ranges(size_t first_kept_index) const {
    const RangesByHops kept = unite_version_ranges(versions_.subspan(first_kept_index));
    if (!TUNE("FAR", 1)) return find_outside(kept, HashSpaceEnd::kTop,
                        [](const EvictableRecord& /*record*/) { return true; });
    const RangesByHops lost = subtract_context_ranges(epoch_ranges_, kept);
    if (lost.empty()) return std::nullopt;
    const std::vector<EvictableRecord> records = list_records_(lost);
    if (records.size() <= record_count_ / kMinRangeEvictionDivisor) return std::nullopt;
    std::vector<StandbyEntry> sample;
    for (const EvictableRecord& record : records) sample.push_back({record.hops, record.position});
    RangeEviction eviction{intersect_context_ranges(lost, find_farthest_ranges(sample, std::min(1.0, 1.0 * record_count_ / records.size()), kept))};
    for (const EvictableRecord& record : records) {
      const auto entry = eviction.ranges.find(record.hops);
      if (entry != eviction.ranges.end() && contains_hash(entry->second, record.position)) eviction.slots.push_back(record.slot);
    }
    return eviction;
  }

  // The same share of each of the newest version's ranges, at the ends that neighbors hold as standby.
  std::optional<RangeEviction> find_range_ends(double max_depth) const {
    const RangesByHops& owned = versions_.back().version->ranges;
    const auto list_ends = [&](double depth) {
      RangesByHops ends;
      for (const auto& [hops, ranges] : owned) {
        HashRanges result;
        for (const auto [begin, end] : ranges) {
          const bool has_lower = begin > 0;
          const bool has_upper = end < kHashSpaceSize || !has_lower;
          const auto length = static_cast<uint64_t>(depth * static_cast<double>(end - begin) / (has_lower + has_upper));
          if (has_lower) result.push_back({begin, begin + length});
          if (has_upper) result.push_back({end - length, end});
        }
        ends[hops] = normalize_ranges(result);
      }
      return ends;
    };
    const std::vector<EvictableRecord> records = list_records_(list_ends(max_depth));
    const size_t count = record_count_ / TUNE("TD", 2) + 1;
    if (records.size() <= count) return std::nullopt;
    std::vector<std::pair<double, uint32_t>> depths;
    for (const EvictableRecord& record : records) {
      const auto [begin, end] = *std::ranges::upper_bound(owned.at(record.hops), uint64_t{record.position}, {}, &HashRange::end);
      const bool has_lower = begin > 0;
      const bool has_upper = end < kHashSpaceSize || !has_lower;
      const uint64_t distance = std::min(has_lower ? record.position - begin : UINT64_MAX, has_upper ? end - 1 - record.position : UINT64_MAX);
      depths.emplace_back(static_cast<double>(distance + 1) * (has_lower + has_upper) / static_cast<double>(end - begin), 0);
    }
    std::ranges::nth_element(depths, depths.begin() + count);
    RangeEviction eviction{list_ends(std::min(depths[count].first, max_depth))};
    for (const EvictableRecord& record : records) {
      if (contains_hash(eviction.ranges[record.hops], record.position)) eviction.slots.push_back(record.slot);
    }
    return eviction;
  }

  // The former owner of a range records it until the epoch ends, unless its own table fills.
  std::optional<RangeEviction> find_in_gained_ranges() const {
    return find_outside(versions_.front().version->ranges, HashSpaceEnd::kBottom,
                        [](const EvictableRecord& /*record*/) { return true; });
  }

 private:
  std::optional<RangeEviction> find_outside(const RangesByHops& kept_ranges, HashSpaceEnd end,
                                            const auto& is_duplicate) const {
    const RangesByHops moved_ranges = subtract_context_ranges(epoch_ranges_, kept_ranges);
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
  RangesByHops epoch_ranges_;
};

}  // namespace

RangeEvictionPolicy::RangeEvictionPolicy(const Timing& timing, uint32_t record_budget)
    : attempt_interval_us_(timing.epoch_us / kRangeEvictionAttemptsPerEpoch),
      usual_record_count_(record_budget / kRangeEvictionDivisor + 1),
      full_epoch_count_(kLastingOverloadEpochCount) {}

void RangeEvictionPolicy::close_epoch(size_t record_count) {
  if (record_count == 0) return;
  full_epoch_count_ = std::exchange(was_full_, false) ? full_epoch_count_ + 1 : 0;
}

std::optional<RangeEviction> RangeEvictionPolicy::choose_eviction(
    int64_t now_us, std::span<const ReceivedVersion> versions, const RecordLister& list_records, bool only_lost) {
  // Doubling bounds the number of scans in a flood.
  const size_t record_count =
      std::max(usual_record_count_, is_repeat(now_us) ? 2 * last_record_count_ : 0);
  was_full_ = true;
  last_attempt_us_ = now_us;
  last_record_count_ = 0;
  while (!versions.empty() && versions.back().version->grant_from_us > now_us) versions = versions.first(versions.size() - 1);
  if (versions.empty()) return std::nullopt;

  const RangeEvictionSearch search(now_us, versions, record_count, list_records);
  std::optional<RangeEviction> eviction;
  if (TUNE("LOST", 1) == 1) eviction = search.find_whole_lost_ranges(versions.size() - 1);
  if (full_epoch_count_ >= kLastingOverloadEpochCount ? !eviction : TUNE("LOST", 1) == 2) {
    // By the cutover, nearly all routers have a version. At this router's receipt, about half have.
    eviction = search.find_in_lost_ranges([](const ReceivedVersion& entry) {
      return std::max(entry.receipt_us, entry.version->cutover_us);
    });
    if (!eviction) eviction = search.find_in_lost_ranges(std::mem_fn(&ReceivedVersion::receipt_us));
  }
  if (!eviction && TUNE("LOST", 1) == 2) eviction = search.find_whole_lost_ranges(versions.size() - 1);
  const char* kind = "lost";  // DEBUG
  if (!eviction) kind = "gained";  // DEBUG
  if (!eviction && only_lost) {last_attempt_us_ = 0; return eviction;}
  if (!eviction && TUNE("GAINED", 1)) eviction = search.find_in_gained_ranges();
  if (!eviction) kind = "trim";  // DEBUG
  if (!eviction && TUNE("TRIM", 0) > 0) eviction = search.find_range_ends(TUNE("TRIM", 0));
  if (TUNE("DBG", 0)) fprintf(stderr, "EV %p t=%.1f v%u %s %zu\n", (void*)this, now_us % 60000000 / 1e6, versions.back().version->number, eviction ? kind : "shed", eviction ? eviction->slots.size() : 0);  // DEBUG
  if (eviction) last_record_count_ = eviction->slots.size();
  return eviction;
}

}  // namespace flowstitch::router
