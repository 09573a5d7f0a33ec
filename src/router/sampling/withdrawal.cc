#include "router/sampling/withdrawal.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"

namespace flowstitch::router {
namespace {

constexpr int64_t kWithdrawalAttemptsPerEpoch = 240;
// One withdrawal frees this part of the table.
constexpr size_t kWithdrawalDivisor = 64;
// A withdrawal that frees less than this part of the requested slots is not worth its ranges.
constexpr size_t kMinWithdrawalDivisor = 4;
// No router can claim a lost range that is withdrawn for the time before the move, so reports
// understate by far more than the eviction saves. A table accepts that only after it has filled in
// this many epochs in a row, or if it has never had room. See journal/duplicates-first.md.
constexpr size_t kLastingOverloadEpochCount = 2;

// Former owners withdraw from the top of the hash space and new owners from the bottom, so two full
// tables give up the same hash as late as possible.
enum class HashSpaceEnd { kTop, kBottom };

RangesByHops unite_version_ranges(std::span<const ReceivedVersion> versions) {
  RangesByHops ranges;
  for (const ReceivedVersion& entry : versions) add_context_ranges(entry.version->ranges, ranges);
  return ranges;
}

class WithdrawalSearch {
 public:
  WithdrawalSearch(int64_t now_us, std::span<const ReceivedVersion> versions, size_t record_count,
                   const WithdrawalPolicy::RecordLister& list_records)
      : now_us_(now_us),
        versions_(versions),
        record_count_(record_count),
        list_records_(list_records),
        epoch_ranges_(unite_version_ranges(versions)) {}

  // The new owner of a range records each flow that has a packet after it received the version.
  // get_handover_us(const ReceivedVersion&) estimates that time.
  std::optional<Withdrawal> find_in_lost_ranges(const auto& get_handover_us) const {
    size_t index = 0;
    while (index + 1 < versions_.size() && get_handover_us(versions_[index + 1]) <= now_us_)
      ++index;
    const auto get_number = [](const ReceivedVersion& entry) { return entry.version->number; };
    return find_outside(unite_version_ranges(versions_.subspan(index)), HashSpaceEnd::kTop,
                        [&](const EvictableRecord& record) {
                          const auto successor =
                              std::ranges::upper_bound(versions_, record.version, {}, get_number);
                          return successor != versions_.end() &&
                                 record.last_us >= get_handover_us(*successor);
                        });
  }

  // The former owner of a range records it until the epoch ends, unless its own table fills.
  std::optional<Withdrawal> find_in_gained_ranges() const {
    return find_outside(versions_.front().version->ranges, HashSpaceEnd::kBottom,
                        [](const EvictableRecord& /*record*/) { return true; });
  }

 private:
  std::optional<Withdrawal> find_outside(const RangesByHops& kept_ranges, HashSpaceEnd end,
                                         const auto& is_duplicate) const {
    const RangesByHops moved_ranges = subtract_context_ranges(epoch_ranges_, kept_ranges);
    if (moved_ranges.empty()) return std::nullopt;
    std::vector<EvictableRecord> records = list_records_(moved_ranges);
    std::erase_if(records, std::not_fn(is_duplicate));
    if (records.size() <= record_count_ / kMinWithdrawalDivisor) return std::nullopt;

    HashRanges hashes = get_all_hashes();
    if (records.size() > record_count_) {
      const auto count = static_cast<ptrdiff_t>(record_count_);
      const auto last =
          end == HashSpaceEnd::kTop ? records.end() - count : records.begin() + count - 1;
      std::ranges::nth_element(records, last, {}, &EvictableRecord::position);
      hashes = {end == HashSpaceEnd::kTop ? HashRange{last->position, kHashSpaceSize}
                                          : HashRange{0, uint64_t{last->position} + 1}};
    }
    Withdrawal withdrawal;
    for (const EvictableRecord& record : records) {
      if (contains_hash(hashes, record.position)) withdrawal.slots.push_back(record.slot);
    }
    for (const auto& [hops, ranges] : moved_ranges) {
      HashRanges withdrawn = intersect_ranges(ranges, hashes);
      if (!withdrawn.empty()) withdrawal.ranges[hops] = std::move(withdrawn);
    }
    return withdrawal;
  }

  int64_t now_us_;
  std::span<const ReceivedVersion> versions_;
  size_t record_count_;
  const WithdrawalPolicy::RecordLister& list_records_;
  RangesByHops epoch_ranges_;
};

}  // namespace

WithdrawalPolicy::WithdrawalPolicy(const Timing& timing, uint32_t record_budget)
    : attempt_interval_us_(timing.epoch_us / kWithdrawalAttemptsPerEpoch),
      usual_record_count_(record_budget / kWithdrawalDivisor + 1),
      full_epoch_count_(kLastingOverloadEpochCount) {}

void WithdrawalPolicy::close_epoch(size_t record_count) {
  if (record_count == 0) return;
  full_epoch_count_ = std::exchange(was_full_, false) ? full_epoch_count_ + 1 : 0;
}

std::optional<Withdrawal> WithdrawalPolicy::choose_withdrawal(
    int64_t now_us, std::span<const ReceivedVersion> versions, const RecordLister& list_records) {
  // Doubling bounds the number of scans in a flood.
  const size_t record_count =
      std::max(usual_record_count_, is_repeat(now_us) ? 2 * last_record_count_ : 0);
  was_full_ = true;
  last_attempt_us_ = now_us;
  last_record_count_ = 0;
  if (versions.size() < 2) return std::nullopt;

  const WithdrawalSearch search(now_us, versions, record_count, list_records);
  std::optional<Withdrawal> withdrawal;
  if (getenv("T_LOST") && full_epoch_count_ >= kLastingOverloadEpochCount) {
    // By the cutover, nearly all routers have a version. At this router's receipt, about half have.
    withdrawal = search.find_in_lost_ranges([](const ReceivedVersion& entry) {
      return std::max(entry.receipt_us, entry.version->cutover_us);
    });
    if (!withdrawal)
      withdrawal = search.find_in_lost_ranges(std::mem_fn(&ReceivedVersion::receipt_us));
  }
  if (!withdrawal) withdrawal = search.find_in_gained_ranges();
  if (withdrawal) last_record_count_ = withdrawal->slots.size();
  return withdrawal;
}

}  // namespace flowstitch::router
