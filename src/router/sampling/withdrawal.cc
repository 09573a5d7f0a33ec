#include "router/sampling/withdrawal.h"

#include <algorithm>
#include <utility>

#include "common/base/hash_ranges.h"

namespace flowstitch::router {
namespace {

// A withdrawal that frees less than this part of the requested slots is not worth its ranges.
constexpr size_t kMinWithdrawalDivisor = 4;

// Former owners withdraw from the top of the hash space and new owners from the bottom, so two full
// tables give up the same hash as late as possible.
enum class HashSpaceEnd { kTop, kBottom };

class WithdrawalSearch {
 public:
  WithdrawalSearch(Sampler& sampler, std::span<const ReceivedVersion> versions, size_t record_count)
      : sampler_(sampler), versions_(versions), record_count_(record_count) {
    for (const ReceivedVersion& entry : versions)
      add_context_ranges(entry.version->ranges, epoch_ranges_);
  }

  // The new owner of a range records each flow that has a packet after it received the version.
  std::optional<Withdrawal> find_in_lost_ranges() {
    const auto get_number = [](const ReceivedVersion& entry) { return entry.version->number; };
    return find_outside(
        *versions_.back().version, HashSpaceEnd::kTop,
        [&](ContextIndex context, uint32_t position, int64_t last_us) {
          const uint32_t number = sampler_.get_selection().find_version(context, position);
          const auto successor = std::ranges::upper_bound(versions_, number, {}, get_number);
          return successor != versions_.end() && last_us >= successor->receipt_us;
        });
  }

  // The former owner of a range records it until the epoch ends, unless its own table fills.
  std::optional<Withdrawal> find_in_gained_ranges() {
    return find_outside(*versions_.front().version, HashSpaceEnd::kBottom,
                        [](auto... /*record*/) { return true; });
  }

 private:
  using Candidate = std::pair<uint32_t, SlotIndex>;  // A hash position and the slot of its record.

  std::vector<Candidate> list_candidates(const RangesByHops& ranges, const auto& is_duplicate) {
    const Selection selection = sampler_.select_ranges(ranges);
    const uint64_t large_flow_bytes = sampler_.measure_large_flow_bytes();
    const FlowTable& table = sampler_.get_table();
    std::vector<Candidate> candidates;
    table.visit_slots([&](SlotIndex slot) {
      const FlowHash hash = table.get_hash(slot);
      const ContextIndex context = table.get_context(slot);
      if (!selection.contains_position(context, hash.position)) return;
      const Counters total = table.sum_parts(slot);
      const int64_t start_us = sampler_.get_epoch_start_us();
      const bool is_large =
          total.bytes > large_flow_bytes || hash.priority >= table.get_status().priority_threshold;
      // The periods of a crashed predecessor still claim its records.
      const bool is_recovered = start_us + total.first_us < versions_.front().receipt_us;
      if (!is_large && !is_recovered &&
          is_duplicate(context, hash.position, start_us + total.last_us)) {
        candidates.emplace_back(hash.position, slot);
      }
    });
    return candidates;
  }

  // Searches the ranges of the open epoch that `version` lacks.
  std::optional<Withdrawal> find_outside(const RouterVersion& version, HashSpaceEnd end,
                                         const auto& is_duplicate) {
    const RangesByHops moved_ranges = subtract_context_ranges(epoch_ranges_, version.ranges);
    if (moved_ranges.empty()) return std::nullopt;
    std::vector<Candidate> candidates = list_candidates(moved_ranges, is_duplicate);
    if (candidates.size() <= record_count_ / kMinWithdrawalDivisor) return std::nullopt;

    HashRanges hashes = get_all_hashes();
    if (candidates.size() > record_count_) {
      const auto count = static_cast<ptrdiff_t>(record_count_);
      const auto last =
          end == HashSpaceEnd::kTop ? candidates.end() - count : candidates.begin() + count - 1;
      std::ranges::nth_element(candidates, last);
      hashes = {end == HashSpaceEnd::kTop ? HashRange{last->first, kHashSpaceSize}
                                          : HashRange{0, uint64_t{last->first} + 1}};
    }
    Withdrawal withdrawal;
    for (const auto& [position, slot] : candidates) {
      if (contains_hash(hashes, position)) withdrawal.slots.push_back(slot);
    }
    for (const auto& [hops, ranges] : moved_ranges) {
      HashRanges withdrawn = intersect_ranges(ranges, hashes);
      if (!withdrawn.empty()) withdrawal.ranges[hops] = std::move(withdrawn);
    }
    return withdrawal;
  }

  Sampler& sampler_;
  std::span<const ReceivedVersion> versions_;
  size_t record_count_;
  RangesByHops epoch_ranges_;  // The union of versions_.
};

}  // namespace

std::optional<Withdrawal> choose_withdrawal(Sampler& sampler,
                                            std::span<const ReceivedVersion> versions,
                                            size_t record_count) {
  if (versions.size() < 2) return std::nullopt;
  WithdrawalSearch search(sampler, versions, record_count);
  if (std::optional<Withdrawal> withdrawal = search.find_in_lost_ranges()) return withdrawal;
  return search.find_in_gained_ranges();
}

}  // namespace flowstitch::router
