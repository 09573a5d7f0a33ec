#include "collector/measurement/audit_sample.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <tuple>

#include "collector/measurement/measured_manifest.h"
#include "common/protocol/fence.h"

namespace flowstitch::collector {
namespace {

constexpr uint8_t kNoLevel = UINT8_MAX;

// One entry of an audit list.
struct Observation {
  uint64_t fingerprint = 0;
  Context context;
  uint16_t ttl = 0;
  uint32_t input_port = 0;
  uint8_t level = 0;
  uint8_t min_level = 0;  // Of its list.
  bool is_interior = false;
};

struct PathEnd {
  RouterId router = kNoRouter;
  double weight = 0;  // The inverse of the probability that the lists show this end, or 0.
};

using Observations = std::span<const Observation>;  // Those of one flow.
using RouterManifests = std::vector<std::pair<RouterId, pb::Manifest>>;

// Such a manifest carries only port readings, and names no hash key.
bool has_no_duration(const pb::Manifest& manifest) {
  return manifest.measurement().begin_us() == manifest.measurement().end_us();
}

// Routers with different hash keys sample different flows, so only the most common key counts.
RouterManifests read_sampled_manifests(const Timing& timing, const EpochSnapshot& snapshot,
                                       size_t router_count) {
  std::map<uint32_t, RouterManifests> manifests_by_key;
  RouterManifests empty_manifests;
  for (const StoredObject& object : snapshot.objects) {
    if (auto manifest = parse_measured_manifest(timing, object, router_count)) {
      RouterManifests& manifests =
          has_no_duration(*manifest) ? empty_manifests : manifests_by_key[manifest->hash_key_id()];
      manifests.emplace_back(object.id.source, std::move(*manifest));
    }
  }
  if (manifests_by_key.empty()) return {};
  const auto get_count = [](const auto& entry) { return entry.second.size(); };
  RouterManifests manifests =
      std::move(std::ranges::max_element(manifests_by_key, {}, get_count)->second);
  manifests.insert(manifests.end(), empty_manifests.begin(), empty_manifests.end());
  return manifests;
}

// A flow that re-enters has a lower TTL the second time. A router may see a packet that it discards
// before it has decremented the TTL, so such an observation loses a tie.
const Observation& find_first_hop(Observations observations) {
  return *std::ranges::max_element(observations, {}, [](const Observation& observation) {
    const Context& context = observation.context;
    return std::tuple(context.previous == kNoRouter, observation.ttl, context.next != kDiscardHop,
                      is_router(context.next));
  });
}

const Observation& find_last_hop(Observations observations) {
  return *std::ranges::max_element(observations, {}, [](const Observation& observation) {
    const RouterId next = observation.context.next;
    return std::tuple(next == kNoRouter, next == kDiscardHop, -observation.ttl);
  });
}

}  // namespace

class AuditSample::Builder {
 public:
  Builder(AuditSample& sample, const EpochSnapshot& snapshot, size_t router_count)
      : sample_(sample),
        min_levels_(router_count),
        is_complete_(router_count),
        unread_manifest_counts_(router_count),
        has_counter_manifest_(router_count) {
    for (const auto& [id, content] : snapshot.objects) {
      if (id.kind == ObjectKind::kManifest && id.source < router_count) {
        ++unread_manifest_counts_[id.source];
        if (id.sequence != 0) has_counter_manifest_[id.source] = true;
      }
    }
  }

  void add_manifests(const Timing& timing, const RouterManifests& manifests) {
    for (const auto& [router, manifest] : manifests) {
      const uint8_t level = manifest.measurement().audit_list().initial_level();
      common_level_ = std::max(common_level_, level);
    }
    std::vector<Observation> observations;
    for (const auto& [router, manifest] : manifests) {
      if (!has_no_duration(manifest)) {
        is_complete_[router] = is_measurement_complete(timing, manifest);
      }
      --unread_manifest_counts_[router];
      read_list(router, manifest.measurement(), observations);
    }
    sample_.is_router_complete_ = is_complete_;
    std::ranges::sort(record_fingerprints_);
    std::ranges::stable_sort(observations, {}, &Observation::fingerprint);
    for (auto begin = observations.begin(); begin != observations.end();) {
      const auto end = std::ranges::upper_bound(begin, observations.end(), begin->fingerprint, {},
                                                &Observation::fingerprint);
      add_flow({begin, end});
      begin = end;
    }
  }

 private:
  void read_list(RouterId router, const pb::Measurement& measurement,
                 std::vector<Observation>& observations) {
    const pb::AuditList& list = measurement.audit_list();
    const auto min_level = std::max<uint8_t>(list.min_level(), common_level_);
    min_levels_[router] = std::max(min_levels_[router], min_level);
    const auto port_offset = static_cast<uint32_t>(sample_.port_names_.size() - 1);
    for (const auto& port : measurement.ports()) sample_.port_names_.push_back(port.name());
    record_fingerprints_.insert(record_fingerprints_.end(), list.record_fingerprints().begin(),
                                list.record_fingerprints().end());
    for (int index = 0; index < list.fingerprints_size(); ++index) {
      if (list.levels(index) < min_level) continue;
      const uint32_t hops =
          measurement.contexts(static_cast<int>(list.context_indexes(index))).hops();
      const uint32_t port = list.input_ports(index);
      observations.push_back({.fingerprint = list.fingerprints(index),
                              .context = unpack_hops(router, hops),
                              .ttl = static_cast<uint16_t>(list.ttls(index)),
                              .input_port = port == 0 ? 0 : port_offset + port,
                              .level = static_cast<uint8_t>(list.levels(index)),
                              .min_level = min_level,
                              .is_interior = list.is_interior(index)});
    }
  }

  // The lists are nested samples, so the one with the least level decides whether a flow is listed.
  void add_flow(Observations observations) {
    uint8_t min_level = kNoLevel;
    uint8_t interior_level = kNoLevel;
    for (const Observation& observation : observations) {
      min_level = std::min(min_level, observation.min_level);
      if (observation.is_interior) {
        interior_level = std::min(interior_level, observation.min_level);
      }
      if (is_lost_on_link(observation, observations)) {
        const Context& context = observation.context;
        sample_.lost_flow_counts_[{context.router, context.next}] +=
            std::exp2(std::max(observation.min_level, min_levels_[context.next]));
      }
    }
    const Observation& first_hop = find_first_hop(observations);
    const Observation& last_hop = find_last_hop(observations);
    const bool has_interior_packet = interior_level != kNoLevel;
    const PathEnd ingress =
        find_path_end(first_hop, first_hop.context.previous, has_interior_packet);
    const PathEnd egress = find_path_end(last_hop, last_hop.context.next, has_interior_packet);
    AuditFlow flow{
        .fingerprint = first_hop.fingerprint,
        .weight = std::exp2(min_level),
        .ingress = ingress.router,
        .egress = egress.router,
        .ingress_weight = ingress.weight,
        .pair_weight =
            ingress.weight > 0 && egress.weight > 0 ? std::max(ingress.weight, egress.weight) : 0,
        .ingress_port = first_hop.input_port,
        .is_discarded = last_hop.context.next == kDiscardHop,
        .is_interior = interior_level == min_level,
        .is_recorded = std::ranges::binary_search(record_fingerprints_, first_hop.fingerprint)};
    flow.is_ingress_silent =
        flow.ingress != first_hop.context.router && !is_complete_[flow.ingress];
    flow.is_from_router = is_complete_[flow.ingress] && is_unseen_by(flow.ingress, observations);
    flow.may_have_unlisted_record =
        std::ranges::any_of(observations, std::bind_front(&Builder::may_have_unlisted_record, this),
                            &Observation::context);
    sample_.flows_.push_back(flow);
    for (const RouterId router : {flow.ingress, flow.egress}) {
      if (flow.is_interior && !is_complete_[router] && is_unseen_by(router, observations)) {
        sample_.unseen_flow_counts_[router] += std::exp2(std::max(min_level, min_levels_[router]));
      }
    }
  }

  // `outermost` is a flow's first or last observation. An adjacent router that lacks the flow is
  // the end of the path only if it would have listed a flow that it forwarded.
  PathEnd find_path_end(const Observation& outermost, RouterId adjacent_hop,
                        bool has_interior_packet) const {
    if (adjacent_hop >= min_levels_.size()) {
      return {outermost.context.router, std::exp2(outermost.min_level)};
    }
    const uint8_t min_level = std::max(outermost.min_level, min_levels_[adjacent_hop]);
    const bool is_known =
        outermost.level >= min_level && (has_interior_packet || !is_complete_[adjacent_hop]);
    return {adjacent_hop, is_known ? std::exp2(min_level) : 0};
  }

  // A manifest that replaces one with a refused batch lists no record, although the batches that
  // are exempt from fences were saved.
  bool may_have_unlisted_record(const Context& context) const {
    if (has_counter_manifest_[context.router] && is_exempt_from_fences(context)) return true;
    return std::ranges::any_of(
        std::array{context.previous, context.router, context.next}, [&](RouterId hop) {
          return hop < unread_manifest_counts_.size() && unread_manifest_counts_[hop] > 0;
        });
  }

  bool is_lost_on_link(const Observation& sent, Observations observations) const {
    const RouterId target = sent.context.next;
    if (!sent.is_interior || target >= is_complete_.size() || !is_complete_[sent.context.router] ||
        !is_complete_[target] || sent.level < min_levels_[target]) {
      return false;
    }
    return std::ranges::none_of(observations, [&](const Observation& received) {
      return received.context.router == target && received.context.previous == sent.context.router;
    });
  }

  // Whether the list of `router` lacks the flow although its level is high enough.
  bool is_unseen_by(RouterId router, Observations observations) const {
    const auto is_at_router = [&](const Observation& observation) {
      return observation.context.router == router;
    };
    return observations[0].level >= min_levels_[router] &&
           std::ranges::none_of(observations, is_at_router);
  }

  AuditSample& sample_;
  // Every manifest lists the fingerprints of its records from this level on.
  uint8_t common_level_ = 0;
  std::vector<uint64_t> record_fingerprints_;
  // These are indexed by RouterId.
  std::vector<uint8_t> min_levels_;
  std::vector<bool> is_complete_;
  std::vector<int> unread_manifest_counts_;
  std::vector<bool> has_counter_manifest_;
};

AuditSample::AuditSample(const Timing& timing, const EpochSnapshot& snapshot, size_t router_count,
                         const std::set<RouterId>& routers_without_batches)
    : port_names_{""}, unseen_flow_counts_(router_count) {
  RouterManifests manifests = read_sampled_manifests(timing, snapshot, router_count);
  for (auto& [router, manifest] : manifests) {
    if (!routers_without_batches.contains(router)) continue;
    manifest.mutable_measurement()->mutable_audit_list()->clear_record_fingerprints();
  }
  Builder(*this, snapshot, router_count).add_manifests(timing, manifests);
  filter_.resize(std::bit_ceil(flows_.size() / 2));
  for (const AuditFlow& flow : flows_) {
    filter_[flow.fingerprint / 64 & (filter_.size() - 1)] |= uint64_t{1} << flow.fingerprint % 64;
  }
}

const AuditFlow* AuditSample::search_flow(uint64_t fingerprint) const {
  const auto flow = std::ranges::lower_bound(flows_, fingerprint, {}, &AuditFlow::fingerprint);
  return flow != flows_.end() && flow->fingerprint == fingerprint ? &*flow : nullptr;
}

}  // namespace flowstitch::collector
