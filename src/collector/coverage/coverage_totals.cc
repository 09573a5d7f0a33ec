#include "collector/coverage/coverage_totals.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "collector/coverage/epoch_recordings.h"

namespace flowstitch::collector {
namespace {

bool has_gap_reason(const pb::CoverageSummary& summary, pb::Gap::Reason reason) {
  return std::any_of(summary.gaps().begin(), summary.gaps().end(),
                     [&](const pb::Gap& gap) { return gap.reason() == reason; });
}

// Long flows stay in the sample, so the errors of successive epochs are correlated. The weighted
// means of their limits hold for any correlation. An epoch without an estimate has the mean weight,
// and the lesser of the mean coverage and its own expected_coverage.
// A sample that lacks a manifest may omit many flows. Its epoch therefore weighs at least as much
// as the last one without a delivery gap, and only the upper limit takes the difference as held.
std::optional<FlowCoverageEstimate> sum_flow_coverage(std::span<const EpochFigures> epochs) {
  FlowCoverageEstimate total{.upper_limit = 0};
  double measured_count = 0;
  double unmeasured_bound_sum = 0;
  const auto is_reference = [](const EpochFigures& epoch) {
    return epoch.flow_coverage && !epoch.has_delivery_gap;
  };
  const auto first_reference = std::ranges::find_if(epochs, is_reference);
  double reference_count =
      first_reference == epochs.end() ? 0 : first_reference->flow_coverage->flow_count;
  for (const EpochFigures& epoch : epochs) {
    if (!epoch.flow_coverage) {
      if (epoch.has_delivery_gap) return std::nullopt;
      unmeasured_bound_sum += epoch.unlisted_path_coverage;
      continue;
    }
    const FlowCoverageEstimate& estimate = *epoch.flow_coverage;
    measured_count += 1;
    total.sampled_flow_count += estimate.sampled_flow_count;
    if (is_reference(epoch)) reference_count = estimate.flow_count;
    const double unseen_count = std::max(reference_count - estimate.flow_count, 0.0);
    total.flow_count += estimate.flow_count + unseen_count;
    total.coverage += estimate.flow_count * estimate.coverage;
    total.lower_limit += estimate.flow_count * estimate.lower_limit;
    total.upper_limit += estimate.flow_count * estimate.upper_limit + unseen_count;
  }
  if (measured_count == 0) return std::nullopt;
  const auto epoch_count = static_cast<double>(epochs.size());
  const auto compute_mean = [&](double weighted_sum, double unmeasured_sum) {
    return (weighted_sum / total.flow_count * measured_count + unmeasured_sum) / epoch_count;
  };
  total.lower_limit = compute_mean(total.lower_limit, unmeasured_bound_sum);
  total.upper_limit = compute_mean(total.upper_limit, epoch_count - measured_count);
  double unmeasured_sum = 0;
  for (const EpochFigures& epoch : epochs) {
    if (epoch.flow_coverage) continue;
    unmeasured_sum += std::min(total.coverage / total.flow_count, epoch.expected_coverage);
  }
  total.coverage = std::max(total.lower_limit, compute_mean(total.coverage, unmeasured_sum));
  return total;
}

// The margins between consecutive epochs lie within the period, so only the outer ones are added.
std::optional<double> compute_byte_coverage(std::span<const EpochFigures> epochs) {
  double merged_count = 0;
  double ingress_count = 0;
  for (const EpochFigures& epoch : epochs) {
    if (!epoch.merged_byte_count) return std::nullopt;
    merged_count += static_cast<double>(*epoch.merged_byte_count);
    ingress_count += static_cast<double>(epoch.ingress_bytes->byte_count);
  }
  ingress_count += static_cast<double>(epochs.front().ingress_bytes->preceding_byte_count +
                                       epochs.back().ingress_bytes->following_byte_count);
  return merged_count < ingress_count ? merged_count / ingress_count : 1;
}

double estimate_held_share(const EpochFigures& epoch) {
  if (epoch.has_unobserved_link) return 0;
  return epoch.flow_coverage ? epoch.flow_coverage->coverage : epoch.expected_coverage;
}

}  // namespace

EpochFigures::EpochFigures(const pb::CoverageSummary& summary)
    : epoch(summary.epoch()),
      is_final(summary.is_final()),
      is_provisional(summary.is_provisional()),
      has_delivery_gap(std::ranges::any_of(summary.gaps(), is_delivery_gap, &pb::Gap::reason)),
      is_complete(!is_provisional && !has_delivery_gap &&
                  !has_gap_reason(summary, pb::Gap::FENCED)),
      has_misdated_records(summary.has_misdated_records() ||
                           has_gap_reason(summary, pb::Gap::CLOCK_ERROR)),
      has_unobserved_link(summary.has_unobserved_link()),
      has_unlisted_traffic(summary.has_unlisted_traffic()),
      batch_counts(summary.batch_counts().begin(), summary.batch_counts().end()),
      incomplete_shards(summary.incomplete_shards().begin(), summary.incomplete_shards().end()),
      stopped_routers(summary.stopped_routers().begin(), summary.stopped_routers().end()),
      local_batch_count(summary.local_batch_count()),
      record_count(summary.record_count()),
      peak_utilization(summary.peak_utilization()),
      min_listed_coverage(summary.min_listed_coverage()),
      unlisted_path_coverage(summary.unlisted_path_coverage()),
      expected_coverage(summary.expected_coverage()),
      floods(decode_floods(summary.floods())),
      without_floods{min_listed_coverage, unlisted_path_coverage} {
  if (summary.has_without_floods()) {
    without_floods = {summary.without_floods().min_listed_coverage(),
                      summary.without_floods().unlisted_path_coverage()};
  }
  std::ranges::set_difference(summary.unfinished_routers(), summary.stopped_routers(),
                              std::back_inserter(awaited_routers));
  if (summary.has_flow_coverage()) {
    const pb::FlowCoverage& flows = summary.flow_coverage();
    flow_coverage = {flows.sampled_flow_count(), flows.flow_count(), flows.coverage(),
                     flows.lower_limit(), flows.upper_limit()};
  }
  if (summary.has_byte_counts()) {
    const pb::ByteCounts& bytes = summary.byte_counts();
    ingress_bytes = {bytes.ingress_byte_count(), bytes.preceding_byte_count(),
                     bytes.following_byte_count()};
    if (bytes.has_merged_byte_count()) merged_byte_count = bytes.merged_byte_count();
  }
}

CoverageTotals sum_figures(std::span<const EpochFigures> epochs, uint64_t epoch_count,
                           uint64_t pre_deployment_count) {
  CoverageTotals totals;
  totals.missing_epoch_count = epoch_count - pre_deployment_count - epochs.size() +
                               std::ranges::count_if(epochs, &EpochFigures::is_unrecorded);
  if (epochs.empty()) return totals;
  totals.has_misdated_records = std::ranges::any_of(epochs, &EpochFigures::has_misdated_records);
  if (epochs.size() == epoch_count) {
    totals.is_complete = std::ranges::all_of(epochs, &EpochFigures::is_complete);
    totals.min_listed_coverage = totals.unlisted_path_coverage = 1;
    totals.without_floods = {1, 1};
    totals.byte_coverage = compute_byte_coverage(epochs);
  }
  PeriodFloods floods;
  for (const EpochFigures& epoch : epochs) {
    floods.add_epoch(epoch.floods);
    CoverageBounds& others = totals.without_floods;
    others = {std::min(others.min_listed_coverage, epoch.without_floods.min_listed_coverage),
              std::min(others.unlisted_path_coverage, epoch.without_floods.unlisted_path_coverage)};
    totals.record_count += epoch.record_count;
    totals.peak_utilization = std::max(totals.peak_utilization, epoch.peak_utilization);
    totals.min_listed_coverage = std::min(totals.min_listed_coverage, epoch.min_listed_coverage);
    totals.unlisted_path_coverage =
        std::min(totals.unlisted_path_coverage, epoch.unlisted_path_coverage);
    totals.expected_coverage += epoch.expected_coverage;
  }
  totals.floods = floods.rank_floods();
  totals.expected_coverage /= static_cast<double>(epoch_count);
  // Nothing bounds the number of flows in a missing epoch.
  if (totals.missing_epoch_count == 0) totals.flow_coverage = sum_flow_coverage(epochs);
  if (const auto flows = totals.flow_coverage) {
    const bool is_bounded = std::ranges::none_of(epochs, &EpochFigures::has_unobserved_link);
    totals.flow_coverage_interval = {is_bounded ? flows->lower_limit : 0, flows->upper_limit};
    if (!is_bounded) totals.flow_coverage.reset();
  }
  totals.worst_epoch =
      std::ranges::min_element(epochs, {}, [](const EpochFigures& epoch) {
        return std::tuple(estimate_held_share(epoch),
                          std::min(epoch.min_listed_coverage, epoch.unlisted_path_coverage),
                          epoch.expected_coverage);
      })->epoch;
  return totals;
}

void CoveragePeriod::add_summary(const pb::CoverageSummary& summary) {
  epochs_.emplace_back(summary);
  for (const pb::Gap& gap : summary.gaps()) add_gap(gap, 1);
}

void CoveragePeriod::add_period(const CoveragePeriod& period) {
  epochs_.insert(epochs_.end(), period.epochs_.begin(), period.epochs_.end());
  for (const auto& [key, gap] : period.gaps_) add_gap(gap.total, gap.epoch_count);
  pending_epoch_count_ += period.pending_epoch_count_;
}

void CoveragePeriod::add_block(const pb::CoverageBlock& block) {
  for (const pb::CoverageSummary& summary : block.summaries()) epochs_.emplace_back(summary);
  for (int index = 0; index < block.gaps_size(); ++index) {
    add_gap(block.gaps(index), block.gap_epoch_counts(index));
  }
}

void CoveragePeriod::set_first_deployment_epoch(Epoch epoch) {
  first_deployment_epoch_ = epoch;
  std::erase_if(epochs_, [&](const EpochFigures& figures) { return figures.epoch < epoch; });
}

uint64_t CoveragePeriod::count_pre_deployment_epochs(const EpochRange& range) const {
  return std::min(std::max(first_deployment_epoch_, range.first) - range.first,
                  range.get_epoch_count());
}

CoverageTotals CoveragePeriod::sum_range(const EpochRange& range) const {
  return sum_figures(find_epochs(range), range.get_epoch_count(),
                     count_pre_deployment_epochs(range));
}

std::span<const EpochFigures> CoveragePeriod::find_epochs(const EpochRange& range) const {
  if (range.get_epoch_count() == 0) return {};
  return {std::ranges::lower_bound(epochs_, range.first, {}, &EpochFigures::epoch),
          std::ranges::upper_bound(epochs_, range.last, {}, &EpochFigures::epoch)};
}

// Routers upload their newest epochs first, so an empty epoch before a final one is awaited too,
// unless it precedes the deployment.
bool CoveragePeriod::is_final(const EpochRange& range) const {
  if (range.get_epoch_count() == 0 || pending_epoch_count_ > 0) return false;
  if (range.last < first_awaited_epoch_) return true;
  const EpochRange awaited{std::max({range.first, first_awaited_epoch_, first_deployment_epoch_}),
                           range.last};
  const auto final_count = std::ranges::count_if(find_epochs(awaited), &EpochFigures::is_final);
  return std::cmp_equal(final_count, awaited.get_epoch_count()) &&
         std::ranges::any_of(find_epochs({range.last, UINT64_MAX}), &EpochFigures::is_final);
}

std::vector<PeriodGap> CoveragePeriod::rank_gaps() const {
  std::vector<PeriodGap> gaps;
  for (const auto& [key, gap] : gaps_) gaps.push_back(gap);
  std::ranges::stable_sort(gaps, std::greater{},
                           [](const PeriodGap& gap) { return gap.total.expected_loss(); });
  return gaps;
}

void CoveragePeriod::add_gap(const pb::Gap& gap, uint64_t epoch_count) {
  PeriodGap& entry = gaps_[{gap.router(), gap.reason(), gap.next_router()}];
  entry.epoch_count += epoch_count;
  pb::Gap& total = entry.total;
  total.set_router(gap.router());
  total.set_reason(gap.reason());
  total.set_next_router(gap.next_router());
  for (const std::string& name : gap.interfaces()) add_gap_interface(name, total);
  total.set_path_count(std::max(total.path_count(), gap.path_count()));
  total.set_expected_loss(total.expected_loss() + gap.expected_loss());
  total.set_refused_flow_count(total.refused_flow_count() + gap.refused_flow_count());
  total.set_refused_byte_count(total.refused_byte_count() + gap.refused_byte_count());
  total.set_packet_count(total.packet_count() + gap.packet_count());
  total.set_duration_us(total.duration_us() + gap.duration_us());
}

}  // namespace flowstitch::collector
