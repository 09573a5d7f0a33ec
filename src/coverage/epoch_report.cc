#include "coverage/epoch_report.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "coverage/path_evaluation.h"

namespace flowstitch {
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

}  // namespace

uint64_t compute_report_revision(const EpochSnapshot& snapshot) {
  uint64_t revision = snapshot.epoch;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kManifest || id.kind == ObjectKind::kRoutingHistory ||
        id.kind == ObjectKind::kFence) {
      const std::array<uint64_t, 4> fields = {static_cast<uint64_t>(id.kind), id.source,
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
  summary_.set_min_path_coverage(1);
  add_router_totals(recordings_, summary_);
  summary_.mutable_gaps()->Assign(recordings_.gaps.begin(), recordings_.gaps.end());
  add_network_gap(summary_, pb::Gap::UNASSIGNED);

  size_t pair_count = 0;
  for (const RouterId egress : get_edge_routers()) pair_count += evaluate_egress(egress);
  finish_summary(pair_count);
}

std::optional<double> EpochReport::get_pair_coverage(RouterId ingress, RouterId egress) const {
  const double coverage = egresses_[egress].pair_coverages[ingress];
  return std::isinf(coverage) ? std::nullopt : std::optional(coverage);
}

void EpochReport::visit_paths(RouterId egress, const Visitor& visit_path) const {
  auto coverage = egresses_[egress].path_coverages.begin();
  paths_.visit_paths(egress, [&](const RoutedPath& path) { visit_path(path, *coverage++); });
}

size_t EpochReport::evaluate_egress(RouterId egress) {
  EgressCoverage& result = egresses_[egress];
  result.pair_coverages.assign(egresses_.size(), HUGE_VAL);
  std::vector<double> path_counts(egresses_.size());
  std::vector<double> coverage_sums(egresses_.size());
  std::vector<std::pair<RouterId, PathLoss>> ingress_losses;
  PathEvaluator evaluator(recordings_);
  paths_.visit_paths(egress, [&](const RoutedPath& path) {
    if (summary_.path_count() == kMaxPathCount) {
      throw Error("epoch {} has more than {} paths", summary_.epoch(), kMaxPathCount);
    }
    const PathEvaluation& evaluation = evaluator.evaluate_path(path);
    const RouterId ingress = path.routers.front();
    result.path_coverages.push_back(evaluation.coverage);
    result.pair_coverages[ingress] = std::min(result.pair_coverages[ingress], evaluation.coverage);
    path_counts[ingress] += 1;
    coverage_sums[ingress] += evaluation.coverage;
    for (const PathLoss& loss : evaluation.losses) ingress_losses.emplace_back(ingress, loss);
    summary_.set_path_count(summary_.path_count() + 1);
    summary_.set_full_path_count(summary_.full_path_count() + (evaluation.coverage == 1 ? 1 : 0));
    summary_.set_min_path_coverage(std::min(summary_.min_path_coverage(), evaluation.coverage));
  });
  for (const auto& [ingress, loss] : ingress_losses) {
    const size_t gap_index = std::min(loss.gap_index, recordings_.gaps.size());
    pb::Gap& gap = *summary_.mutable_gaps(static_cast<int>(gap_index));
    gap.set_path_count(gap.path_count() + 1);
    gap.set_expected_loss(gap.expected_loss() + loss.share / path_counts[ingress]);
  }
  size_t pair_count = 0;
  for (const RouterId ingress : get_edge_routers()) {
    if (path_counts[ingress] == 0) continue;
    ++pair_count;
    summary_.set_expected_coverage(summary_.expected_coverage() +
                                   coverage_sums[ingress] / path_counts[ingress]);
  }
  return pair_count;
}

void EpochReport::finish_summary(size_t pair_count) {
  const auto divisor = static_cast<double>(std::max<size_t>(pair_count, 1));
  summary_.set_expected_coverage(summary_.expected_coverage() / divisor);
  auto& gaps = *summary_.mutable_gaps();
  if (gaps.rbegin()->path_count() == 0) gaps.RemoveLast();  // UNASSIGNED.
  if (!summary_.incomplete_history_reason().empty()) {
    add_network_gap(summary_, pb::Gap::INCOMPLETE_HISTORY);
  }
  for (pb::Gap& gap : gaps) gap.set_expected_loss(gap.expected_loss() / divisor);
  std::stable_sort(gaps.pointer_begin(), gaps.pointer_end(),
                   [](const auto* left, const auto* right) {
                     return left->expected_loss() > right->expected_loss();
                   });
}

}  // namespace flowstitch
