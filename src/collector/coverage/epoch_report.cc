#include "collector/coverage/epoch_report.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <set>

#include "collector/coverage/path_classes.h"
#include "collector/measurement/measured_manifest.h"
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

std::set<RouterId> find_routers_without_batches(const EpochRecordings& recordings) {
  std::set<RouterId> routers;
  for (const pb::Gap& gap : recordings.gaps) {
    if (gap.reason() == pb::Gap::MISSING_BATCH) routers.insert(gap.router());
  }
  return routers;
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

void add_completeness_inputs(const EpochRecordings& recordings, const EpochSnapshot& snapshot,
                             pb::CoverageSummary& summary) {
  const auto copy_list = [](const std::vector<uint32_t>& source, auto* destination) {
    destination->Assign(source.begin(), source.end());
  };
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

bool has_all_manifests(const CoverageConfig& config, const EpochSnapshot& snapshot) {
  std::vector<bool> is_awaited;
  for (RouterId router = 0; router < config.router_count; ++router) {
    is_awaited.push_back(config.is_router_active(router, snapshot.epoch));
  }
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind != ObjectKind::kManifest && id.kind != ObjectKind::kFence) continue;
    const size_t router = id.kind == ObjectKind::kFence ? id.sequence : id.source;
    if (router < config.router_count) is_awaited[router] = false;
  }
  return std::ranges::count(is_awaited, true) == 0;
}

// Each sum adds the mean over a pair's paths times the pair's weight, for all pairs with one egress
// router.
struct EpochReport::EgressTotals {
  double weight_sum = 0;
  double coverage_sum = 0;
  double path_count = 0;
  double full_path_count = 0;
  // Indexed like the gaps of the summary.
  std::vector<double> loss_sums;
  std::vector<double> lossy_path_counts;
};

EpochReport::EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
                         const EpochHistoryPointer& history, const ExternalEvidence* evidence)
    : timing_(config.timing),
      thread_count_(config.thread_count),
      max_exact_class_count_(config.max_exact_class_count),
      recordings_(read_recordings(config, snapshot, evidence)),
      paths_(timing_, snapshot.epoch, history, list_active_flags(recordings_),
             list_edge_flags(config, snapshot.epoch)),
      pair_coverages_(config.router_count) {
  summary_.set_format_version(kCoverageSummaryFormatVersion);
  summary_.set_epoch(snapshot.epoch);
  summary_.set_snapshot_digest(snapshot.digest);
  summary_.set_config_digest(config.compute_digest(snapshot.epoch));
  add_completeness_inputs(recordings_, snapshot, summary_);
  const bool has_earlier_release =
      std::ranges::any_of(recordings_.routers, &RouterRecording::omits_discards);
  // Merge needs the routing history for the batches of an earlier release.
  const bool awaits_history =
      has_earlier_release &&
      std::ranges::none_of(snapshot.objects, [&](const StoredObject& object) {
        return object.id.kind == ObjectKind::kRoutingHistory && object.id.epoch == snapshot.epoch;
      });
  // A fenced router uploads the records that no fence refuses, and then a manifest.
  const auto awaits_records = [&](const pb::Gap& gap) {
    return gap.reason() == pb::Gap::FENCED ? !recordings_.routers[gap.router()].has_manifest
                                           : is_delivery_gap(gap.reason());
  };
  summary_.set_is_final(std::ranges::none_of(recordings_.gaps, awaits_records) && !awaits_history);
  summary_.set_incomplete_history_reason(history->incomplete_reason);
  summary_.set_has_misdated_records(std::ranges::any_of(
      snapshot.objects,
      [](const StoredObject& object) { return object.id.kind == ObjectKind::kMisdatedList; }));
  add_router_totals(recordings_, summary_);
  summary_.mutable_gaps()->Assign(recordings_.gaps.begin(), recordings_.gaps.end());
  *summary_.add_gaps() = make_gap(kNoRouter, pb::Gap::UNASSIGNED);

  const AuditSample sample(timing_, snapshot, config.router_count,
                           find_routers_without_batches(recordings_));
  add_measurements(snapshot, sample, *history, evidence);
  const NetworkBound bound = compute_network_bound(get_walk_inputs());
  summary_.set_unlisted_path_coverage(bound.coverage);
  evaluate_paths(sample);
  add_network_gaps(bound, summary_);
  if (has_earlier_release) *summary_.add_gaps() = make_gap(kNoRouter, pb::Gap::DISCARD);
  summary_.set_revision(compute_report_revision(summary_, snapshot));
  const double min_coverage = get_min_coverage(summary_);
  CHECK_INVARIANT(min_coverage == 1 || (min_coverage >= 0 && summary_.gaps_size() > 0),
                  "epoch {} has min_coverage {} and {} gaps", snapshot.epoch, min_coverage,
                  summary_.gaps_size());
}

const PairMatrix& EpochReport::get_pair_bounds() const {
  std::call_once(pair_bounds_flag_, [&] {
    pair_bounds_ = compute_pair_bounds(get_walk_inputs(), get_edge_routers());
  });
  return pair_bounds_;
}

std::optional<double> EpochReport::get_pair_coverage(RouterId ingress, RouterId egress) const {
  const double coverage = pair_coverages_[egress][ingress];
  return std::isinf(coverage) ? std::nullopt : std::optional(coverage);
}

double EpochReport::get_egress_coverage(RouterId egress) const {
  return std::ranges::min(pair_coverages_[egress]);
}

double EpochReport::compute_path_coverage(const RoutedPath& path, PathEvaluator& evaluator) const {
  if (pair_coverages_[path.routers.back()][path.routers.front()] == 1) return 1;
  return evaluator.evaluate_path(path).coverage;
}

void EpochReport::visit_paths(RouterId egress, const Visitor& visit_path) const {
  PathEvaluator evaluator(recordings_);
  paths_.visit_paths(egress, [&](const RoutedPath& path) {
    visit_path(path, compute_path_coverage(path, evaluator));
    return true;
  });
}

void EpochReport::add_measurements(const EpochSnapshot& snapshot, const AuditSample& sample,
                                   const EpochHistory& history, const ExternalEvidence* evidence) {
  const std::vector<RouterCounters> counters =
      read_router_counters(timing_, snapshot, recordings_.routers.size());
  link_losses_ = find_link_losses(sample, counters);
  double observed_share = 1;
  const std::vector<bool> is_active = list_active_flags(recordings_);
  for (const RoutingStatePointer& state : history.states) {
    observed_share = std::min(observed_share,
                              compute_observed_link_share(counters, is_active, state->get_links()));
  }
  summary_.set_has_unobserved_link(observed_share < kMinObservedLinkShare);
  std::map<RouterId, double> local_flow_counts;
  if (evidence != nullptr && !sample.get_flows().empty()) {
    local_flow_counts = add_silent_routers(counters, *evidence);
  }
  if (const auto estimate = estimate_flow_coverage(timing_, sample, counters, local_flow_counts)) {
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

// Returns their earlier local flow counts.
std::map<RouterId, double> EpochReport::add_silent_routers(std::span<const RouterCounters> counters,
                                                           const ExternalEvidence& evidence) {
  std::vector<uint32_t> routers;
  for (RouterId router = 0; router < counters.size(); ++router) {
    if (recordings_.routers[router].is_active &&
        is_mostly_uncounted(timing_, counters[router].counted_us)) {
      routers.push_back(router);
    }
  }
  const std::vector<uint32_t> flow_counts =
      evidence.find_local_flow_counts(summary_.epoch(), routers);
  summary_.mutable_silent_routers()->Assign(routers.begin(), routers.end());
  summary_.mutable_local_flow_counts()->Assign(flow_counts.begin(), flow_counts.end());
  std::map<RouterId, double> local_flow_counts;
  for (size_t index = 0; index < routers.size(); ++index) {
    local_flow_counts[routers[index]] = flow_counts[index];
  }
  return local_flow_counts;
}

void EpochReport::evaluate_paths(const AuditSample& sample) {
  const std::vector<RouterId>& edge_routers = get_edge_routers();
  std::vector<std::vector<const AuditFlow*>> flows_by_egress(pair_coverages_.size());
  for (const AuditFlow& flow : sample.get_flows()) {
    if (!flow.is_from_router) flows_by_egress[flow.egress].push_back(&flow);
  }
  // All pairs share one more flow, so that a pair without sampled flows still counts.
  const double min_weight = 1 / std::pow(edge_routers.size(), 2);
  std::vector<EgressTotals> totals(edge_routers.size());
  std::deque<PathClassifier> classifiers;
  while (classifiers.size() < thread_count_) {
    classifiers.emplace_back(timing_, summary_.epoch(), recordings_, max_exact_class_count_);
  }
  run_tasks(totals.size(), {thread_count_}, [&](size_t index, size_t thread_index) {
    std::vector<double> pair_weights(pair_coverages_.size(), min_weight);
    for (const AuditFlow* flow : flows_by_egress[edge_routers[index]]) {
      pair_weights[flow->ingress] += flow->pair_weight;
    }
    totals[index] = evaluate_egress(edge_routers[index], pair_weights, classifiers[thread_index]);
  });
  summarize_paths(totals);
}

EpochReport::EgressTotals EpochReport::evaluate_egress(RouterId egress,
                                                       std::span<const double> pair_weights,
                                                       PathClassifier& classifier) {
  const size_t router_count = pair_coverages_.size();
  std::vector<double>& min_coverages = pair_coverages_[egress] =
      std::vector(router_count, HUGE_VAL);
  std::vector<double> path_counts(router_count);
  std::vector<double> coverage_sums(router_count);
  std::vector<std::pair<RouterId, PathLoss>> ingress_losses;  // Summed over a class's paths.
  EgressTotals totals{.loss_sums = std::vector<double>(summary_.gaps_size()),
                      .lossy_path_counts = std::vector<double>(summary_.gaps_size())};
  EgressRoutes routes(paths_, egress);
  classifier.visit_classes(routes, [&](const PathClass& paths) {
    min_coverages[paths.ingress] = std::min(min_coverages[paths.ingress], paths.coverage);
    path_counts[paths.ingress] += paths.path_count;
    coverage_sums[paths.ingress] += paths.path_count * paths.coverage;
    totals.path_count += paths.path_count;
    if (paths.coverage == 1) totals.full_path_count += paths.path_count;
    for (const PathLoss& loss : paths.losses) {
      const size_t gap_index = std::min(loss.gap_index, recordings_.gaps.size());
      totals.lossy_path_counts[gap_index] += paths.path_count;
      ingress_losses.push_back({paths.ingress, {gap_index, paths.path_count * loss.share}});
    }
  });
  for (const auto& [ingress, loss] : ingress_losses) {
    totals.loss_sums[loss.gap_index] += pair_weights[ingress] * loss.share / path_counts[ingress];
  }
  for (const RouterId ingress : get_edge_routers()) {
    if (path_counts[ingress] == 0) continue;
    totals.weight_sum += pair_weights[ingress];
    totals.coverage_sum += pair_weights[ingress] * (coverage_sums[ingress] / path_counts[ingress]);
  }
  return totals;
}

void EpochReport::summarize_paths(const std::vector<EgressTotals>& totals) {
  double min_coverage = 1;
  for (const RouterId egress : get_edge_routers()) {
    min_coverage = std::min(min_coverage, get_egress_coverage(egress));
  }
  summary_.set_min_listed_coverage(min_coverage);
  const auto sum_totals = [&](double EgressTotals::*field) {
    double sum = 0;
    for (const EgressTotals& total : totals) sum += total.*field;
    return sum;
  };
  summary_.set_path_count(limit_path_count(sum_totals(&EgressTotals::path_count)));
  summary_.set_full_path_count(limit_path_count(sum_totals(&EgressTotals::full_path_count)));
  const double weight_sum = sum_totals(&EgressTotals::weight_sum);
  const double divisor = weight_sum > 0 ? weight_sum : 1;
  summary_.set_expected_coverage(sum_totals(&EgressTotals::coverage_sum) / divisor);
  for (const EgressTotals& total : totals) {
    for (int index = 0; index < summary_.gaps_size(); ++index) {
      pb::Gap& gap = *summary_.mutable_gaps(index);
      gap.set_path_count(
          limit_path_count(static_cast<double>(gap.path_count()) + total.lossy_path_counts[index]));
      gap.set_expected_loss(gap.expected_loss() + total.loss_sums[index] / divisor);
    }
  }
}

}  // namespace flowstitch::collector
