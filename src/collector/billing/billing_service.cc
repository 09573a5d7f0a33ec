#include "collector/billing/billing_service.h"

#include <algorithm>

#include "common/base/log.h"
#include "common/base/parallel.h"
#include "common/base/sleep.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kRequestUpdateTimeoutUs = 20 * kSecondUs;
constexpr ThreadOptions kLowPriority{.nice_increment = 15};

struct AddressChange {
  std::string customer;
  int64_t time_us = 0;
};

// The first time in [start_us, end_us) at which `after` changes a customer of `before`.
std::optional<AddressChange> find_first_change(Registry& before, Registry& after, int64_t start_us,
                                               int64_t end_us) {
  for (int64_t time_us = start_us; time_us < end_us;
       time_us = *after.get_change_times().upper_bound(time_us)) {
    std::set<uint64_t> keys;
    for (const auto& customer : after.get_table(time_us).get_customers()) keys.insert(customer.key);
    for (const auto& customer : before.get_table(time_us).get_customers()) {
      if (!keys.contains(customer.key)) return AddressChange{customer.name, time_us};
    }
  }
  return std::nullopt;
}

}  // namespace

BillingService::BillingService(const ApiContext& context, const CoverageProvider& coverage,
                               MergeService& merge_service)
    : context_(context),
      coverage_(coverage),
      timing_(context.deployment.timing),
      store_(context.store, timing_, context.collector_index),
      updater_(context, coverage, merge_service, store_) {}

void BillingService::start_background_updates() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    run_tasks(1, kLowPriority, [&](size_t, size_t) { run_background_updates(stop_token); });
  });
}

void BillingService::update_totals(Epoch last, const std::function<bool()>& should_stop) {
  Registry registry(read_registrations());
  const auto days = split_by_day({get_oldest_retained_epoch(), last}, timing_);
  for (auto day = days.rbegin(); day != days.rend() && !should_stop(); ++day) {
    updater_.update_totals(*day, registry, should_stop);
  }
}

pb::Registration BillingService::read_registrations() const {
  if (context_.get_local_shard() == kRegistryShard) return store_.read_registrations();
  return parse_proto<pb::Registration>(
      context_.fetch_from_shard(kRegistryShard, {.path = kRegistrationsPath}));
}

void BillingService::check_final_totals(const pb::Registration& registration) const {
  pb::Registration registrations = store_.read_registrations();
  Registry before(registrations);
  registrations.MergeFrom(registration);
  Registry after(registrations);
  const EpochRange billed = store_.get_totals_range();
  if (billed.get_epoch_count() == 0) return;
  const int64_t from_us =
      std::ranges::min(registration.assignments(), {}, &pb::PrefixAssignment::from_us).from_us();
  const auto change = find_first_change(
      before, after, std::max(from_us, timing_.get_start_us(billed.first)), context_.get_time_us());
  if (!change) return;
  const int64_t final_until_us = timing_.get_start_us(coverage_.find_first_retained_epoch(
      std::max(timing_.get_epoch(change->time_us), get_oldest_retained_epoch())));
  if (change->time_us >= final_until_us) return;
  throw InputError(
      "the totals of customer '{}' before {} are final, because retention has deleted those "
      "flows; a change of its addresses needs a later from",
      change->customer, format_time(final_until_us));
}

void BillingService::add_registration(const pb::Registration& registration) const {
  check_final_totals(registration);
  store_.append_registration(registration);
}

pb::EpochTotalsList BillingService::read_shard_totals(const EpochRange& range, int64_t timeout_us) {
  Registry registry(read_registrations());
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + timeout_us;
  const auto should_stop = [&] { return read_clock_us(CLOCK_MONOTONIC) >= deadline_us; };
  pb::EpochTotalsList list;
  run_tasks(1, kLowPriority, [&](size_t, size_t) {
    SavedTotals saved = updater_.update_totals(range, registry, should_stop);
    for (auto& [epoch, totals] : saved.by_epoch) *list.add_totals() = std::move(totals);
  });
  return list;
}

Statements BillingService::compute_statements(const EpochRange& range,
                                              std::optional<std::string> customer) {
  Registry registry(read_registrations());
  if (customer && std::ranges::count(registry.list_assignments(), *customer,
                                     &pb::PrefixAssignment::customer) == 0) {
    throw InputError("no prefix is registered for customer '{}'", *customer);
  }
  StatementBuilder builder(std::move(customer));
  const uint16_t shard_count = context_.deployment.get_shard_count();
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kRequestUpdateTimeoutUs;
  for (const EpochRange& day : split_by_day(range, timing_)) {
    std::vector<pb::EpochTotalsList> lists(shard_count);
    std::vector epoch_totals(day.get_epoch_count(),
                             std::vector<const pb::EpochTotals*>(shard_count));
    for (uint16_t shard = 0; shard < shard_count; ++shard) {
      const int64_t timeout_us = deadline_us - read_clock_us(CLOCK_MONOTONIC);
      lists[shard] = fetch_totals(shard, day, std::max<int64_t>(timeout_us, 0));
      for (const pb::EpochTotals& totals : lists[shard].totals()) {
        epoch_totals.at(totals.epoch() - day.first)[shard] = &totals;
      }
    }
    for (Epoch epoch = day.first; epoch <= day.last; ++epoch) {
      const int64_t start_us = timing_.get_start_us(epoch);
      builder.add_epoch(start_us, registry.get_table(start_us), epoch_totals[epoch - day.first]);
    }
  }
  return builder.take_statements();
}

pb::EpochTotalsList BillingService::fetch_totals(uint16_t shard, const EpochRange& range,
                                                 int64_t timeout_us) {
  if (shard == context_.get_local_shard()) return read_shard_totals(range, timeout_us);
  ApiRequest request{.path = kShardTotalsPath};
  request.parameters.emplace("timeout_us", std::to_string(timeout_us));
  set_epoch_range(request, range);
  return parse_proto<pb::EpochTotalsList>(context_.fetch_from_shard(shard, request));
}

Epoch BillingService::get_oldest_retained_epoch() const {
  const Epoch open_epoch = timing_.get_epoch(context_.get_time_us());
  const auto epochs = context_.store.list_local_epochs(kFirstTimedEpoch, open_epoch);
  return epochs.empty() ? open_epoch : epochs.front().epoch;
}

// Replica r runs r + 1 epochs behind, so it normally finds the totals of replica 0 and does
// nothing.
void BillingService::run_background_updates(const std::stop_token& stop_token) {
  const auto should_stop = [&] { return stop_token.stop_requested(); };
  const Epoch lag = 2 + context_.collector_index % kReplicaCount;
  while (sleep_unless_stopped(stop_token, std::chrono::microseconds(timing_.epoch_us))) {
    try {
      update_totals(timing_.get_epoch(context_.get_time_us()) - lag, should_stop);
    } catch (const std::exception& error) {
      if (!should_stop()) log_warning("cannot update the billing totals: {}", error.what());
    }
  }
}

}  // namespace flowstitch::collector
