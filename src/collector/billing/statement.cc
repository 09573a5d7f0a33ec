#include "collector/billing/statement.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxIntervalCount = 20'000'000;  // 2,200 customers for a month; about 1 GB.

// Returns the index of `key` in `totals`, or -1. Both lists are in name order, so the search
// starts at `cursor`, which it moves past a match.
int find_customer_index(const pb::EpochTotals* totals, uint64_t key, int& cursor) {
  if (totals == nullptr) return -1;
  const auto& keys = totals->customer_keys();
  const auto match = std::find(keys.begin() + cursor, keys.end(), key);
  if (match == keys.end()) return -1;
  cursor = static_cast<int>(match - keys.begin()) + 1;
  return cursor - 1;
}

}  // namespace

void Usage::add_usage(const Usage& other) {
  inbound_bytes += other.inbound_bytes;
  outbound_bytes += other.outbound_bytes;
  min_coverage = std::min(min_coverage, other.min_coverage);
  coverage_sum += other.coverage_sum;
  epoch_count += other.epoch_count;
  missing_epoch_count += other.missing_epoch_count;
}

double compute_95th_percentile(std::span<const Usage> intervals, uint64_t Usage::*direction) {
  std::vector<uint64_t> bytes;
  bytes.reserve(intervals.size());
  for (const Usage& interval : intervals) bytes.push_back(interval.*direction);
  const auto percentile = bytes.begin() + std::ssize(bytes) / 20;
  std::ranges::nth_element(bytes, percentile, std::greater());
  return 8 * static_cast<double>(*percentile) / convert_to_seconds(kBillingIntervalUs);
}

void StatementBuilder::add_epoch(int64_t start_us, const CustomerTable& table,
                                 std::span<const pb::EpochTotals* const> shard_totals) {
  const int64_t interval_start_us = start_us - start_us % kBillingIntervalUs;
  std::vector<int> cursors(shard_totals.size());
  for (const CustomerTable::Customer& customer : table.get_customers()) {
    if (customer_ && customer.name != *customer_) continue;
    Usage usage{.epoch_count = 1};
    for (size_t shard = 0; shard < shard_totals.size(); ++shard) {
      const pb::EpochTotals* totals = shard_totals[shard];
      const int index = find_customer_index(totals, customer.key, cursors[shard]);
      if (index < 0) {
        usage.min_coverage = 0;
        usage.missing_epoch_count = 1;
        continue;
      }
      usage.add_usage({0, totals->inbound_bytes(index), totals->outbound_bytes(index),
                       totals->min_coverage(),
                       totals->expected_coverage() / static_cast<double>(shard_totals.size())});
    }
    std::vector<Usage>& intervals = statements_[customer.name];
    if (intervals.empty() || intervals.back().start_us != interval_start_us) {
      if (++interval_count_ > kMaxIntervalCount) {
        throw InputError("the result exceeds {} intervals; select a customer or a shorter period",
                         kMaxIntervalCount);
      }
      intervals.push_back({interval_start_us});
    }
    intervals.back().add_usage(usage);
  }
}

}  // namespace flowstitch::collector
