#include "billing/billing_service.h"

#include <algorithm>
#include <condition_variable>

#include "base/log.h"
#include "base/parallel.h"
#include "protocol/message.h"

namespace flowstitch {
namespace {

constexpr int64_t kRequestUpdateTimeoutUs = 20 * kSecondUs;
constexpr ThreadOptions kLowPriority{.nice_increment = 15};

// Throws InputError if a customer of `before` has other addresses in `after`.
void check_customers_unchanged(const CustomerTable& before, const CustomerTable& after,
                               int64_t final_until_us) {
  std::set<uint64_t> keys;
  for (const auto& customer : after.get_customers()) keys.insert(customer.key);
  for (const auto& customer : before.get_customers()) {
    if (keys.contains(customer.key)) continue;
    throw InputError(
        "the totals of customer '{}' before {} are final, because retention has deleted those "
        "flows; a change of its addresses needs a later from",
        customer.name, format_time(final_until_us));
  }
}

}  // namespace

BillingService::BillingService(const ApiContext& context, MergeService& merge_service)
    : context_(context),
      timing_(context.deployment.timing),
      store_(context.store, timing_, context.collector_index),
      updater_(context, merge_service, store_) {}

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
      fetch_from_shard(kRegistryShard, {.path = kRegistrationsPath}));
}

void BillingService::add_registration(const pb::Registration& registration) const {
  pb::Registration registrations = store_.read_registrations();
  Registry before(registrations);
  registrations.MergeFrom(registration);
  Registry after(registrations);
  if (const EpochRange billed = store_.get_totals_range(); billed.get_epoch_count() > 0) {
    const int64_t final_until_us = timing_.get_start_us(get_oldest_retained_epoch());
    const std::set<int64_t>& change_times = after.get_change_times();
    for (int64_t time_us = timing_.get_start_us(billed.first); time_us < final_until_us;
         time_us = *change_times.upper_bound(time_us)) {
      check_customers_unchanged(before.get_table(time_us), after.get_table(time_us),
                                final_until_us);
    }
  }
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
  set_epoch_range(request, timing_, range);
  return parse_proto<pb::EpochTotalsList>(fetch_from_shard(shard, request));
}

std::string BillingService::fetch_from_shard(uint16_t shard, const ApiRequest& request) const {
  std::string body;
  context_.call_shard(shard, request, [&](std::string_view bytes) { body += bytes; });
  return body;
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
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!std::condition_variable_any().wait_for(
      lock, stop_token, std::chrono::microseconds(timing_.epoch_us), should_stop)) {
    try {
      update_totals(timing_.get_epoch(context_.get_time_us()) - lag, should_stop);
    } catch (const std::exception& error) {
      if (!should_stop()) log_warning("cannot update the billing totals: {}", error.what());
    }
  }
}

}  // namespace flowstitch
