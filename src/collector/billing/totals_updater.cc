#include "collector/billing/totals_updater.h"

#include <algorithm>

#include "common/protocol/format_versions.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kReportDeadlineUs = 30 * kSecondUs;

// A previous digest of 0 means that retention has deleted that epoch; the saved totals stay.
// Totals from later merge rules stay, so that replicas do not alternate during an upgrade.
bool is_current(const pb::EpochTotals& totals, uint64_t digest, uint64_t previous_digest,
                const CustomerTable& table) {
  return totals.digest() == digest && totals.merge_rules_version() >= kMergeRulesVersion &&
         (previous_digest == 0 || totals.previous_digest() == previous_digest) &&
         std::ranges::equal(totals.customer_keys(), table.get_customers(), {}, {},
                            &CustomerTable::Customer::key);
}

void add_customer_bytes(const MergedEpoch& flows, const CustomerTable& table,
                        pb::EpochTotals& totals) {
  const size_t customer_count = table.get_customers().size();
  std::vector<uint64_t> inbound_bytes(customer_count + 1);
  std::vector<uint64_t> outbound_bytes(customer_count + 1);
  flows.scan_rows(RowKind::kFlows, [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) {
      const NumericKey key = make_numeric_key(row.key);
      inbound_bytes[table.find_customer(key.destination)] += row.counters.bytes;
      outbound_bytes[table.find_customer(key.source)] += row.counters.bytes;
    }
  });
  for (size_t index = 0; index < customer_count; ++index) {
    totals.add_customer_keys(table.get_customers()[index].key);
    totals.add_inbound_bytes(inbound_bytes[index]);
    totals.add_outbound_bytes(outbound_bytes[index]);
  }
}

}  // namespace

SavedTotals TotalsUpdater::update_totals(const EpochRange& range, Registry& registry,
                                         const std::function<bool()>& should_stop) {
  SavedTotals saved = store_.read_totals(range);
  const auto epochs = context_.store.list_local_epochs(range.first - 1, range.last);
  for (size_t index = epochs.size(); index-- > 0 && !should_stop();) {
    const auto [epoch, digest] = epochs[index];
    const CustomerTable& table = registry.get_table(context_.deployment.timing.get_start_us(epoch));
    if (epoch < range.first || table.get_customers().empty()) continue;
    const bool has_previous = index > 0 && epochs[index - 1].epoch == epoch - 1;
    // The predecessor of the oldest served epoch is retained, but not listed.
    const uint64_t previous_digest =
        has_previous ? epochs[index - 1].digest : context_.store.read_local(epoch - 1)->digest;
    const auto totals = saved.by_epoch.find(epoch);
    if (totals == saved.by_epoch.end() ||
        !is_current(totals->second, digest, previous_digest, table)) {
      update_epoch(epoch, table, saved);
    }
  }
  return saved;
}

// The order of the reads matters. Objects only accumulate, so coverage that is read before the
// flows holds for them, and digests that are read first reveal any later change.
void TotalsUpdater::update_epoch(Epoch epoch, const CustomerTable& table, SavedTotals& saved) {
  const auto snapshots = context_.store.read_retained(epoch - 1, epoch);
  if (snapshots.empty() || snapshots.back()->epoch != epoch) return;
  pb::EpochTotals totals;
  totals.set_format_version(kBillingFormatVersion);
  totals.set_merge_rules_version(kMergeRulesVersion);
  totals.set_epoch(epoch);
  totals.set_digest(snapshots.back()->digest);
  totals.set_previous_digest(snapshots.size() == 2 ? snapshots.front()->digest : 0);
  totals.set_object_count(snapshots.back()->objects.size());
  if (const auto entry = saved.by_epoch.find(epoch); entry != saved.by_epoch.end()) {
    // Fewer objects mean that retention deleted the epoch and a late upload recreated a part.
    if (totals.object_count() < entry->second.object_count() ||
        is_current(entry->second, totals.digest(), totals.previous_digest(), table)) {
      return;
    }
  }
  const PeriodCoverage coverage = coverage_.get_period_coverage({epoch, epoch});
  const bool awaits_report =
      coverage.expected_coverage == 0 &&
      context_.get_time_us() < context_.deployment.timing.get_end_us(epoch) + kReportDeadlineUs;
  if (awaits_report) return;
  totals.set_min_coverage(coverage.min_coverage);
  totals.set_expected_coverage(coverage.expected_coverage);
  const std::vector<MergedEpochPointer> flows = merge_service_.read_epochs(epoch, epoch);
  if (flows.empty()) return;
  add_customer_bytes(*flows.front(), table, totals);
  store_.write_totals(totals, saved.next_sequence);
  saved.by_epoch[epoch] = std::move(totals);
}

}  // namespace flowstitch::collector
