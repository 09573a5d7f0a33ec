#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/billing/account_table.h"
#include "collector/billing/billing_store.h"
#include "collector/billing/run_totals.h"
#include "collector/measurement/router_counters.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Keeps one shard's saved totals equal to its merged flows and port counters, for as long as those
// are retained. Thread-safe. Replicas may update concurrently: totals name their inputs, so a stale
// write is detected and replaced by the next update.
class TotalsUpdater {
 public:
  TotalsUpdater(const ApiContext& context, const CoverageProvider& coverage,
                MergeService& merge_service, BillingStore& store)
      : context_(context), coverage_(coverage), merge_service_(merge_service), store_(store) {}

  // Recomputes the outdated totals of `range` until `should_stop` returns true. The oldest come
  // first, because retention deletes their flows first.
  // The result has no totals, but names the epochs that remain outdated.
  // Throws UnavailableError if this replica cannot read all of `range` from a quorum.
  // `range` must have ended and lie within one day.
  // Changes the time of `table`. Totals that only have outdated rules are also left as they are
  // once `should_defer` returns true.
  pb::EpochTotalsList update_totals(
      const EpochRange& range, AccountTable& table, const std::function<bool()>& should_stop,
      const std::function<bool()>& should_defer = [] { return false; });

 private:
  bool has_port_accounts(const AccountTable& table) const;
  bool has_same_inputs(const TotalsHeader& saved, uint64_t digest, uint64_t previous_digest,
                       AccountTable& table) const;
  bool has_current_rules(const TotalsHeader& saved) const;
  bool lacks_router(const TotalsHeader& saved) const;
  bool lacks_billed_objects(const EpochSnapshot& snapshot, uint64_t billed_digest);
  // Empty if `saved`, which may be null, should stay.
  std::optional<pb::EpochTotals> compute_totals(Epoch epoch, AccountTable& table,
                                                const TotalsHeader* saved);
  // Returns false if the epoch's report is still to come, or retention has deleted the epoch.
  // `has_saved_coverage` says that the saved totals describe the same records.
  bool add_flows_and_coverage(const AccountTable& table, std::span<const RouterCounters> routers,
                              bool has_saved_coverage, pb::EpochTotals& totals);
  // Empty if retention has deleted the epoch.
  std::optional<FlowTotals> sum_flows(Epoch epoch, const AccountTable& table,
                                      std::span<const RouterCounters> routers);
  PeriodCoverage read_saved_coverage(Epoch epoch);

  const ApiContext& context_;
  const CoverageProvider& coverage_;
  MergeService& merge_service_;
  BillingStore& store_;
  RunTotals run_totals_;
};

}  // namespace flowstitch::collector
