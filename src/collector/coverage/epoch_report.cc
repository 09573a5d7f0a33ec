#include "collector/coverage/epoch_report.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "collector/coverage/unused_links.h"
#include "collector/history/unlisted_traffic.h"
#include "common/base/error.h"
#include "common/base/invariant.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

// Below this result of compute_observed_link_share, the sample says too little about all flows.
constexpr double kMinObservedLinkShare = 0.5;

// Larger counts lose their precision in JSON.
uint64_t limit_path_count(double path_count) {
  return static_cast<uint64_t>(std::min(path_count, 0x1p53));
}

std::vector<bool> list_active_flags(const EpochRecordings& recordings) {
  std::vector<bool> is_active;
  for (const RouterRecording& router : recordings.routers) is_active.push_back(router.is_active);
  return is_active;
}

std::vector<bool> list_edge_flags(const CoverageConfig& config, Epoch epoch) {
  std::vector<bool> is_edge(config.router_count);
  for (RouterId router = 0; router < config.router_count; ++router)
    is_edge[router] = config.is_edge_router(router, epoch);
  return is_edge;
}

void add_router_totals(const EpochRecordings& recordings, pb::CoverageSummary& summary) {
  for (const RouterRecording& router : recordings.routers) {
    summary.set_router_count(summary.router_count() + (router.is_active ? 1 : 0));
    summary.set_manifest_count(summary.manifest_count() + (router.has_manifest ? 1 : 0));
    summary.set_record_count(summary.record_count() + router.record_count);
    if (router.record_budget == 0) continue;
    const double utilization = static_cast<double>(router.record_count) / router.record_budget;
    summary.set_peak_utilization(std::max(summary.peak_utilization(), utilization));
  }
}

// The gaps of `summary` must be those of the recordings, and then UNASSIGNED.
void add_path_totals(const ListedPaths& paths, pb::CoverageSummary& summary) {
  const PathTotals& totals = paths.get_totals();
  summary.set_min_listed_coverage(paths.get_min_coverage());
  summary.set_path_count(limit_path_count(totals.path_count));
  summary.set_full_path_count(limit_path_count(totals.full_path_count));
  const double divisor = totals.weight_sum > 0 ? totals.weight_sum : 1;
  summary.set_expected_coverage(totals.coverage_sum / divisor);
  const double lossy_path_count = totals.path_count - totals.full_path_count;
  for (int index = 0; index < summary.gaps_size(); ++index) {
    pb::Gap& gap = *summary.mutable_gaps(index);
    gap.set_path_count(
        limit_path_count(std::min(std::round(totals.lossy_path_counts[index]), lossy_path_count)));
    gap.set_expected_loss(totals.loss_sums[index] / divisor);
  }
}

// The last gap of `summary` must be UNASSIGNED.
void add_network_gaps(const NetworkBound& bound, pb::CoverageSummary& summary) {
  auto& gaps = *summary.mutable_gaps();
  if (gaps.rbegin()->path_count() == 0 && !bound.has_unassigned_hash) gaps.RemoveLast();
  gaps.Add(bound.gaps.begin(), bound.gaps.end());
  if (!summary.incomplete_history_reason().empty()) {
    gaps.Add(make_gap(kNoRouter, pb::Gap::INCOMPLETE_HISTORY));
  }
  std::stable_sort(gaps.pointer_begin(), gaps.pointer_end(),
                   [](const auto* left, const auto* right) {
                     return left->expected_loss() > right->expected_loss();
                   });
}

uint64_t hash_object_id(const ObjectId& id, uint64_t seed) {
  const std::array<uint64_t, 5> fields = {id.epoch, static_cast<uint64_t>(id.kind), id.source,
                                          id.incarnation, id.sequence};
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), seed);
}

uint64_t compute_batch_digest(const EpochSnapshot& snapshot) {
  uint64_t digest = 0;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kBatch) digest = hash_object_id(id, digest);
  }
  return digest;
}

// Batches count only while one is missing, so that the revision is otherwise equal on all shards.
uint64_t compute_report_revision(const pb::CoverageSummary& summary,
                                 const EpochSnapshot& snapshot) {
  const bool lacks_batch =
      std::ranges::count(summary.gaps(), pb::Gap::MISSING_BATCH, &pb::Gap::reason) > 0;
  uint64_t revision =
      summary.config_digest() + (snapshot.epoch << 8 | kCoverageSummaryFormatVersion);
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kManifest || id.kind == ObjectKind::kRoutingHistory ||
        id.kind == ObjectKind::kFence || id.kind == ObjectKind::kMisdatedList) {
      revision = hash_object_id(id, revision);
    }
  }
  if (lacks_batch) revision += 1 + summary.local_batch_digest();
  for (const auto* list :
       {&summary.stopped_routers(), &summary.incomplete_shards(), &summary.local_flow_counts()}) {
    revision = XXH3_64bits_withSeed(list->data(), list->size() * sizeof(uint32_t), revision);
  }
  return revision;
}

void add_completeness_inputs(const ManifestAnalysis& analysis, const EpochSnapshot& snapshot,
                             pb::CoverageSummary& summary) {
  const auto copy_list = [](const std::vector<uint32_t>& source, auto* destination) {
    destination->Assign(source.begin(), source.end());
  };
  const EpochRecordings& recordings = analysis.recordings;
  copy_list(analysis.silent_routers, summary.mutable_silent_routers());
  copy_list(analysis.local_flow_counts, summary.mutable_local_flow_counts());
  copy_list(recordings.batch_counts, summary.mutable_batch_counts());
  copy_list(recordings.unfinished_routers, summary.mutable_unfinished_routers());
  copy_list(recordings.stopped_routers, summary.mutable_stopped_routers());
  copy_list(recordings.incomplete_shards, summary.mutable_incomplete_shards());
  summary.set_local_batch_count(std::ranges::count_if(
      snapshot.objects,
      [](const StoredObject& object) { return object.id.kind == ObjectKind::kBatch; }));
  summary.set_local_batch_digest(compute_batch_digest(snapshot));
}

}  // namespace

bool describes_snapshot(const pb::CoverageSummary& summary, const EpochSnapshot& snapshot) {
  return summary.local_batch_digest() == compute_batch_digest(snapshot) &&
         summary.revision() == compute_report_revision(summary, snapshot);
}

std::shared_ptr<const ManifestAnalysis> EpochReport::analyze_manifests(
    const CoverageConfig& config, const EpochSnapshot& snapshot, const ExternalEvidence* evidence,
    const EpochReport* previous) {
  const bool keeps_analysis =
      previous != nullptr && previous->analysis_->describes_snapshot(snapshot) &&
      (evidence == nullptr || evidence->matches_summary(previous->summary_));
  return keeps_analysis ? previous->analysis_
                        : std::make_shared<ManifestAnalysis>(config, snapshot, evidence);
}

EpochReport::EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
                         const EpochHistoryPointer& history, const ExternalEvidence* evidence,
                         const EpochReport* previous)
    : EpochReport(analyze_manifests(config, snapshot, evidence, previous), config, snapshot,
                  history, previous) {
  if (analysis_->without_floods) add_floods(config, snapshot, history, previous);
}

EpochReport::EpochReport(std::shared_ptr<const ManifestAnalysis> analysis,
                         const CoverageConfig& config, const EpochSnapshot& snapshot,
                         const EpochHistoryPointer& history, const EpochReport* previous)
    : analysis_(std::move(analysis)) {
  const bool keeps_analysis = previous != nullptr && previous->analysis_ == analysis_;
  const EpochRecordings& recordings = analysis_->recordings;
  EpochRoutes routes(config.timing, snapshot.epoch, remove_unused_new_links(history, recordings),
                     list_active_flags(recordings), list_edge_flags(config, snapshot.epoch));
  const bool has_same_paths =
      previous != nullptr && routes.has_same_paths(previous->paths_->get_routes());
  paths_ = keeps_analysis && has_same_paths
               ? previous->paths_
               : std::make_shared<ListedPaths>(config, snapshot.epoch, recordings,
                                               std::move(routes), analysis_->pair_weights,
                                               has_same_paths ? previous->paths_.get() : nullptr);

  summary_.set_format_version(kCoverageSummaryFormatVersion);
  summary_.set_epoch(snapshot.epoch);
  summary_.set_snapshot_digest(snapshot.digest);
  summary_.set_config_digest(config.compute_digest(snapshot.epoch));
  add_completeness_inputs(*analysis_, snapshot, summary_);
  const bool has_earlier_release =
      std::ranges::any_of(recordings.routers, &RouterRecording::omits_discards);
  // Merge needs the routing history for the batches of an earlier release.
  const bool awaits_history =
      has_earlier_release &&
      std::ranges::none_of(snapshot.objects, [&](const StoredObject& object) {
        return object.id.kind == ObjectKind::kRoutingHistory && object.id.epoch == snapshot.epoch;
      });
  // A fenced router uploads the records that no fence refuses, and then a manifest.
  const auto awaits_records = [&](const pb::Gap& gap) {
    return gap.reason() == pb::Gap::FENCED ? !recordings.routers[gap.router()].has_manifest
                                           : is_delivery_gap(gap.reason());
  };
  summary_.set_is_final(std::ranges::none_of(recordings.gaps, awaits_records) && !awaits_history);
  summary_.set_incomplete_history_reason(history->incomplete_reason);
  summary_.set_has_misdated_records(std::ranges::any_of(
      snapshot.objects,
      [](const StoredObject& object) { return object.id.kind == ObjectKind::kMisdatedList; }));
  add_router_totals(recordings, summary_);
  summary_.mutable_gaps()->Assign(recordings.gaps.begin(), recordings.gaps.end());
  *summary_.add_gaps() = make_gap(kNoRouter, pb::Gap::UNASSIGNED);
  add_path_totals(*paths_, summary_);
  add_measurements(*history);
  summary_.set_unlisted_path_coverage(analysis_->network_bound.coverage);
  add_network_gaps(analysis_->network_bound, summary_);
  if (has_earlier_release) *summary_.add_gaps() = make_gap(kNoRouter, pb::Gap::DISCARD);
  summary_.set_revision(compute_report_revision(summary_, snapshot));
  const double min_coverage = get_min_coverage(summary_);
  CHECK_INVARIANT(min_coverage == 1 || (min_coverage >= 0 && summary_.gaps_size() > 0),
                  "epoch {} has min_coverage {} and {} gaps", snapshot.epoch, min_coverage,
                  summary_.gaps_size());
}

void EpochReport::add_floods(const CoverageConfig& config, const EpochSnapshot& snapshot,
                             const EpochHistoryPointer& history, const EpochReport* previous) {
  without_floods_.reset(
      new EpochReport(analysis_->without_floods, config, snapshot, history,
                      previous == nullptr ? nullptr : previous->without_floods_.get()));
  encode_floods(analysis_->floods, *summary_.mutable_floods());
  const pb::CoverageSummary& others = without_floods_->summary_;
  pb::BoundsWithoutFloods& bounds = *summary_.mutable_without_floods();
  bounds.set_min_listed_coverage(others.min_listed_coverage());
  bounds.set_unlisted_path_coverage(others.unlisted_path_coverage());
  bounds.set_full_path_count(others.full_path_count());
}

std::shared_ptr<const PairMatrix> EpochReport::get_pair_bounds(size_t group_size) const {
  const std::lock_guard lock(pair_bounds_mutex_);
  if (pair_group_size_ != group_size) {
    pair_bounds_ = std::make_shared<const PairMatrix>(
        compute_pair_bounds(analysis_->get_walk_inputs(), get_edge_routers(), group_size));
    pair_group_size_ = group_size;
  }
  return pair_bounds_;
}

void EpochReport::add_measurements(const EpochHistory& history) {
  const std::vector<RouterCounters>& counters = analysis_->counters;
  if (auto traffic = find_unlisted_traffic(history, counters, {analysis_->thread_count})) {
    summary_.set_incomplete_history_reason(describe_contradiction(history, *traffic));
    *summary_.mutable_unlisted_traffic() = std::move(*traffic);
  }
  double observed_share = 1;
  const std::vector<bool> is_active = list_active_flags(analysis_->recordings);
  for (const RoutingStatePointer& state : history.states) {
    observed_share = std::min(observed_share,
                              compute_observed_link_share(counters, is_active, state->get_links()));
  }
  summary_.set_has_unobserved_link(observed_share < kMinObservedLinkShare);
  if (const auto& estimate = analysis_->flow_coverage) {
    pb::FlowCoverage& message = *summary_.mutable_flow_coverage();
    message.set_sampled_flow_count(estimate->sampled_flow_count);
    message.set_flow_count(estimate->flow_count);
    message.set_coverage(estimate->coverage);
    message.set_lower_limit(estimate->lower_limit * observed_share);
    message.set_upper_limit(estimate->upper_limit);
  }
  if (const auto bytes = sum_ingress_bytes(counters, get_edge_routers(), is_active)) {
    pb::ByteCounts& message = *summary_.mutable_byte_counts();
    message.set_ingress_byte_count(bytes->byte_count);
    message.set_preceding_byte_count(bytes->preceding_byte_count);
    message.set_following_byte_count(bytes->following_byte_count);
  }
}

}  // namespace flowstitch::collector
