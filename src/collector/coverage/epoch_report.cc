#include "collector/coverage/epoch_report.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "collector/coverage/path_evaluation.h"
#include "common/base/error.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

void add_network_gap(pb::CoverageSummary& summary, pb::Gap::Reason reason) {
  pb::Gap& gap = *summary.add_gaps();
  gap.set_router(kNoRouter);
  gap.set_reason(reason);
}

void add_router_totals(const EpochRecordings& recordings, pb::CoverageSummary& summary) {
  summary.set_router_count(static_cast<uint32_t>(recordings.routers.size()));
  for (const RouterRecording& router : recordings.routers) {
    summary.set_manifest_count(summary.manifest_count() + (router.has_manifest ? 1 : 0));
    summary.set_record_count(summary.record_count() + router.record_count);
    if (router.record_budget == 0) continue;
    const double utilization = static_cast<double>(router.record_count) / router.record_budget;
    summary.set_peak_utilization(std::max(summary.peak_utilization(), utilization));
  }
}

// The last gap must be UNASSIGNED.
void rank_gaps(pb::CoverageSummary& summary) {
  auto& gaps = *summary.mutable_gaps();
  if (gaps.rbegin()->path_count() == 0) gaps.RemoveLast();
  if (!summary.incomplete_history_reason().empty()) {
    add_network_gap(summary, pb::Gap::INCOMPLETE_HISTORY);
  }
  std::stable_sort(gaps.pointer_begin(), gaps.pointer_end(),
                   [](const auto* left, const auto* right) {
                     return left->expected_loss() > right->expected_loss();
                   });
}

}  // namespace

uint64_t compute_report_revision(const EpochSnapshot& snapshot) {
  uint64_t revision = snapshot.epoch;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kManifest || id.kind == ObjectKind::kRoutingHistory ||
        id.kind == ObjectKind::kFence) {
      const std::array<uint64_t, 5> fields = {id.epoch, static_cast<uint64_t>(id.kind), id.source,
                                              id.incarnation, id.sequence};
      revision = XXH3_64bits_withSeed(fields.data(), sizeof(fields), revision);
    }
  }
  return revision;
}

bool has_all_report_inputs(const EpochSnapshot& snapshot, size_t router_count) {
  std::vector<bool> is_settled(router_count);
  bool has_history = false;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kRoutingHistory) has_history = true;
    if (id.kind == ObjectKind::kManifest && id.source < router_count) is_settled[id.source] = true;
    if (id.kind == ObjectKind::kFence && id.sequence < router_count) is_settled[id.sequence] = true;
  }
  return has_history && std::ranges::count(is_settled, false) == 0;
}

// Each sum adds the mean over a pair's paths, for all pairs with one egress router.
struct EpochReport::EgressTotals {
  size_t pair_count = 0;
  double coverage_sum = 0;
  // Indexed like the gaps of the summary.
  std::vector<double> loss_sums;
  std::vector<uint32_t> lossy_path_counts;
};

EpochReport::EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
                         const EpochHistoryPointer& history)
    : recordings_(read_recordings(config, snapshot)),
      paths_(config.timing, snapshot.epoch, history),
      egresses_(config.router_count) {
  summary_.set_format_version(kCoverageSummaryFormatVersion);
  summary_.set_epoch(snapshot.epoch);
  summary_.set_snapshot_digest(snapshot.digest);
  // The arrival of a batch revises only a report that lacks one.
  const bool lacks_batch =
      std::ranges::count(recordings_.gaps, pb::Gap::MISSING_BATCH, &pb::Gap::reason) > 0;
  summary_.set_revision(lacks_batch ? snapshot.digest : compute_report_revision(snapshot));
  summary_.set_is_final(!lacks_batch && history->is_complete() &&
                        has_all_report_inputs(snapshot, config.router_count));
  summary_.set_incomplete_history_reason(history->incomplete_reason);
  add_router_totals(recordings_, summary_);
  summary_.mutable_gaps()->Assign(recordings_.gaps.begin(), recordings_.gaps.end());
  add_network_gap(summary_, pb::Gap::UNASSIGNED);

  std::vector<EgressTotals> totals(get_edge_routers().size());
  run_tasks(totals.size(), {config.thread_count}, [&](size_t index, size_t /*thread_index*/) {
    totals[index] = evaluate_egress(get_edge_routers()[index]);
  });
  summarize_paths(totals);
  rank_gaps(summary_);
}

std::optional<double> EpochReport::get_pair_coverage(RouterId ingress, RouterId egress) const {
  const double coverage = egresses_[egress].pair_coverages[ingress];
  return std::isinf(coverage) ? std::nullopt : std::optional(coverage);
}

double EpochReport::get_egress_coverage(RouterId egress) const {
  return std::ranges::min(egresses_[egress].pair_coverages);
}

void EpochReport::visit_paths(RouterId egress, const Visitor& visit_path) const {
  auto coverage = egresses_[egress].path_coverages.begin();
  paths_.visit_paths(egress, [&](const RoutedPath& path) { visit_path(path, *coverage++); });
}

EpochReport::EgressTotals EpochReport::evaluate_egress(RouterId egress) {
  const size_t max_path_count = kMaxPathCount / get_edge_routers().size();
  EgressCoverage result{.pair_coverages = std::vector(egresses_.size(), HUGE_VAL)};
  std::vector<double> path_counts(egresses_.size());
  std::vector<double> coverage_sums(egresses_.size());
  std::vector<std::pair<RouterId, PathLoss>> ingress_losses;
  PathEvaluator evaluator(recordings_);
  paths_.visit_paths(egress, [&](const RoutedPath& path) {
    if (result.path_coverages.size() == max_path_count) {
      throw Error("epoch {} has more than {} paths to router {}", summary_.epoch(), max_path_count,
                  egress);
    }
    const PathEvaluation& evaluation = evaluator.evaluate_path(path);
    const RouterId ingress = path.routers.front();
    result.path_coverages.push_back(evaluation.coverage);
    result.pair_coverages[ingress] = std::min(result.pair_coverages[ingress], evaluation.coverage);
    path_counts[ingress] += 1;
    coverage_sums[ingress] += evaluation.coverage;
    for (const PathLoss& loss : evaluation.losses) ingress_losses.emplace_back(ingress, loss);
  });
  result.path_coverages.shrink_to_fit();
  egresses_[egress] = std::move(result);

  EgressTotals totals{.loss_sums = std::vector<double>(summary_.gaps_size()),
                      .lossy_path_counts = std::vector<uint32_t>(summary_.gaps_size())};
  for (const auto& [ingress, loss] : ingress_losses) {
    const size_t gap_index = std::min(loss.gap_index, recordings_.gaps.size());
    ++totals.lossy_path_counts[gap_index];
    totals.loss_sums[gap_index] += loss.share / path_counts[ingress];
  }
  for (const RouterId ingress : get_edge_routers()) {
    if (path_counts[ingress] == 0) continue;
    ++totals.pair_count;
    totals.coverage_sum += coverage_sums[ingress] / path_counts[ingress];
  }
  return totals;
}

void EpochReport::summarize_paths(const std::vector<EgressTotals>& totals) {
  double min_coverage = 1;
  for (const EgressCoverage& egress : egresses_) {
    for (const double coverage : egress.pair_coverages)
      min_coverage = std::min(min_coverage, coverage);
    summary_.set_path_count(summary_.path_count() + egress.path_coverages.size());
    summary_.set_full_path_count(summary_.full_path_count() +
                                 std::ranges::count(egress.path_coverages, 1.0));
  }
  summary_.set_min_path_coverage(min_coverage);
  size_t pair_count = 0;
  double coverage_sum = 0;
  for (const EgressTotals& total : totals) {
    pair_count += total.pair_count;
    coverage_sum += total.coverage_sum;
  }
  const auto divisor = static_cast<double>(std::max<size_t>(pair_count, 1));
  summary_.set_expected_coverage(coverage_sum / divisor);
  for (const EgressTotals& total : totals) {
    for (int index = 0; index < summary_.gaps_size(); ++index) {
      pb::Gap& gap = *summary_.mutable_gaps(index);
      gap.set_path_count(gap.path_count() + total.lossy_path_counts[index]);
      gap.set_expected_loss(gap.expected_loss() + total.loss_sums[index] / divisor);
    }
  }
}

}  // namespace flowstitch::collector
