// Five-minute totals and the 95th percentile. docs/billing.md states the rule.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "collector/billing/usage.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

inline constexpr int64_t kBillingIntervalUs = 300 * kSecondUs;

// The largest rate that remains after the largest 5%, rounded down, are discarded. It stores only
// the rates that can still become that result.
class PercentileTracker {
 public:
  explicit PercentileTracker(size_t max_rate_count) : max_rate_count_(max_rate_count) {}

  void add_rate(uint64_t rate) {
    ++rate_count_;
    if (rate > threshold_) store_rate(rate);
  }
  size_t get_rate_count() const { return rate_count_; }
  uint64_t compute_95th_percentile() const;

 private:
  void store_rate(uint64_t rate);

  size_t max_rate_count_;
  size_t rate_count_ = 0;
  uint64_t threshold_ = 0;               // A rate up to this cannot change the result.
  std::vector<uint64_t> largest_rates_;  // Unordered. None is 0.
};

// The epochs that start in one five-minute interval.
struct BillingInterval {
  int64_t start_us = 0;
  Usage usage;
  int64_t recorded_us = 0;  // The time that the bytes cover.
  bool is_partial = false;  // That time lacks one of the interval's epochs.

  // In bits per second, without the repeated bytes.
  uint64_t compute_inbound_rate() const;
  uint64_t compute_outbound_rate() const;
  uint64_t compute_sum_rate() const;

 private:
  uint64_t compute_bits_per_second(uint64_t bytes) const;
};

// Covers the epochs in which the account held a resource.
struct Statement {
  Account account;
  PercentileTracker inbound_rates;
  PercentileTracker outbound_rates;
  PercentileTracker sum_rates;  // Of both directions together.
  Usage usage;
  size_t partial_interval_count = 0;
  std::vector<BillingInterval> intervals;  // Ascending. Only if they were requested.
};

struct StatementRequest {
  EpochRange range;
  std::optional<std::string> customer;  // All customers if empty.
  bool lists_intervals = false;
};

class StatementBuilder {
 public:
  // Throws InputError for an unknown customer, or if the result would exceed its size limit.
  // `has_earlier_epochs` says that the deployment began before the requested range.
  StatementBuilder(const Registry& registry, const Timing& timing, const StatementRequest& request,
                   bool has_earlier_epochs);

  // Call for each epoch of the range, ascending. See UsageReader::set_epoch.
  // Returns false if the epoch is missing for a selected account.
  bool add_epoch(Epoch epoch, std::span<const pb::EpochTotals* const> shard_totals);

  // Sorted by account.
  std::vector<Statement> take_statements();

 private:
  struct OpenStatement {
    AccountId account_id;
    Statement statement;
    Usage interval_usage;
  };

  void close_interval();

  const Timing timing_;
  const bool lists_intervals_;
  UsageReader reader_;
  std::vector<OpenStatement> statements_;
  int64_t interval_start_us_ = 0;
};

}  // namespace flowstitch::collector
