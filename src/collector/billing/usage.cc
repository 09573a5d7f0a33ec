#include "collector/billing/usage.h"

#include <algorithm>

#include "collector/coverage/flood_totals.h"

namespace flowstitch::collector {
namespace {

// A coverage of 0 does not tell how much was missed, so it counts as not measured.
MeasuredShare make_epoch_share(uint64_t held_count, double coverage) {
  const auto count = static_cast<double>(held_count);
  return coverage > 0 ? MeasuredShare{count, count / coverage, 1} : MeasuredShare{};
}

// Dense totals have no flow_count.
bool has_recorded_flows(const pb::EpochTotals& totals) {
  const auto is_positive = [](uint64_t byte_count) { return byte_count > 0; };
  return totals.flow_count() > 0 ||
         std::ranges::any_of(totals.dense_inbound_bytes(), is_positive) ||
         std::ranges::any_of(totals.dense_outbound_bytes(), is_positive);
}

}  // namespace

void MeasuredShare::add_share(const MeasuredShare& other) {
  held_count += other.held_count;
  total_count += other.total_count;
  epoch_count += other.epoch_count;
}

std::optional<double> MeasuredShare::get_share() const {
  if (epoch_count == 0) return std::nullopt;
  return total_count > 0 ? held_count / total_count : 1;
}

void FloodUsage::add_floods(const FloodUsage& other) {
  epoch_count += other.epoch_count;
  retained_share = std::min(retained_share, other.retained_share);
  refused_byte_count += other.refused_byte_count;
}

void Usage::add_usage(const Usage& other) {
  floods.add_floods(other.floods);
  bytes.inbound += other.bytes.inbound;
  bytes.outbound += other.bytes.outbound;
  bytes.unproven += other.bytes.unproven;
  bytes.repeated_inbound += other.bytes.repeated_inbound;
  bytes.repeated_outbound += other.bytes.repeated_outbound;
  min_coverage = std::min(min_coverage, other.min_coverage);
  coverage_sum += other.coverage_sum;
  unmeasured_loss_sum += other.unmeasured_loss_sum;
  flow_coverage.add_share(other.flow_coverage);
  byte_coverage.add_share(other.byte_coverage);
  epoch_count += other.epoch_count;
  missing_epoch_count += other.missing_epoch_count;
  recorded_epoch_count += other.recorded_epoch_count;
  lost_epoch_count += other.lost_epoch_count;
}

std::optional<double> Usage::get_flow_coverage() const {
  const std::optional<double> share = flow_coverage.get_share();
  if (!share || lost_epoch_count > 0) return std::nullopt;
  const double billed_count = epoch_count - missing_epoch_count;
  return *share * (billed_count - unmeasured_loss_sum) / billed_count;
}

std::optional<double> Usage::get_byte_coverage() const {
  return byte_coverage.epoch_count == epoch_count ? byte_coverage.get_share() : std::nullopt;
}

void UsageReader::set_epoch(int64_t start_us,
                            std::span<const pb::EpochTotals* const> shard_totals) {
  table_.set_time(start_us);
  // Shards are added, but never removed.
  while (shard_readers_.size() < shard_totals.size()) shard_readers_.emplace_back(table_);
  // Each shard saved the figures of the whole network at another moment, so the least one applies.
  double flow_coverage = 1;
  double byte_coverage = 1;
  uint64_t flow_count = 0;
  uint64_t byte_count = 0;
  has_flows_ = has_running_router_ = has_unbounded_loss_ = false;
  for (size_t shard = 0; shard < shard_totals.size(); ++shard) {
    shard_readers_[shard].set_totals(shard_totals[shard], start_us);
    const pb::EpochTotals& totals =
        shard_totals[shard] != nullptr ? *shard_totals[shard] : pb::EpochTotals::default_instance();
    has_flows_ |= has_recorded_flows(totals);
    has_running_router_ |= totals.has_running_router();
    has_unbounded_loss_ |=
        totals.has_measured_flow_coverage() && totals.measured_flow_coverage() == 0;
    has_deployment_begun_ |= has_flows_ || totals.expected_coverage() > 0;
    flow_coverage = std::min(flow_coverage, totals.measured_flow_coverage());
    byte_coverage = std::min(byte_coverage, totals.byte_coverage());
    flow_count += totals.flow_count();
    byte_count += totals.byte_count();
  }
  flow_coverage_ = make_epoch_share(flow_count, flow_coverage);
  byte_coverage_ = make_epoch_share(byte_count, byte_coverage);
  find_flooded_accounts(shard_totals);
}

// Each shard saved the floods of the whole network, some of them before the last manifests.
void UsageReader::find_flooded_accounts(std::span<const pb::EpochTotals* const> shard_totals) {
  std::map<FloodPrefix, FloodUsage> floods;
  for (const pb::EpochTotals* totals : shard_totals) {
    if (totals == nullptr) continue;
    for (const FloodTotal& flood : decode_floods(totals->floods())) {
      FloodUsage& usage = floods[flood.prefix];
      usage.retained_share = std::min(usage.retained_share, flood.retained_share);
      usage.refused_byte_count = std::max(usage.refused_byte_count, flood.refused_byte_count);
    }
  }
  flooded_accounts_.clear();
  for (const auto& [prefix, usage] : floods) {
    const NumericAddress address = make_numeric_address(prefix.address, prefix.ip_version);
    for (const AccountId account :
         table_.list_accounts(make_prefix_range(address, prefix.length))) {
      flooded_accounts_.try_emplace(account, FloodUsage{.epoch_count = 1})
          .first->second.add_floods(usage);
    }
  }
}

std::optional<Usage> UsageReader::find_usage(AccountId account) const {
  if (!table_.has_resources(account)) return std::nullopt;
  const Basis basis = table_.get_registry().get_accounts()[account].basis;
  return basis == Basis::kPrefix ? get_prefix_usage(account) : get_port_usage(account);
}

Usage UsageReader::get_prefix_usage(AccountId account) const {
  Usage usage{.epoch_count = 1};
  if (const auto entry = flooded_accounts_.find(account); entry != flooded_accounts_.end())
    usage.floods = entry->second;
  bool has_totals = false;
  for (const TotalsReader& reader : shard_readers_) {
    if (const auto bytes = reader.find_prefix_bytes(account)) {
      has_totals = true;
      const pb::EpochTotals& totals = *reader.get_totals();
      usage.add_usage({*bytes, totals.min_coverage(),
                       totals.expected_coverage() / static_cast<double>(shard_readers_.size())});
    } else {
      if (const auto partial_bytes = reader.find_partial_prefix_bytes(account)) {
        has_totals |= partial_bytes->inbound + partial_bytes->outbound > 0;
        usage.add_usage({*partial_bytes});
      }
      usage.min_coverage = 0;
      usage.missing_epoch_count = 1;
      usage.lost_epoch_count = has_deployment_begun_ ? 1 : 0;
    }
  }
  if (usage.missing_epoch_count == 0) {
    usage.flow_coverage = flow_coverage_;
    usage.byte_coverage = byte_coverage_;
    usage.lost_epoch_count = has_unbounded_loss_ ? 1 : 0;
  }
  const bool is_recorded = usage.coverage_sum > 0 || has_flows_;
  // Without flows or coverage, an epoch may be idle or lost. It then counts as missing, but the
  // rate includes its time, so that neither figure is too high.
  const bool may_be_idle = has_running_router_ && has_deployment_begun_;
  usage.recorded_epoch_count = has_totals && (is_recorded || may_be_idle) ? 1 : 0;
  if (usage.missing_epoch_count > 0) return usage;
  if (!is_recorded && usage.flow_coverage.epoch_count == 0) {
    usage.missing_epoch_count = 1;
    usage.lost_epoch_count = has_deployment_begun_ ? 1 : 0;
    usage.is_outage = true;
  } else if (usage.flow_coverage.epoch_count == 0) {
    usage.unmeasured_loss_sum = 1 - usage.coverage_sum;
  }
  return usage;
}

Usage UsageReader::get_port_usage(AccountId account) const {
  const pb::PortTotals* totals = shard_readers_[kRegistryShard].find_port_totals(account);
  if (totals == nullptr) return {.min_coverage = 0, .epoch_count = 1, .missing_epoch_count = 1};
  const double coverage = totals->is_incomplete() ? 0 : 1;
  return {.bytes = {totals->inbound_bytes(), totals->outbound_bytes()},
          .min_coverage = coverage,
          .coverage_sum = 1 - totals->uncounted_share(),
          .byte_coverage =
              make_epoch_share(totals->inbound_bytes() + totals->outbound_bytes(), coverage),
          .epoch_count = 1,
          .missing_epoch_count = totals->has_missing_port() ? 1U : 0U,
          .recorded_epoch_count = 1};
}

}  // namespace flowstitch::collector
