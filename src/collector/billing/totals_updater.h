#pragma once

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/billing/billing_store.h"
#include "collector/billing/registry.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Keeps one shard's saved totals equal to its merged flows, for as long as those are retained.
// Thread-safe. Replicas may update concurrently: totals name their inputs, so a stale write is
// detected and replaced by the next update.
class TotalsUpdater {
 public:
  TotalsUpdater(const ApiContext& context, const CoverageProvider& coverage,
                MergeService& merge_service, const BillingStore& store)
      : context_(context), coverage_(coverage), merge_service_(merge_service), store_(store) {}

  // Returns the totals of `range`, which must have ended and lie within one day. First recomputes
  // the outdated ones, newest first, until `should_stop` returns true.
  SavedTotals update_totals(const EpochRange& range, Registry& registry,
                            const std::function<bool()>& should_stop);

 private:
  void update_epoch(Epoch epoch, const CustomerTable& table, SavedTotals& saved);

  const ApiContext& context_;
  const CoverageProvider& coverage_;
  MergeService& merge_service_;
  const BillingStore& store_;
};

}  // namespace flowstitch::collector
