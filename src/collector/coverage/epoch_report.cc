#include "collector/coverage/epoch_report.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "collector/history/unlisted_traffic.h"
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

PairWeights weigh_pairs(const AuditSample& sample, size_t router_count) {
  PairWeights weights(router_count);
  for (const AuditFlow& flow : sample.get_flows()) {
    if (!flow.is_from_router) weights[flow.egress].push_back({flow.ingress, flow.pair_weight});
  }
  return weights;
}

// The gaps of `summary` must be those of the recordings, and then UNASSIGNED.
void add_path_totals(const ListedPaths& paths, pb::CoverageSummary& summary) {
  const PathTotals& totals = paths.get_totals();
  summary.set_min_listed_coverage(paths.get_min_coverage());
  summary.set_path_count(limit_path_count(totals.path_count));
  summary.set_full_path_count(limit_path_count(totals.full_path_count));
  const double divisor = totals.weight_sum > 0 ? totals.weight_sum : 1;
  summary.set_expected_coverage(totals.coverage_sum / divisor);
  for (int index = 0; index < summary.gaps_size(); ++index) {
    pb::Gap& gap = *summary.mutable_gaps(index);
    gap.set_path_count(limit_path_count(std::min(std::round(totals.lossy_path_counts[index]), totals.path_count - totals.full_path_count)));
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

EpochReport::EpochReport(const CoverageConfig& config, const EpochSnapshot& snapshot,
                         const EpochHistoryPointer& history, const ExternalEvidence* evidence)
    : timing_(config.timing),
      thread_count_(config.thread_count),
      recordings_(read_recordings(config, snapshot, evidence)) {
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
  paths_.emplace(config, snapshot.epoch, recordings_,
                 EpochRoutes(timing_, snapshot.epoch, history, list_active_flags(recordings_),
                             list_edge_flags(config, snapshot.epoch)),
                 weigh_pairs(sample, config.router_count));
  add_path_totals(*paths_, summary_);
  add_measurements(snapshot, sample, *history, evidence);
  const NetworkBound bound = compute_network_bound(get_walk_inputs());
  summary_.set_unlisted_path_coverage(bound.coverage);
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

void EpochReport::add_measurements(const EpochSnapshot& snapshot, const AuditSample& sample,
                                   const EpochHistory& history, const ExternalEvidence* evidence) {
  const std::vector<RouterCounters> counters =
      read_router_counters(timing_, snapshot, recordings_.routers.size());
  link_losses_ = find_link_losses(sample, counters);
  if (auto traffic = find_unlisted_traffic(history, counters, {thread_count_})) {
    summary_.set_incomplete_history_reason(describe_contradiction(history, *traffic));
    *summary_.mutable_unlisted_traffic() = std::move(*traffic);
  }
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

}  // namespace flowstitch::collector
