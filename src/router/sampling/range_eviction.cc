#include "router/sampling/range_eviction.h"

#include <algorithm>
#include <utility>

#include "common/base/experiment_parameter.h"
#include "common/base/hash_ranges.h"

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

  // The former owner of a range records it until the epoch ends, unless its own table fills.
  std::optional<RangeEviction> find_in_gained_ranges() const {
    return find_outside(versions_.front().version->ranges, HashSpaceEnd::kBottom,
                        [](const EvictableRecord& /*record*/) { return true; });
  }

  std::optional<RangeEviction> find_before_cutover() const {
    RangeEviction eviction;
    for (size_t index = 1; index < versions_.size(); ++index) {
      const RangesByHops gained = subtract_context_ranges(
          versions_[index].version->ranges, unite_version_ranges(versions_.first(index)));
      if (gained.empty()) continue;
      for (const EvictableRecord& record : list_records_(gained)) {
        if (record.last_us < versions_[index].version->cutover_us)
          eviction.slots.push_back(record.slot);
      }
    }
    if (eviction.slots.size() <= record_count_ / kMinRangeEvictionDivisor) return std::nullopt;
    return eviction;
  }

  double budget = 0;

 private:
  std::optional<RangeEviction> find_outside(const RangesByHops& kept_ranges, HashSpaceEnd end,
                                            const auto& is_duplicate) const {
    RangesByHops moved_ranges = subtract_context_ranges(epoch_ranges_, kept_ranges);
    if (moved_ranges.empty()) return std::nullopt;
    std::vector<EvictableRecord> records = list_records_(moved_ranges);
    std::erase_if(records, std::not_fn(is_duplicate));
    if (EXPERIMENT_PARAMETER(DENS, 0)) {
      std::map<uint32_t, double> counts;
      for (const auto& record : records) ++counts[record.hops];
      std::erase_if(moved_ranges, [&](const auto& entry) {
        return counts[entry.first] <
               EXPERIMENT_PARAMETER(DENS, 0) * budget * compute_hash_share(entry.second);
      });
      std::erase_if(records,
                    [&](const auto& record) { return !moved_ranges.contains(record.hops); });
    }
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
    eviction.is_lost = end == HashSpaceEnd::kTop;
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
    int64_t now_us, std::span<const ReceivedVersion> versions, const RecordLister& list_records) {
  // Doubling bounds the number of scans in a flood.
  const size_t record_count =
      std::max(usual_record_count_, is_repeat(now_us) ? 2 * last_record_count_ : 0);
  was_full_ = true;
  last_attempt_us_ = now_us;
  last_record_count_ = 0;
  if (versions.size() < 2) return std::nullopt;

  RangeEvictionSearch search(now_us, versions, record_count, list_records);
  search.budget = usual_record_count_ * 64.0;
  std::optional<RangeEviction> eviction;
  if (EXPERIMENT_PARAMETER(EARLY, 0)) eviction = search.find_before_cutover();
  const bool may_lose = full_epoch_count_ >= EXPERIMENT_PARAMETER(LOST, kLastingOverloadEpochCount);
  if (!eviction && may_lose) {
    // By the cutover, nearly all routers have a version. At this router's receipt, about half have.
    eviction = search.find_in_lost_ranges([](const ReceivedVersion& entry) {
      return std::max(entry.receipt_us, entry.version->cutover_us);
    });
    if (!eviction && EXPERIMENT_PARAMETER(RCPT, 1))
      eviction = search.find_in_lost_ranges(std::mem_fn(&ReceivedVersion::receipt_us));
  }
  if (!eviction && may_lose && EXPERIMENT_PARAMETER(UNCL, 0) == 1)
    eviction = search.find_in_lost_ranges([](auto&) { return int64_t{0}; });
  if (!eviction && EXPERIMENT_PARAMETER(GEV, 1)) eviction = search.find_in_gained_ranges();
  if (!eviction && may_lose && EXPERIMENT_PARAMETER(UNCL, 0) == 2)
    eviction = search.find_in_lost_ranges([](auto&) { return int64_t{0}; });
  if (eviction) last_record_count_ = eviction->slots.size();
  return eviction;
}

}  // namespace flowstitch::router
