#include "collector/billing/statement.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/base/error.h"
#include "common/base/invariant.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kRatesPerDiscardedRate = 20;
constexpr size_t kMaxIntervalCount = 200'000'000;  // 22,000 accounts for a month.
constexpr size_t kMaxListedIntervalCount = 1'000'000;

// By account: the intervals of [start_us, end_us) from its first resource to its last one.
std::vector<size_t> count_intervals(const Registry& registry, int64_t start_us, int64_t end_us) {
  std::vector<std::pair<int64_t, int64_t>> periods(registry.get_accounts().size(), {kOpenEndUs, 0});
  for (const auto& [time_us, resource, previous_owner, owner] : registry.get_transfers_by_time()) {
    if (owner != kNoAccount) periods[owner].first = std::min(periods[owner].first, time_us);
    if (previous_owner != kNoAccount) periods[previous_owner].second = time_us;
  }
  std::vector<size_t> counts;
  counts.reserve(periods.size());
  for (const auto& [from_us, to_us] : periods) {
    const int64_t first_us = std::max(from_us, start_us);
    const int64_t last_us = std::min(to_us, end_us) - 1;
    counts.push_back(
        first_us > last_us ? 0 : last_us / kBillingIntervalUs - first_us / kBillingIntervalUs + 1);
  }
  return counts;
}

// Moves the `rank` largest of `rates` to the front, and returns the least of them.
uint64_t select_rate(std::span<uint64_t> rates, size_t rank) {
  const auto position = rates.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(rates, position, std::greater());
  return *position;
}

}  // namespace

// A selection after many rates costs less than a heap does for each.
void PercentileTracker::store_rate(uint64_t rate) {
  largest_rates_.push_back(rate);
  const size_t kept_count = max_rate_count_ / kRatesPerDiscardedRate + 1;
  if (largest_rates_.size() < 2 * kept_count) return;
  threshold_ = select_rate(largest_rates_, kept_count);
  largest_rates_.resize(kept_count);
}

uint64_t PercentileTracker::compute_95th_percentile() const {
  CHECK_INVARIANT(rate_count_ <= max_rate_count_, "more than {} rates", max_rate_count_);
  const size_t rank = rate_count_ / kRatesPerDiscardedRate + 1;
  if (largest_rates_.size() < rank) return 0;
  std::vector<uint64_t> rates = largest_rates_;
  return select_rate(rates, rank);
}

uint64_t BillingInterval::compute_inbound_rate() const {
  return compute_bits_per_second(usage.bytes.inbound - usage.bytes.repeated_inbound);
}

uint64_t BillingInterval::compute_outbound_rate() const {
  return compute_bits_per_second(usage.bytes.outbound - usage.bytes.repeated_outbound);
}

uint64_t BillingInterval::compute_sum_rate() const {
  const AccountBytes& bytes = usage.bytes;
  return compute_bits_per_second(bytes.inbound - bytes.repeated_inbound + bytes.outbound -
                                 bytes.repeated_outbound);
}

uint64_t BillingInterval::compute_bits_per_second(uint64_t bytes) const {
  if (recorded_us == 0) return 0;
  return static_cast<uint64_t>(__uint128_t{bytes} * 8 * kSecondUs / recorded_us);
}

StatementBuilder::StatementBuilder(const Registry& registry, const Timing& timing,
                                   const StatementRequest& request, bool has_earlier_epochs)
    : timing_(timing),
      lists_intervals_(request.lists_intervals),
      reader_(registry, has_earlier_epochs) {
  const auto accounts = registry.get_accounts();
  if (request.customer &&
      std::ranges::count(accounts, *request.customer, &Account::customer) == 0) {
    throw InputError("no prefix or port is registered for customer {}",
                     quote_text(*request.customer));
  }
  const std::vector<size_t> interval_counts = count_intervals(
      registry, timing.get_start_us(request.range.first), timing.get_end_us(request.range.last));
  size_t total_count = 0;
  for (AccountId id = 0; id < accounts.size(); ++id) {
    const bool is_selected = !request.customer || accounts[id].customer == *request.customer;
    if (!is_selected || interval_counts[id] == 0) continue;
    total_count += interval_counts[id];
    const PercentileTracker rates(interval_counts[id]);
    statements_.push_back({id, {accounts[id], rates, rates, rates}});
  }
  const size_t max_count = lists_intervals_ ? kMaxListedIntervalCount : kMaxIntervalCount;
  if (total_count > max_count) {
    throw InputError("{} intervals exceed the limit of {}; select a customer or a shorter period",
                     total_count, max_count);
  }
}

bool StatementBuilder::add_epoch(Epoch epoch,
                                 std::span<const pb::EpochTotals* const> shard_totals) {
  const int64_t start_us = timing_.get_start_us(epoch);
  if (start_us >= interval_start_us_ + kBillingIntervalUs) {
    close_interval();
    interval_start_us_ = start_us - start_us % kBillingIntervalUs;
  }
  reader_.set_epoch(start_us, shard_totals);
  bool has_all_accounts = true;
  for (OpenStatement& open : statements_) {
    if (const auto usage = reader_.find_usage(open.account_id)) {
      open.interval_usage.add_usage(*usage);
      has_all_accounts = has_all_accounts && (usage->missing_epoch_count == 0 || usage->is_outage);
    }
  }
  return has_all_accounts;
}

std::vector<Statement> StatementBuilder::take_statements() {
  close_interval();
  std::vector<Statement> statements;
  for (OpenStatement& open : statements_) {
    if (open.statement.usage.epoch_count > 0) statements.push_back(std::move(open.statement));
  }
  std::ranges::sort(statements, {}, &Statement::account);
  return statements;
}

void StatementBuilder::close_interval() {
  const uint64_t epoch_count = timing_.get_epoch(interval_start_us_ + kBillingIntervalUs - 1) -
                               timing_.get_epoch(interval_start_us_ - 1);
  for (auto& [account_id, statement, open_usage] : statements_) {
    const Usage usage = std::exchange(open_usage, {});
    if (usage.epoch_count == 0) continue;
    const BillingInterval interval{interval_start_us_, usage,
                                   usage.recorded_epoch_count * timing_.epoch_us,
                                   usage.recorded_epoch_count < epoch_count};
    statement.usage.add_usage(usage);
    statement.inbound_rates.add_rate(interval.compute_inbound_rate());
    statement.outbound_rates.add_rate(interval.compute_outbound_rate());
    statement.sum_rates.add_rate(interval.compute_sum_rate());
    statement.partial_interval_count += interval.is_partial ? 1 : 0;
    if (lists_intervals_) statement.intervals.push_back(interval);
  }
}

}  // namespace flowstitch::collector
