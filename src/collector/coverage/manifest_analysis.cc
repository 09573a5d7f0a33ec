#include "collector/coverage/manifest_analysis.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <span>

#include "common/base/parallel.h"

namespace flowstitch::collector {
namespace {

std::set<RouterId> find_routers_without_batches(const EpochRecordings& recordings) {
  std::set<RouterId> routers;
  for (const pb::Gap& gap : recordings.gaps) {
    if (gap.reason() == pb::Gap::MISSING_BATCH) routers.insert(gap.router());
  }
  return routers;
}

// The sample follows a flow only as far as the first silent router. If that is no edge router, the
// flow ends at an edge router that was silent too, which is drawn in proportion to its silent time.
PairWeights weigh_pairs(const CoverageConfig& config, Epoch epoch, const AuditSample& sample,
                        std::span<const RouterCounters> counters) {
  std::vector<bool> hides_ends(counters.size());
  std::vector<uint64_t> cumulative_silence_us;  // Of the edge routers, by RouterId.
  uint64_t total_us = 0;
  for (RouterId router = 0; router < counters.size(); ++router) {
    const int64_t silence_us =
        std::max<int64_t>(config.timing.epoch_us - counters[router].counted_us, 0);
    const bool is_edge = config.is_edge_router(router, epoch);
    hides_ends[router] = !is_edge && silence_us > 0;
    if (is_edge && config.is_router_active(router, epoch)) total_us += silence_us;
    cumulative_silence_us.push_back(total_us);
  }
  const auto find_edge_router = [&](RouterId end, uint64_t random_bits) {
    if (!hides_ends[end] || total_us == 0) return end;
    return static_cast<RouterId>(
        std::ranges::upper_bound(cumulative_silence_us, random_bits % total_us) -
        cumulative_silence_us.begin());
  };
  PairWeights weights(counters.size());
  for (const AuditFlow& flow : sample.get_flows()) {
    if (flow.is_from_router) continue;
    const RouterId egress = flow.is_discarded
                                ? flow.egress
                                : find_edge_router(flow.egress, std::rotl(flow.fingerprint, 32));
    weights[egress].push_back(
        {find_edge_router(flow.ingress, flow.fingerprint), static_cast<float>(flow.pair_weight)});
  }
  return weights;
}

}  // namespace

ManifestAnalysis::ManifestAnalysis(const CoverageConfig& config, const EpochSnapshot& snapshot,
                                   const ExternalEvidence* evidence)
    : timing(config.timing), epoch(snapshot.epoch), thread_count(config.thread_count) {
  std::vector<DecodedManifest> manifests =
      decode_manifests(snapshot, config.router_count, thread_count);
  recordings = read_recordings(config, snapshot, manifests, evidence);
  input_ids = list_input_ids(snapshot);
  counters = read_router_counters(timing, manifests, config.router_count);
  const AuditSample sample(timing, manifests, config.router_count,
                           find_routers_without_batches(recordings), thread_count);
  link_losses = find_link_losses(sample, counters);
  pair_weights = weigh_pairs(config, epoch, sample, counters);
  add_flow_coverage(sample, evidence);
  network_bound = compute_network_bound(get_walk_inputs());
  floods = sum_manifest_floods(manifests);
  if (!floods.empty()) {
    remove_manifest_floods(floods, manifests);
    const auto others = std::make_shared<ManifestAnalysis>(*this);
    others->recordings = read_recordings(config, snapshot, manifests, evidence);
    others->network_bound = compute_network_bound(others->get_walk_inputs());
    without_floods = others;
  }
  // Each has thousands of allocations.
  run_tasks(manifests.size(), {thread_count},
            [&](size_t index, size_t /*thread_index*/) { manifests[index].manifest.reset(); });
}

bool ManifestAnalysis::describes_snapshot(const EpochSnapshot& snapshot) const {
  return snapshot.epoch == epoch && list_input_ids(snapshot) == input_ids;
}

void ManifestAnalysis::add_flow_coverage(const AuditSample& sample,
                                         const ExternalEvidence* evidence) {
  std::map<RouterId, double> flow_counts_by_router;
  if (evidence != nullptr && !sample.get_flows().empty()) {
    for (RouterId router = 0; router < counters.size(); ++router) {
      if (recordings.routers[router].is_active &&
          is_mostly_uncounted(timing, counters[router].counted_us)) {
        silent_routers.push_back(router);
      }
    }
    local_flow_counts = evidence->find_local_flow_counts(epoch, silent_routers);
    for (size_t index = 0; index < silent_routers.size(); ++index) {
      flow_counts_by_router[silent_routers[index]] = local_flow_counts[index];
    }
  }
  flow_coverage = estimate_flow_coverage(timing, sample, counters, flow_counts_by_router);
}

std::vector<ObjectId> ManifestAnalysis::list_input_ids(const EpochSnapshot& snapshot) const {
  std::vector<ObjectId> ids;
  for (const auto& [id, content] : snapshot.objects) {
    if (id.kind == ObjectKind::kManifest || id.kind == ObjectKind::kFence) ids.push_back(id);
  }
  for (const ObjectId& id : recordings.local_batch_ids) {
    if (std::ranges::binary_search(snapshot.objects, id, {}, &StoredObject::id)) ids.push_back(id);
  }
  return ids;
}

}  // namespace flowstitch::collector
