#include "collector/measurement/audit_sample.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "common/base/parallel.h"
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

struct RecordEntry {
  uint64_t fingerprint = 0;
};

struct PathEnd {
  RouterId router = kNoRouter;
  double weight = 0;  // The inverse of the probability that the lists show this end, or 0.
};

using Observations = std::span<const Observation>;  // Those of one flow.
using RouterManifests = std::vector<std::pair<RouterId, const pb::Manifest*>>;

// The inverse of the share of the flows that reach `level`, which is below 64.
double get_level_weight(uint8_t level) { return static_cast<double>(uint64_t{1} << level); }

// Such a manifest carries only port readings, and names no hash key.
bool has_no_duration(const pb::Manifest& manifest) {
  return manifest.measurement().begin_us() == manifest.measurement().end_us();
}

// Routers with different hash keys sample different flows, so only the most common key counts.
RouterManifests select_sampled_manifests(const Timing& timing,
                                         std::span<const DecodedManifest> all_manifests) {
  std::map<uint32_t, RouterManifests> manifests_by_key;
  RouterManifests empty_manifests;
  for (const auto& [id, manifest] : all_manifests) {
    if (!manifest || !has_valid_measurement(timing, id.epoch, *manifest)) continue;
    RouterManifests& manifests =
        has_no_duration(*manifest) ? empty_manifests : manifests_by_key[manifest->hash_key_id()];
    manifests.emplace_back(id.source, &*manifest);
  }
  if (manifests_by_key.empty()) return {};
  const auto get_count = [](const auto& entry) { return entry.second.size(); };
  RouterManifests manifests =
      std::move(std::ranges::max_element(manifests_by_key, {}, get_count)->second);
  manifests.insert(manifests.end(), empty_manifests.begin(), empty_manifests.end());
  return manifests;
}

// A counting sort by the `bit_count` bits of the fingerprint that follow its first `skipped_bits`.
// `visit_entries(add_entry)` is called twice. Returns the end of each part in `sorted`.
template <typename Entry>
std::vector<size_t> partition_entries(int skipped_bits, int bit_count, const auto& visit_entries,
                                      std::vector<Entry>& sorted) {
  const auto get_part = [&](const Entry& entry) {
    return entry.fingerprint << skipped_bits >> 1 >> (63 - bit_count);
  };
  std::vector<size_t> offsets(size_t{1} << bit_count);
  visit_entries([&](const Entry& entry) { ++offsets[get_part(entry)]; });
  sorted.resize(std::reduce(offsets.begin(), offsets.end()));
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
  visit_entries([&](const Entry& entry) { sorted[offsets[get_part(entry)]++] = entry; });
  return offsets;
}

// A stable sort by fingerprint. Fingerprints are uniform, so two counting sorts leave little to
// compare, and the second one stays within the CPU's cache.
// The first `common_bits` of all fingerprints are equal.
template <typename Entry>
std::vector<Entry> sort_by_fingerprint(int common_bits, const auto& visit_entries) {
  constexpr int kFirstBitCount = 9;
  std::vector<Entry> entries;
  std::vector<Entry> part;
  auto part_begin = size_t{0};
  for (const size_t part_end :
       partition_entries(common_bits, kFirstBitCount - common_bits, visit_entries, entries)) {
    const std::span unsorted = std::span(entries).first(part_end).subspan(part_begin);
    const auto visit_part = [&](const auto& add_entry) {
      std::ranges::for_each(unsorted, add_entry);
    };
    size_t begin = 0;
    for (const size_t end :
         partition_entries(kFirstBitCount, std::bit_width(unsorted.size()), visit_part, part)) {
      const std::span run = std::span(part).first(end).subspan(std::exchange(begin, end));
      if (!std::ranges::is_sorted(run, {}, &Entry::fingerprint)) {
        std::ranges::stable_sort(run, {}, &Entry::fingerprint);
      }
    }
    std::ranges::copy(part, unsorted.begin());
    part_begin = part_end;
  }
  return entries;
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
  Builder(AuditSample& sample, std::span<const DecodedManifest> manifests, size_t router_count)
      : sample_(sample),
        min_levels_(router_count),
        is_complete_(router_count),
        unread_manifest_counts_(router_count),
        has_counter_manifest_(router_count) {
    for (const auto& [id, manifest] : manifests) {
      ++unread_manifest_counts_[id.source];
      if (id.sequence != 0) has_counter_manifest_[id.source] = true;
    }
  }

  void add_manifests(const Timing& timing, const RouterManifests& manifests,
                     const std::set<RouterId>& routers_without_batches, size_t thread_count) {
    for (const auto& [router, manifest] : manifests) {
      const uint8_t level = manifest->measurement().audit_list().initial_level();
      common_level_ = std::max(common_level_, level);
    }
    for (const auto& [router, manifest] : manifests) {
      if (!has_no_duration(*manifest)) {
        is_complete_[router] = is_measurement_complete(timing, *manifest);
      }
      --unread_manifest_counts_[router];
      const pb::Measurement& measurement = manifest->measurement();
      min_levels_[router] = std::max(min_levels_[router], get_min_level(measurement.audit_list()));
      for (const auto& port : measurement.ports()) sample_.port_names_.push_back(port.name());
    }
    sample_.is_router_complete_ = is_complete_;
    has_unlisted_records_ = std::ranges::count(has_counter_manifest_, true) > 0 ||
                            std::ranges::any_of(unread_manifest_counts_, std::identity());
    constexpr int kMaxPartBitCount = 3;
    const int bit_count = std::min<int>(std::bit_width(thread_count / 2), kMaxPartBitCount);
    std::vector<SamplePart> parts(size_t{1} << bit_count);
    run_tasks(parts.size(), {thread_count}, [&](size_t index, size_t /*thread_index*/) {
      parts[index] = {bit_count, index, {}, {}, sample_.unseen_flow_counts_};
      join_part(manifests, routers_without_batches, parts[index]);
    });
    sample_.flows_.reserve(std::transform_reduce(parts.begin(), parts.end(), size_t{0}, std::plus(),
                                                 [](auto& part) { return part.flows.size(); }));
    for (const SamplePart& part : parts) {
      sample_.flows_.insert(sample_.flows_.end(), part.flows.begin(), part.flows.end());
      for (const auto& [link, count] : part.lost_flow_counts)
        sample_.lost_flow_counts_[link] += count;
      std::vector<double>& unseen_counts = sample_.unseen_flow_counts_;
      std::ranges::transform(unseen_counts, part.unseen_flow_counts, unseen_counts.begin(),
                             std::plus());
    }
  }

 private:
  // The fingerprints whose first `bit_count` bits are `prefix`, and what their flows add to a
  // sample.
  struct SamplePart {
    int bit_count = 0;
    uint64_t prefix = 0;
    std::vector<AuditFlow> flows;
    // Sums of powers of 2, which do not depend on the division into parts.
    FlowCountsByLink lost_flow_counts;
    std::vector<double> unseen_flow_counts;

    // Without a branch, which would be mispredicted for each of the part's fingerprints.
    void select_indexes(const google::protobuf::RepeatedField<uint64_t>& fingerprints,
                        std::vector<int>& indexes) const {
      indexes.resize(fingerprints.size());
      size_t count = 0;
      for (int index = 0; index < fingerprints.size(); ++index) {
        indexes[count] = index;
        count += fingerprints.Get(index) >> 1 >> (63 - bit_count) == prefix;
      }
      indexes.resize(count);
    }
  };

  void join_part(const RouterManifests& manifests,
                 const std::set<RouterId>& routers_without_batches, SamplePart& part) const {
    std::vector<int> indexes;
    const auto records = sort_by_fingerprint<RecordEntry>(part.bit_count, [&](const auto& add) {
      for (const auto& [router, manifest] : manifests) {
        if (routers_without_batches.contains(router)) continue;
        const auto& fingerprints = manifest->measurement().audit_list().record_fingerprints();
        part.select_indexes(fingerprints, indexes);
        for (const int index : indexes) add({fingerprints.Get(index)});
      }
    });
    const auto observations = sort_by_fingerprint<Observation>(
        part.bit_count, [&](const auto& add) { visit_observations(manifests, part, add); });
    auto record = records.begin();
    for (auto begin = observations.begin(), end = begin; begin != observations.end(); begin = end) {
      while (end != observations.end() && end->fingerprint == begin->fingerprint) ++end;
      while (record != records.end() && record->fingerprint < begin->fingerprint) ++record;
      add_flow({begin, end}, record != records.end() && record->fingerprint == begin->fingerprint,
               part);
    }
  }

  uint8_t get_min_level(const pb::AuditList& list) const {
    return std::max<uint8_t>(list.min_level(), common_level_);
  }

  void visit_observations(const RouterManifests& manifests, const SamplePart& part,
                          const auto& visit) const {
    std::vector<int> indexes;
    uint32_t port_offset = 0;
    for (const auto& [router, manifest] : manifests) {
      const pb::Measurement& measurement = manifest->measurement();
      const pb::AuditList& list = measurement.audit_list();
      const uint8_t min_level = get_min_level(list);
      part.select_indexes(list.fingerprints(), indexes);
      for (const int index : indexes) {
        if (list.levels(index) < min_level) continue;
        const uint32_t hops =
            measurement.contexts(static_cast<int>(list.context_indexes(index))).hops();
        const uint32_t port = list.input_ports(index);
        visit({.fingerprint = list.fingerprints(index),
               .context = unpack_hops(router, hops),
               .ttl = static_cast<uint16_t>(list.ttls(index)),
               .input_port = port == 0 ? 0 : port_offset + port,
               .level = static_cast<uint8_t>(list.levels(index)),
               .min_level = min_level,
               .is_interior = list.is_interior(index)});
      }
      port_offset += measurement.ports_size();
    }
  }

  // The lists are nested samples, so the one with the least level decides whether a flow is listed.
  void add_flow(Observations observations, bool is_recorded, SamplePart& part) const {
    uint8_t min_level = kNoLevel;
    uint8_t interior_level = kNoLevel;
    for (const Observation& observation : observations) {
      min_level = std::min(min_level, observation.min_level);
      if (observation.is_interior) {
        interior_level = std::min(interior_level, observation.min_level);
      }
      if (is_lost_on_link(observation, observations)) {
        const Context& context = observation.context;
        part.lost_flow_counts[{context.router, context.next}] +=
            get_level_weight(std::max(observation.min_level, min_levels_[context.next]));
      }
    }
    const Observation& first_hop = find_first_hop(observations);
    const Observation& last_hop = find_last_hop(observations);
    const bool has_interior_packet = interior_level != kNoLevel;
    const PathEnd ingress =
        find_path_end(first_hop, first_hop.context.previous, has_interior_packet);
    const PathEnd egress = find_path_end(last_hop, last_hop.context.next, has_interior_packet);
    AuditFlow flow{.fingerprint = first_hop.fingerprint,
                   .weight = get_level_weight(min_level),
                   .ingress = ingress.router,
                   .egress = egress.router,
                   .ingress_weight = ingress.weight,
                   .pair_weight = ingress.weight > 0 && egress.weight > 0
                                      ? std::max(ingress.weight, egress.weight)
                                      : 0,
                   .ingress_port = first_hop.input_port,
                   .is_discarded = last_hop.context.next == kDiscardHop,
                   .is_interior = interior_level == min_level,
                   .is_recorded = is_recorded};
    flow.is_ingress_silent =
        flow.ingress != first_hop.context.router && !is_complete_[flow.ingress];
    flow.is_from_router = is_complete_[flow.ingress] && is_unseen_by(flow.ingress, observations);
    flow.may_have_unlisted_record =
        has_unlisted_records_ &&
        std::ranges::any_of(observations, std::bind_front(&Builder::may_have_unlisted_record, this),
                            &Observation::context);
    part.flows.push_back(flow);
    for (const RouterId router : {flow.ingress, flow.egress}) {
      if (flow.is_interior && !is_complete_[router] && is_unseen_by(router, observations)) {
        part.unseen_flow_counts[router] +=
            get_level_weight(std::max(min_level, min_levels_[router]));
      }
    }
  }

  // `outermost` is a flow's first or last observation. An adjacent router that lacks the flow is
  // the end of the path only if it would have listed a flow that it forwarded.
  PathEnd find_path_end(const Observation& outermost, RouterId adjacent_hop,
                        bool has_interior_packet) const {
    if (adjacent_hop >= min_levels_.size()) {
      return {outermost.context.router, get_level_weight(outermost.min_level)};
    }
    const uint8_t min_level = std::max(outermost.min_level, min_levels_[adjacent_hop]);
    const bool is_known =
        outermost.level >= min_level && (has_interior_packet || !is_complete_[adjacent_hop]);
    return {adjacent_hop, is_known ? get_level_weight(min_level) : 0};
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
  bool has_unlisted_records_ = false;  // Otherwise may_have_unlisted_record is always false.
  // These are indexed by RouterId.
  std::vector<uint8_t> min_levels_;
  std::vector<bool> is_complete_;
  std::vector<int> unread_manifest_counts_;
  std::vector<bool> has_counter_manifest_;
};

AuditSample::AuditSample(const Timing& timing, std::span<const DecodedManifest> manifests,
                         size_t router_count, const std::set<RouterId>& routers_without_batches,
                         size_t thread_count)
    : port_names_{""}, unseen_flow_counts_(router_count) {
  Builder(*this, manifests, router_count)
      .add_manifests(timing, select_sampled_manifests(timing, manifests), routers_without_batches,
                     thread_count);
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
