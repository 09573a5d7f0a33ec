#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>

#include "collector/billing/epoch_totals.h"

namespace flowstitch::collector {

// The share of the network's flows or bytes that is held, over the epochs in which it was measured.
struct MeasuredShare {
  double held_count = 0;
  double total_count = 0;
  uint32_t epoch_count = 0;

  void add_share(const MeasuredShare& other);
  std::optional<double> get_share() const;
};

// The flood prefixes that have an address of one account.
struct FloodUsage {
  uint32_t epoch_count = 0;
  double retained_share = 1;  // The least of any of them.
  uint64_t refused_byte_count = 0;

  void add_floods(const FloodUsage& other);
};

// One account's traffic in some epochs. An epoch without totals has no bytes and coverage 0.
struct Usage {
  AccountBytes bytes;
  double min_coverage = 1;
  double coverage_sum = 0;
  MeasuredShare flow_coverage;
  MeasuredShare byte_coverage;
  uint32_t epoch_count = 0;
  uint32_t missing_epoch_count = 0;   // Epochs for which a shard or a port has no totals.
  uint32_t recorded_epoch_count = 0;  // Epochs in which anything was recording for this account.
  // The epochs of a prefix account, since the deployment began, that lack an unknown number of
  // flows.
  uint32_t lost_epoch_count = 0;
  // Of 1 - expected_coverage, over the billed epochs without a measured flow coverage.
  double unmeasured_loss_sum = 0;
  bool is_outage = false;  // Of one epoch: it is missing although it has totals.
  FloodUsage floods = {};

  void add_usage(const Usage& other);
  double get_expected_coverage() const { return coverage_sum / epoch_count; }
  // Empty if an epoch is lost, because nothing bounds the number of its flows.
  std::optional<double> get_flow_coverage() const;
  // Empty if an epoch is unmeasured, because nothing bounds its bytes.
  std::optional<double> get_byte_coverage() const;
};

// Combines the totals of all shards, one epoch after another. Not thread-safe.
class UsageReader {
 public:
  // Unless `has_deployment_begun`, it begins with the first epoch in which a router recorded.
  UsageReader(const Registry& registry, bool has_deployment_begun)
      : table_(registry), has_deployment_begun_(has_deployment_begun) {}

  // `shard_totals` has one entry per shard, null if it has no totals. The entries must stay valid
  // until the next call.
  void set_epoch(int64_t start_us, std::span<const pb::EpochTotals* const> shard_totals);

  // Empty if the account has no resource in this epoch.
  std::optional<Usage> find_usage(AccountId account) const;

 private:
  void find_flooded_accounts(std::span<const pb::EpochTotals* const> shard_totals);
  Usage get_prefix_usage(AccountId account) const;
  Usage get_port_usage(AccountId account) const;

  AccountTable table_;
  bool has_deployment_begun_;
  std::deque<TotalsReader> shard_readers_;
  // These describe the current epoch of the whole network.
  bool has_flows_ = false;
  bool has_running_router_ = false;
  bool has_unbounded_loss_ = false;
  MeasuredShare flow_coverage_;
  MeasuredShare byte_coverage_;
  std::map<AccountId, FloodUsage> flooded_accounts_;
};

}  // namespace flowstitch::collector
