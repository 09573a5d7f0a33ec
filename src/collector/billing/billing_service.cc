#include "collector/billing/billing_service.h"

#include <algorithm>
#include <functional>

#include "collector/api/shard_retention.h"
#include "collector/billing/billing_output.h"
#include "collector/billing/blob_store.h"
#include "collector/billing/registration_checks.h"
#include "common/base/cancellation.h"
#include "common/base/parallel.h"
#include "common/formats/text.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kRequestUpdateTimeoutUs = 20 * kSecondUs;
constexpr int64_t kRequestRuleUpdateTimeoutUs =
    kSecondUs;                                 // For totals that are billable as they are.
constexpr Epoch kRecomputationEpochCount = 4;  // The least time for recomputing an epoch.
constexpr Epoch kRecentBillingEpochCount = 8;

// Iterates over one shard's totals of a period, with one list in memory at a time.
class TotalsCursor {
 public:
  using ListReader = std::function<pb::EpochTotalsList(const EpochRange& range)>;

  TotalsCursor(const EpochRange& range, ListReader read_list)
      : last_(range.last), read_list_(std::move(read_list)) {
    list_.set_next_epoch(range.first);
  }

  // Call for each epoch of the shard, ascending. The result is valid until the next call, or null.
  const pb::EpochTotals* read_totals(Epoch epoch) {
    if (list_.next_epoch() != 0 && epoch >= list_.next_epoch()) {
      list_ = read_list_({epoch, last_});
      position_ = 0;
    }
    const bool has_totals =
        position_ < list_.totals_size() && list_.totals(position_).epoch() == epoch;
    return has_totals ? &list_.totals(position_++) : nullptr;
  }

  // Whether a bill needs totals of `epoch`, the last one read, that are still to be computed.
  bool awaits_totals(Epoch epoch, bool lacks_account) const {
    return std::ranges::binary_search(list_.stale_epochs(), epoch) ||
           (lacks_account && std::ranges::binary_search(list_.reassigned_epochs(), epoch));
  }

 private:
  Epoch last_;
  ListReader read_list_;
  pb::EpochTotalsList list_;
  int position_ = 0;
};

// The first change from `before` to `after` that affects a bill of `range`, or adds one.
std::optional<AccountChange> find_change_in_period(const Registry& before, const Registry& after,
                                                   const EpochRange& range, const Timing& timing) {
  auto change = find_first_change(before, after, timing.get_start_us(range.first),
                                  /*includes_new_accounts=*/true);
  if (change && change->time_us >= timing.get_end_us(range.last)) return std::nullopt;
  return change;
}

void check_closed_periods(const Registry& before, const Registry& after, const Timing& timing) {
  for (const pb::ClosedPeriod& period : before.get_closed_periods()) {
    const auto change =
        find_change_in_period(before, after, {period.first_epoch(), period.last_epoch()}, timing);
    if (!change) continue;
    throw InputError(
        "the bill of customer {} until {} is closed; a change of its addresses or ports needs a "
        "later date",
        quote_text(change->customer), format_time(timing.get_end_us(period.last_epoch())));
  }
}

// Null unless exactly `range` is closed.
const pb::ClosedPeriod* find_closed_period(const Registry& registry, const EpochRange& range) {
  for (const pb::ClosedPeriod& period : registry.get_closed_periods()) {
    if (EpochRange{period.first_epoch(), period.last_epoch()} == range) return &period;
  }
  return nullptr;
}

// Returns false if it truncates `list` instead, which happens only between epochs.
bool append_totals(const StoredTotals& totals, size_t max_list_bytes, size_t& list_bytes,
                   pb::EpochTotalsList& list) {
  if (list_bytes >= max_list_bytes && !list.totals().empty() &&
      list.totals().rbegin()->epoch() != totals.header.epoch) {
    list.set_next_epoch(totals.header.epoch);
    return false;
  }
  list_bytes += totals.content.size();
  *list.add_totals() = parse_proto<pb::EpochTotals>(totals.content.view());
  list.add_totals_hashes(totals.content_hash);
  return true;
}

}  // namespace

BillingService::BillingService(const ApiContext& context, const CoverageProvider& coverage,
                               MergeService& merge_service, const BillingOptions& options)
    : context_(context),
      coverage_(coverage),
      timing_(context.deployment.timing),
      options_(options),
      log_(context.store, context.collector_index, context.get_time_us),
      store_(context.store, timing_),
      updater_(context, coverage, merge_service, store_) {}

// Replica r runs r + 1 epochs behind, so it normally finds the totals of replica 0 and does
// nothing.
Step BillingService::make_totals_step() {
  const auto update_ended_epochs = [this](const StepTask& task) {
    if (context_.get_local_shard() == kRegistryShard) log_.recover_entry();
    const Epoch lag = 2 + context_.collector_index % kReplicaCount;
    // A long recomputation begins again once per epoch, so that it delays no new totals.
    for (bool is_interrupted = true; is_interrupted && !task.stop.stop_requested();) {
      const int64_t deadline_us =
          read_clock_us(CLOCK_MONOTONIC) + std::max(timing_.epoch_us, kRequestUpdateTimeoutUs);
      is_interrupted = false;
      update_totals(timing_.get_epoch(context_.get_time_us()) - lag, [&] {
        is_interrupted = read_clock_us(CLOCK_MONOTONIC) >= deadline_us;
        return is_interrupted || task.stop.stop_requested();
      });
    }
    return StepResult::kDone;
  };
  return {.name = "billing_totals",
          .worker = Worker::kTotals,
          .interval_us = timing_.epoch_us,
          .run_task = update_ended_epochs};
}

void BillingService::update_totals(Epoch last, const std::function<bool()>& should_stop) {
  const auto epochs = context_.store.list_local_epochs(kFirstTimedEpoch, last);
  if (epochs.empty()) return;
  store_.evict_headers_before(epochs.front().epoch);
  const Epoch first = epochs.front().epoch;
  const Epoch first_recent = std::max(first, epochs.back().epoch - kRecentBillingEpochCount);
  // An old epoch that is unavailable must not delay the totals of new ones.
  for (const EpochRange& range :
       {EpochRange{first_recent, epochs.back().epoch}, EpochRange{first, first_recent - 1}}) {
    if (range.get_epoch_count() == 0) continue;
    // In this order, the registry is at least as new as that of any totals which are replaced.
    const SnapshotScope scope(store_.pin_totals(range));
    const auto registry = read_registry();
    AccountTable table(*registry);
    for (const EpochRange& day : split_by_day(range, timing_)) {
      if (!should_stop()) updater_.update_totals(day, table, should_stop);
    }
  }
}

std::shared_ptr<const Registry> BillingService::read_registry() {
  if (context_.get_local_shard() == kRegistryShard) return log_.read_registry();
  std::string registrations =
      context_.fetch_from_shard(kRegistryShard, {.path = kRegistrationsPath});
  const std::scoped_lock lock(remote_registry_mutex_);
  if (!remote_registry_ || remote_registry_->get_registrations().view() != registrations) {
    remote_registry_ = std::make_shared<const Registry>(SharedBytes(std::move(registrations)));
  }
  return remote_registry_;
}

RegistrationPlan BillingService::add_registration(const pb::Registration& table,
                                                  const RegistrationMode& mode,
                                                  const RegistrationRequest& request) {
  while (true) {
    const auto before = log_.read_registry();
    if (const pb::AppliedRequest* applied =
            request.id && !mode.is_dry_run ? before->find_request(*request.id) : nullptr) {
      if (applied->fingerprint() != request.fingerprint) {
        throw InputError("request_id {} was used with another table or other flags",
                         quote_text(*request.id));
      }
      return {.changed_count = applied->changed_count()};
    }
    if (request.expected_version && *request.expected_version != before->get_entry_count()) {
      throw InputError("expected_version is {}, but the registrations have version {}",
                       *request.expected_version, before->get_entry_count());
    }
    RegistrationPlan plan = plan_registration(*before, table, mode, context_.get_time_us());
    if (plan.changed_count > 0) {
      const Registry after(SharedBytes(std::string(before->get_registrations().view()) +
                                       plan.registration.SerializeAsString()));
      check_customer_names(*before, after);
      check_closed_periods(*before, after, timing_);
      check_final_totals(*before, after);
    }
    if (mode.is_dry_run) return plan;
    if (request.id) {
      pb::AppliedRequest& applied = *plan.registration.add_requests();
      applied.set_id(*request.id);
      applied.set_fingerprint(request.fingerprint);
      applied.set_changed_count(plan.changed_count);
    }
    check_not_cancelled(request.cancellation);
    // The entry can only follow `before`, which was read while the client still waited.
    if (!request.expected_version) request.check_client();
    // A table without changes takes an entry too, so that no earlier, failed request follows it.
    if (log_.try_append_entry(*before, plan.registration)) return plan;
  }
}

bool BillingService::close_period(const EpochRange& range,
                                  const std::function<void()>& check_period,
                                  const std::stop_token& cancellation) {
  std::shared_ptr<const Registry> billed_registry;  // The one that the bills in `entry` reflect.
  pb::Registration entry;
  while (true) {
    const auto registry = log_.read_registry();
    if (find_closed_period(*registry, range) != nullptr) return false;
    check_not_cancelled(cancellation);
    if (billed_registry && (billed_registry == registry ||
                            !find_change_in_period(*billed_registry, *registry, range, timing_))) {
      if (log_.try_append_entry(*registry, entry)) return true;
      continue;
    }
    check_period();
    pb::BilledTotals billed_totals;
    const TotalsSource source = make_recording_source(
        make_final_source(make_current_source(range), timing_), billed_totals);
    if (const auto statements = try_compute_statements(registry, {range}, source, cancellation)) {
      entry = log_.make_closing_entry(range, encode_bills(*statements, /*is_closed=*/true));
      *entry.mutable_closed_periods(0)->mutable_billed_totals() =
          write_blob(context_.store, billed_totals.SerializeAsString());
      billed_registry = registry;
    }
  }
}

std::optional<std::string> BillingService::find_closed_bills(const EpochRange& range) {
  if (find_closed_period(*read_registry(), range) == nullptr) return std::nullopt;
  if (context_.get_local_shard() == kRegistryShard) return log_.find_closed_bills(range);
  ApiRequest request{.path = "/v1/billing"};
  set_epoch_range(request, range);
  return context_.fetch_from_shard(kRegistryShard, request);
}

std::optional<std::string> BillingService::find_billed_totals(const EpochRange& range) {
  const auto registry = read_registry();
  const pb::ClosedPeriod* period = find_closed_period(*registry, range);
  if (period == nullptr || !period->has_billed_totals()) return std::nullopt;
  if (context_.get_local_shard() == kRegistryShard) {
    return read_blob(context_.store, period->billed_totals());
  }
  ApiRequest request{.path = kBilledTotalsPath};
  set_epoch_range(request, range);
  return context_.fetch_from_shard(kRegistryShard, request);
}

// The first epoch from `first` on whose flows every shard holds until its totals are recomputed.
Epoch BillingService::find_first_recomputable_epoch(Epoch first) {
  ObjectStore& store = context_.store;
  // The stored epochs decide too, because replaced collectors of earlier releases lost the expiry
  // boundary. find_first_retained_epoch does the same for the other shards.
  if (store.list_local_epochs(kFirstTimedEpoch, first).empty()) {
    const Epoch open_epoch = timing_.get_epoch(context_.get_time_us());
    const auto digests = store.read_quorum_digests(first, std::max(first, open_epoch));
    first = digests.empty() ? open_epoch : digests.front().epoch;
  }
  return coverage_.find_first_retained_epoch(
      {std::max({first, store.get_first_served_epoch(),
                 skip_expiring_epochs(context_, kFirstTimedEpoch, kRecomputationEpochCount)}),
       INT64_MAX});
}

void BillingService::check_final_totals(const Registry& before, const Registry& after) {
  const std::optional<Epoch> first_billed_epoch = store_.find_first_billed_epoch();
  if (!first_billed_epoch) return;
  const auto change = find_first_change(before, after, timing_.get_start_us(*first_billed_epoch));
  if (!change || change->time_us >= context_.get_time_us()) return;
  const int64_t final_until_us =
      timing_.get_start_us(find_first_recomputable_epoch(timing_.get_epoch(change->time_us)));
  if (change->time_us >= final_until_us) return;
  throw InputError(
      "the totals of customer {} before {} are final, because retention has deleted those "
      "flows or is about to; a change of its addresses or ports needs a later from",
      quote_text(change->customer), format_time(final_until_us));
}

pb::EpochTotalsList BillingService::read_shard_totals(const EpochRange& range, int64_t timeout_us) {
  pb::EpochTotalsList list;
  if (range.get_epoch_count() == 0) return list;
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + timeout_us;
  const auto should_stop = [&] { return read_clock_us(CLOCK_MONOTONIC) >= deadline_us; };
  std::optional<int64_t> rule_deadline_us;
  const auto should_defer = [&] {
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (!rule_deadline_us) rule_deadline_us = now_us + kRequestRuleUpdateTimeoutUs;
    return now_us >= *rule_deadline_us;
  };
  const Epoch first_served = context_.store.get_first_served_epoch();
  std::shared_ptr<const Registry> registry;
  std::optional<AccountTable> table;
  const auto refresh_table = [&] {
    auto current = read_registry();
    if (current != registry) table.emplace(*current);
    registry = std::move(current);
  };
  // Empty if the day's totals have changed meanwhile. A concurrent writer with older inputs may
  // then have replaced some, so only a pass that finds nothing to write proves them current.
  const auto try_read_totals = [&](const EpochRange& day) -> std::optional<SavedTotals> {
    if (!table || day.last < first_served) return store_.read_totals(day);
    const uint64_t digest = store_.read_day_digest(day.first);
    pb::EpochTotalsList outdated;
    run_tasks(1, {.nice_increment = options_.nice_increment}, [&](size_t, size_t) {
      outdated = updater_.update_totals(day, *table, should_stop, should_defer);
    });
    SavedTotals saved = store_.read_totals(day);
    if (store_.read_day_digest(day.first) != digest) return std::nullopt;
    list.MergeFrom(outdated);
    return saved;
  };
  const SnapshotScope scope(store_.pin_totals(range));
  if (range.last >= first_served) refresh_table();
  size_t list_bytes = 0;
  for (const EpochRange& day : split_by_day(range, timing_)) {
    std::optional<SavedTotals> saved = try_read_totals(day);
    // A pinned day changes only by this request's writes, which end at the deadline.
    while (!saved) {
      const SnapshotScope day_scope(store_.pin_totals(day));
      refresh_table();
      saved = try_read_totals(day);
    }
    for (const auto& [epoch, totals] : saved->by_epoch) {
      if (!append_totals(totals, options_.max_list_bytes, list_bytes, list)) return list;
    }
  }
  return list;
}

pb::EpochTotalsList BillingService::read_totals_history(const EpochRange& range) {
  pb::EpochTotalsList list;
  size_t list_bytes = 0;
  for (const EpochRange& day : split_by_day(range, timing_)) {
    for (const StoredTotals& totals : store_.read_totals_history(day)) {
      if (!append_totals(totals, options_.max_list_bytes, list_bytes, list)) return list;
    }
  }
  return list;
}

pb::EpochTotalsList BillingService::fetch_totals_history(uint16_t shard, const EpochRange& range) {
  if (shard == context_.get_local_shard()) return read_totals_history(range);
  ApiRequest request{.path = kTotalsHistoryPath};
  set_epoch_range(request, range);
  return parse_proto<pb::EpochTotalsList>(context_.fetch_from_shard(shard, request));
}

TotalsSource BillingService::make_current_source(const EpochRange& range) {
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kRequestUpdateTimeoutUs;
  const auto read_list = [this, deadline_us](uint16_t shard, const EpochRange& list_range) {
    const int64_t timeout_us = deadline_us - read_clock_us(CLOCK_MONOTONIC);
    return fetch_totals(shard, list_range, std::max<int64_t>(timeout_us, 0));
  };
  return {read_list, has_earlier_epochs(range.first)};
}

std::vector<Statement> BillingService::compute_statements(const StatementRequest& request,
                                                          const std::stop_token& cancellation) {
  const auto compute_from = [&](const TotalsSource& source) {
    while (true) {
      if (auto statements =
              try_compute_statements(read_registry(), request, source, cancellation)) {
        return *std::move(statements);
      }
    }
  };
  const auto bills = request.lists_intervals ? find_closed_bills(request.range) : std::nullopt;
  if (!bills) return compute_from(make_current_source(request.range));
  const auto read_history = std::bind_front(&BillingService::fetch_totals_history, this);
  const auto billed_totals = find_billed_totals(request.range);
  if (billed_totals) {
    auto statements = compute_from(
        make_closed_source(read_history, parse_proto<pb::BilledTotals>(*billed_totals)));
    if (!match_closed_bills(*bills, statements)) return statements;
  }
  // Releases up to 0.5.0 list no totals, and a restored shard may have computed its totals again.
  auto statements = compute_from(make_current_source(request.range));
  if (const auto customer = match_closed_bills(*bills, statements)) {
    if (!billed_totals) {
      statements = compute_from(
          make_earlier_release_source(read_history, has_earlier_epochs(request.range.first)));
      if (!match_closed_bills(*bills, statements)) return statements;
    }
    throw InputError(
        "the totals of customer {} have changed since this period was closed, and the billed ones "
        "are unknown or lost; a period with another from or to lists the current intervals",
        quote_text(*customer));
  }
  return statements;
}

// Totals omit accounts without traffic, so only a registry that is at least as new can tell those
// from unknown accounts. Returns nothing if a registration has outdated the one that was read.
std::optional<std::vector<Statement>> BillingService::try_compute_statements(
    const std::shared_ptr<const Registry>& registry, const StatementRequest& request,
    const TotalsSource& source, const std::stop_token& cancellation) {
  StatementBuilder builder(*registry, timing_, request, source.has_earlier_epochs);
  std::vector<TotalsCursor> cursors;
  for (uint16_t shard = 0; shard < context_.deployment.get_shard_count(); ++shard) {
    cursors.emplace_back(request.range, std::bind_front(std::cref(source.read_list), shard));
  }
  std::vector<const pb::EpochTotals*> shard_totals;
  for (Epoch epoch = request.range.first; epoch <= request.range.last; ++epoch) {
    if (cancellation.stop_requested()) throw UnavailableError("the request was cancelled");
    shard_totals.resize(context_.deployment.get_shard_count(epoch));
    for (size_t shard = 0; shard < shard_totals.size(); ++shard) {
      const pb::EpochTotals* totals = shard_totals[shard] = cursors[shard].read_totals(epoch);
      if (totals != nullptr && !registry->includes_version(get_registry_version(*totals)) &&
          read_registry()->includes_version(get_registry_version(*totals))) {
        return std::nullopt;
      }
    }
    const bool lacks_account = !builder.add_epoch(epoch, shard_totals);
    for (const TotalsCursor& cursor : cursors) {
      if (!cursor.awaits_totals(epoch, lacks_account)) continue;
      throw UnavailableError(
          "the billing totals from {} on are still being computed, as after a backdated "
          "registration; retry later",
          format_time(timing_.get_start_us(epoch)));
    }
  }
  return builder.take_statements();
}

// Whether this replica has flows before `epoch`, or totals of an earlier day.
bool BillingService::has_earlier_epochs(Epoch epoch) const {
  const auto day = static_cast<Epoch>(std::max<int64_t>(timing_.get_start_us(epoch) / kDayUs, 1));
  return !context_.store
              .list_local_epochs(kPermanentEpoch + 1, std::min(day, kFirstTotalsPartition) - 1)
              .empty() ||
         !context_.store.list_local_epochs(kFirstTimedEpoch, epoch - 1).empty();
}

pb::EpochTotalsList BillingService::fetch_totals(uint16_t shard, const EpochRange& range,
                                                 int64_t timeout_us) {
  if (shard == context_.get_local_shard()) return read_shard_totals(range, timeout_us);
  ApiRequest request{.path = kShardTotalsPath};
  request.parameters.emplace("timeout_us", std::to_string(timeout_us));
  set_epoch_range(request, range);
  return parse_proto<pb::EpochTotalsList>(context_.fetch_from_shard(shard, request));
}

}  // namespace flowstitch::collector
