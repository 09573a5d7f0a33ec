// Writes the bytes per account into an EpochTotals message, and reads them back.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "collector/billing/account_table.h"
#include "collector/measurement/router_counters.h"
#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

struct AccountBytes {
  uint64_t inbound = 0;
  uint64_t outbound = 0;
  uint64_t unproven = 0;  // FlowRow::unproven_bytes of both directions.
  // The parts of `inbound` and `outbound` that a second recording of an epoch has added.
  uint64_t repeated_inbound = 0;
  uint64_t repeated_outbound = 0;
};

// The sums over some flows of one epoch.
struct FlowTotals {
  explicit FlowTotals(const AccountTable& table)
      : bytes(table.get_registry().get_accounts().size() + 1) {}

  void add_flow(const FlowRow& row, const AccountTable& table);
  // `other` has no repeated bytes.
  void add_totals(const FlowTotals& other);

  std::vector<AccountBytes> bytes;  // By account. The last entry is for kNoAccount.
  uint64_t flow_count = 0;
  uint64_t byte_count = 0;
  bool is_repeated = false;  // A router has counted for longer than the epoch.
};

// In all functions, `table` is set to the start of the epoch.
FlowTotals sum_merged_flows(const MergedEpoch& flows, std::span<const RouterCounters> routers,
                            const AccountTable& table, const Timing& timing);
void add_prefix_totals(const FlowTotals& flows, const AccountTable& table, pb::EpochTotals& totals);
void add_port_totals(std::span<const RouterCounters> routers, const AccountTable& table,
                     const Timing& timing, pb::EpochTotals& totals);

// Looks up accounts in one shard's totals, one epoch after another. Not thread-safe.
class TotalsReader {
 public:
  explicit TotalsReader(AccountTable& table);
  ~TotalsReader();

  // `totals` must stay valid until the next call. Null if the shard has none for this epoch.
  void set_totals(const pb::EpochTotals* totals, int64_t start_us);
  const pb::EpochTotals* get_totals() const { return totals_; }

  // Both results are empty unless the totals were computed for the account's present resources.
  std::optional<AccountBytes> find_prefix_bytes(AccountId account) const;
  const pb::PortTotals* find_port_totals(AccountId account) const;
  // For an account whose addresses have changed since: its bytes with its former addresses, which
  // are a lower bound. If it has lost one of those, all of the bytes are unproven.
  std::optional<AccountBytes> find_partial_prefix_bytes(AccountId account) const;

 private:
  struct Index;
  struct EarlierTable;

  std::optional<AccountBytes> find_sparse_bytes(uint64_t key) const;
  bool was_account_known(AccountId account) const;

  AccountTable& table_;
  const pb::EpochTotals* totals_ = nullptr;
  std::unique_ptr<Index> index_;
  std::unique_ptr<EarlierTable> earlier_;  // The table of totals_, if it differs from table_.
};

}  // namespace flowstitch::collector
