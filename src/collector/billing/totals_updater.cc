#include "collector/billing/totals_updater.h"

#include <algorithm>
#include <ranges>
#include <string>

#include "collector/billing/epoch_totals.h"
#include "collector/index/run_directory.h"
#include "collector/misdating/misdated_list.h"
#include "common/base/error.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/message.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kReportDeadlineUs = 30 * kSecondUs;
// Dense totals of these merge rules may have been invoiced, so later rules do not replace them.
constexpr uint32_t kDenseMergeRulesVersion = 1;

// A previous digest of 0 means that retention has deleted that epoch; the saved totals stay.
bool has_same_records(const TotalsHeader& saved, uint64_t digest, uint64_t previous_digest) {
  return saved.digest == digest &&
         (previous_digest == 0 || saved.previous_digest == previous_digest);
}

std::string select_witness_id(const EpochSnapshot& snapshot) {
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kBatch || id.kind == ObjectKind::kManifest)
      return encode_object_id(id);
  }
  return {};
}

// Retention deletes whole epochs. So an epoch that still has the witness, even as a misdated
// object, has all inputs of `saved`. No other recording of the epoch replaces its totals.
bool has_inputs_of(const TotalsHeader& saved, const EpochSnapshot& snapshot) {
  if (snapshot.objects.size() < saved.object_count) return false;
  if (saved.witness_id.empty()) return true;
  const ObjectId witness = decode_object_id(saved.witness_id);
  return std::ranges::count(snapshot.objects, witness, &StoredObject::id) > 0 ||
         read_misdated_ids(snapshot).contains(witness);
}

// Release 0.6.0 let a second recording replace totals. Either may have had the wrong clocks, so the
// totals bound no true byte count.
void mark_other_recording(pb::EpochTotals& totals) {
  totals.set_replaces_other_recording(true);
  totals.set_min_coverage(0);
  totals.clear_byte_coverage();
  totals.set_awaits_byte_coverage(false);
  for (pb::PortTotals& port : *totals.mutable_ports()) port.set_is_incomplete(true);
}

}  // namespace

pb::EpochTotalsList TotalsUpdater::update_totals(const EpochRange& range, AccountTable& table,
                                                 const std::function<bool()>& should_stop,
                                                 const std::function<bool()>& should_defer) {
  const auto epochs = context_.store.read_quorum_digests(range.first - 1, range.last);
  pb::EpochTotalsList outdated;
  if (epochs.empty()) return outdated;
  std::shared_ptr<const DayHeaders> saved = store_.read_day_headers(range.first);
  for (size_t index = 0; index < epochs.size(); ++index) {
    const auto [epoch, digest] = epochs[index];
    table.set_time(context_.deployment.timing.get_start_us(epoch));
    if (epoch < range.first || !(table.has_accounts(Basis::kPrefix) || has_port_accounts(table))) {
      continue;
    }
    const bool has_previous = index > 0 && epochs[index - 1].epoch == epoch - 1;
    // The predecessor of the oldest served epoch is retained, but not listed.
    const uint64_t previous_digest =
        has_previous ? epochs[index - 1].digest : context_.store.read_local(epoch - 1)->digest;
    const auto entry = saved->by_epoch.find(epoch);
    const TotalsHeader* header = entry == saved->by_epoch.end() ? nullptr : &entry->second;
    const bool is_billable =
        header != nullptr && has_same_inputs(*header, digest, previous_digest, table);
    const bool has_outdated_rules = is_billable && !has_current_rules(*header);
    if (is_billable && !has_outdated_rules && !header->awaits_byte_coverage) continue;
    if (should_stop() || (has_outdated_rules && should_defer())) {
      if (header != nullptr && !has_same_records(*header, digest, previous_digest)) {
        outdated.add_stale_epochs(epoch);
      } else if (!is_billable) {
        outdated.add_reassigned_epochs(epoch);
      } else if (has_outdated_rules) {
        outdated.add_provisional_epochs(epoch);
      }
      continue;
    }
    std::optional<pb::EpochTotals> totals;
    try {
      totals = compute_totals(epoch, table, header);
    } catch (const UnavailableError&) {
      if (header != nullptr && !has_outdated_rules) throw;
      store_.read_totals({epoch, epoch});  // Throws if the whole shard is unavailable.
      if (has_outdated_rules) {
        outdated.add_provisional_epochs(epoch);
      } else {
        outdated.add_reassigned_epochs(epoch);
      }
    }
    if (totals) store_.write_totals(*totals, saved->next_sequence);
  }
  return outdated;
}

bool TotalsUpdater::has_port_accounts(const AccountTable& table) const {
  return context_.get_local_shard() == kRegistryShard && table.has_accounts(Basis::kPort);
}

bool TotalsUpdater::has_same_inputs(const TotalsHeader& saved, uint64_t digest,
                                    uint64_t previous_digest, AccountTable& table) const {
  const uint64_t prefix_digest =
      saved.is_dense ? table.get_dense_digest() : table.get_digest(Basis::kPrefix);
  const uint64_t port_digest = has_port_accounts(table) ? table.get_digest(Basis::kPort) : 0;
  return has_same_records(saved, digest, previous_digest) && saved.prefix_digest == prefix_digest &&
         (saved.is_dense ||
          saved.port_digest == port_digest);  // Dense totals predate port counters.
}

// Totals from later merge rules stay, so that replicas do not alternate during an upgrade.
bool TotalsUpdater::has_current_rules(const TotalsHeader& saved) const {
  const uint32_t min_rules_version = saved.is_dense ? kDenseMergeRulesVersion : kMergeRulesVersion;
  return saved.merge_rules_version >= min_rules_version && !lacks_router(saved);
}

// Whether the writer of `saved` may not have known a router of that epoch. Without a router_count,
// only totals that may lack an added router's port are worth the recomputation.
bool TotalsUpdater::lacks_router(const TotalsHeader& saved) const {
  if (saved.router_count == 0 && !saved.has_unlisted_port) return false;
  return std::ranges::any_of(context_.deployment.routers | std::views::drop(saved.router_count),
                             [&](const RouterConfig& router) {
                               return router.is_active(saved.epoch) &&
                                      (saved.router_count > 0 || router.first_epoch > 0);
                             });
}

// A restore can lose objects of an epoch whose totals stay. A merge of the next epoch would then
// count the packets again that both have recorded.
bool TotalsUpdater::lacks_billed_objects(const EpochSnapshot& snapshot, uint64_t billed_digest) {
  if (snapshot.digest == billed_digest) return false;
  const std::shared_ptr<const DayHeaders> saved = store_.read_day_headers(snapshot.epoch);
  const auto header = saved->by_epoch.find(snapshot.epoch);
  return header != saved->by_epoch.end() && header->second.digest == billed_digest &&
         !has_inputs_of(header->second, snapshot);
}

// The order of the reads matters. Objects only accumulate, so coverage that is read before the
// flows holds for them, and digests that are read first reveal any later change.
std::optional<pb::EpochTotals> TotalsUpdater::compute_totals(Epoch epoch, AccountTable& table,
                                                             const TotalsHeader* saved) {
  const auto snapshots = context_.store.read_retained(epoch - 1, epoch);
  if (snapshots.empty() || snapshots.back()->epoch != epoch) return std::nullopt;
  const EpochSnapshot& snapshot = *snapshots.back();
  pb::EpochTotals totals;
  totals.set_format_version(kBillingFormatVersion);
  totals.set_merge_rules_version(kMergeRulesVersion);
  totals.set_epoch(epoch);
  totals.set_digest(snapshot.digest);
  totals.set_previous_digest(snapshots.size() == 2 ? snapshots.front()->digest : 0);
  totals.set_object_count(snapshot.objects.size());
  totals.set_witness_id(select_witness_id(snapshot));
  if (saved != nullptr && !has_inputs_of(*saved, snapshot)) return std::nullopt;
  if (saved != nullptr && snapshots.size() == 2 &&
      lacks_billed_objects(*snapshots.front(), saved->previous_digest))
    return std::nullopt;
  const bool is_unchanged =
      saved != nullptr && has_current_rules(*saved) &&
      has_same_inputs(*saved, totals.digest(), totals.previous_digest(), table);
  if (is_unchanged && !saved->awaits_byte_coverage) return std::nullopt;

  const Deployment& deployment = context_.deployment;
  const std::vector<RouterCounters> routers = read_router_counters(
      deployment.timing, snapshot, count_epoch_routers(snapshot, deployment.routers.size()));
  const bool has_saved_coverage = saved != nullptr && saved->digest == totals.digest();
  if (table.has_accounts(Basis::kPrefix) &&
      !add_flows_and_coverage(table, routers, has_saved_coverage, totals)) {
    return std::nullopt;
  }
  if (is_unchanged && totals.awaits_byte_coverage()) return std::nullopt;
  totals.set_router_count(deployment.routers.size());
  totals.set_has_running_router(std::ranges::any_of(
      routers, [](const RouterCounters& router) { return router.counted_us > 0; }));
  if (has_port_accounts(table)) add_port_totals(routers, table, deployment.timing, totals);
  if (saved != nullptr && saved->replaces_other_recording) mark_other_recording(totals);
  return totals;
}

PeriodCoverage TotalsUpdater::read_saved_coverage(Epoch epoch) {
  const auto saved = parse_proto<pb::EpochTotals>(
      store_.read_totals({epoch, epoch}).by_epoch[epoch].content.view());
  PeriodCoverage coverage{saved.min_coverage(), saved.expected_coverage()};
  if (saved.has_measured_flow_coverage())
    coverage.measured_flow_coverage = saved.measured_flow_coverage();
  if (saved.has_byte_coverage()) coverage.byte_coverage = saved.byte_coverage();
  coverage.floods = decode_floods(saved.floods());
  return coverage;
}

bool TotalsUpdater::add_flows_and_coverage(const AccountTable& table,
                                           std::span<const RouterCounters> routers,
                                           bool has_saved_coverage, pb::EpochTotals& totals) {
  const Epoch epoch = totals.epoch();
  // Only a merged epoch has a byte coverage.
  merge_service_.read_statuses(epoch, epoch, /*needs_flow_counts=*/true);
  PeriodCoverage coverage = coverage_.get_period_coverage({epoch, epoch});
  const int64_t age_us = context_.get_time_us() - context_.deployment.timing.get_end_us(epoch);
  if (!coverage.first_reported_epoch && age_us < kReportDeadlineUs) return false;
  // An epoch loses its report once it expires on any shard, whose totals remain.
  if (!coverage.first_reported_epoch && has_saved_coverage) coverage = read_saved_coverage(epoch);
  totals.set_min_coverage(coverage.min_coverage);
  totals.set_expected_coverage(coverage.expected_coverage);
  if (coverage.measured_flow_coverage || coverage.has_unobserved_link) {
    totals.set_measured_flow_coverage(coverage.measured_flow_coverage.value_or(0));
  }
  if (coverage.byte_coverage) totals.set_byte_coverage(*coverage.byte_coverage);
  totals.set_awaits_byte_coverage(coverage.awaits_byte_coverage);
  encode_floods(coverage.floods, *totals.mutable_floods());
  const std::optional<FlowTotals> flows = sum_flows(epoch, table, routers);
  if (flows) add_prefix_totals(*flows, table, totals);
  return flows.has_value();
}

std::optional<FlowTotals> TotalsUpdater::sum_flows(Epoch epoch, const AccountTable& table,
                                                   std::span<const RouterCounters> routers) {
  ObjectStore& store = context_.store;
  if (!store.list_saved_runs(epoch, epoch).empty() &&
      std::ranges::none_of(routers, &RouterCounters::repeated_us)) {
    std::vector<EpochIdentity> identities = read_epoch_identities(store, epoch, epoch);
    for (const OpenRun& run : open_runs(store, context_.deployment.timing, identities)) {
      if (run.is_saved) return run_totals_.sum_flows(*run.run, epoch, table);
    }
  }
  const std::vector<MergedEpochPointer> merged = merge_service_.read_epochs(epoch, epoch);
  if (merged.empty()) return std::nullopt;
  return sum_merged_flows(*merged.front(), routers, table, context_.deployment.timing);
}

}  // namespace flowstitch::collector
