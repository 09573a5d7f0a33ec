// Five-minute totals and the 95th percentile. docs/billing.md states the rule.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "collector/billing/billing.pb.h"
#include "collector/billing/customer_table.h"
#include "common/base/time.h"

namespace flowstitch::collector {

inline constexpr int64_t kBillingIntervalUs = 300 * kSecondUs;

// One customer's traffic in some epochs. An epoch without totals has no bytes and coverage 0.
struct Usage {
  int64_t start_us = 0;
  uint64_t inbound_bytes = 0;
  uint64_t outbound_bytes = 0;
  double min_coverage = 1;
  double coverage_sum = 0;
  uint32_t epoch_count = 0;
  uint32_t missing_epoch_count = 0;  // Epochs for which some shard has no totals.

  void add_usage(const Usage& other);
  double get_expected_coverage() const { return coverage_sum / epoch_count; }
};

// The rate in bits per second of the largest interval that remains after the largest 5%, rounded
// down, are discarded. `intervals` must not be empty.
double compute_95th_percentile(std::span<const Usage> intervals, uint64_t Usage::*direction);

// For each customer, the five-minute intervals in which it held a prefix, ascending.
using Statements = std::map<std::string, std::vector<Usage>>;

class StatementBuilder {
 public:
  // With `customer`, ignores all others.
  explicit StatementBuilder(std::optional<std::string> customer) : customer_(std::move(customer)) {}

  // Call in time order. `shard_totals` has one entry per shard, null if it has no totals.
  // Throws InputError if the result would exceed the size limit.
  void add_epoch(int64_t start_us, const CustomerTable& table,
                 std::span<const pb::EpochTotals* const> shard_totals);

  Statements take_statements() { return std::move(statements_); }

 private:
  std::optional<std::string> customer_;
  Statements statements_;
  size_t interval_count_ = 0;
};

}  // namespace flowstitch::collector
