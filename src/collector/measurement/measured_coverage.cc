#include "collector/measurement/measured_coverage.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "collector/measurement/score_interval.h"

namespace flowstitch::collector {
namespace {

// Estimated counts of interior flows.
struct FlowTally {
  uint64_t sampled_count = 0;
  double max_weight = 0;
  double recorded_count = 0;
  double missing_count = 0;
  double uncertain_count = 0;  // Sampled, but a router that lists no fingerprints may hold them.
  double hidden_count = 0;     // They may exist, but no router could sample them.
};

// A flow that enters and leaves at one router is hidden while that router does not count. Both
// estimates of such flows are added: the router's rate of them while it did count, and the flows
// that it exchanged with other routers in the meantime.
FlowTally tally_flows(const Timing& timing, const AuditSample& sample,
                      std::span<const RouterCounters> routers) {
  FlowTally tally;
  for (const double count : sample.get_unseen_flow_counts()) tally.hidden_count += count;
  for (const AuditFlow& flow : sample.get_flows()) {
    if (!flow.is_interior || flow.is_from_router) continue;
    const auto counted_us = static_cast<double>(routers[flow.ingress].counted_us);
    if (flow.ingress == flow.egress && counted_us > 0) {
      tally.hidden_count += flow.weight * (static_cast<double>(timing.epoch_us) / counted_us - 1);
    }
    if (flow.may_have_unlisted_record && !flow.is_recorded) {
      tally.uncertain_count += flow.weight;
      continue;
    }
    ++tally.sampled_count;
    tally.max_weight = std::max(tally.max_weight, flow.weight);
    (flow.is_recorded ? tally.recorded_count : tally.missing_count) += flow.weight;
  }
  return tally;
}

// No sample shows the flows of a time in which all routers were down.
double estimate_sampled_time_share(const Timing& timing, std::span<const RouterCounters> routers) {
  const int64_t counted_us =
      std::ranges::max_element(routers, {}, &RouterCounters::counted_us)->counted_us;
  return static_cast<double>(counted_us) / static_cast<double>(timing.epoch_us);
}

double count_unsampled_local_flows(const AuditSample& sample,
                                   std::map<RouterId, double> local_flow_counts) {
  for (const AuditFlow& flow : sample.get_flows()) {
    const auto entry = local_flow_counts.find(flow.ingress);
    if (entry != local_flow_counts.end() && flow.is_interior && flow.ingress == flow.egress) {
      entry->second -= flow.weight;
    }
  }
  double flow_count = 0;
  for (const auto& [router, count] : local_flow_counts) flow_count += std::max(count, 0.0);
  return flow_count;
}

// A router that is retired, or not yet added, may still forward traffic that no ingress counts.
bool has_inactive_source(const RouterCounters& router, const std::vector<bool>& is_active) {
  return std::ranges::any_of(router.contexts, [&](const auto& entry) {
    const RouterId source = entry.first.previous;
    return source < is_active.size() && !is_active[source] && entry.second.traffic.bytes > 0;
  });
}

uint64_t count_ingress_bytes(const RouterCounters& router) {
  uint64_t byte_count = 0;
  for (const auto& [context, count] : router.contexts) {
    if (context.previous == kNoRouter) byte_count += count.traffic.bytes;
  }
  return byte_count;
}

bool are_ingress_bytes_known(const RouterCounters& router) {
  return router.is_complete && router.preceding_byte_count && router.following_byte_count;
}

// A lower bound on the packets that the link has lost, which may include the source's own. Both
// routers must have counted the whole epoch.
double count_lost_packets(const RouterCounters& sender, const RouterCounters& receiver,
                          RouterId source, RouterId target, double sent_interior_count) {
  const auto find_count = [](const LinkCounts& counts, RouterId neighbor) {
    const auto entry = counts.find(neighbor);
    return entry == counts.end() ? LinkCount{} : entry->second;
  };
  if (sender.link_readings && receiver.link_readings) {
    return static_cast<double>(find_count(*sender.link_readings, target).sent_compared_count) -
           static_cast<double>(find_count(*receiver.link_readings, source).received_compared_count);
  }
  double lost_count = sent_interior_count;
  for (auto entry = receiver.contexts.lower_bound({source, target, 0});
       entry != receiver.contexts.end() && entry->first.previous == source; ++entry) {
    lost_count -= static_cast<double>(entry->second.traffic.packets);
  }
  return lost_count;
}

}  // namespace

std::optional<FlowCoverageEstimate> estimate_flow_coverage(
    const Timing& timing, const AuditSample& sample, std::span<const RouterCounters> routers,
    const std::map<RouterId, double>& local_flow_counts) {
  const FlowTally tally = tally_flows(timing, sample, routers);
  if (tally.sampled_count == 0) return std::nullopt;
  const double time_share = estimate_sampled_time_share(timing, routers);
  if (time_share == 0) return std::nullopt;
  const double judged_count = tally.recorded_count + tally.missing_count;
  const double sampled_count = (judged_count + tally.uncertain_count) / time_share;
  const double flow_count = sampled_count + count_unsampled_local_flows(sample, local_flow_counts);
  const double coverage = tally.recorded_count / judged_count;
  // The variance is greatest if the missing flows are those with the greatest weight.
  const double sample_size = judged_count / tally.max_weight;
  const double min_recorded_count = judged_count * compute_lower_score_limit(coverage, sample_size);
  const double min_missing_count =
      judged_count * compute_lower_score_limit(1 - coverage, sample_size);
  return FlowCoverageEstimate{
      .sampled_flow_count = tally.sampled_count,
      .flow_count = flow_count,
      .coverage = coverage * time_share * (sampled_count / flow_count),
      .lower_limit = min_recorded_count / (flow_count + tally.hidden_count),
      .upper_limit = 1 - min_missing_count / (flow_count + tally.hidden_count)};
}

double compute_observed_link_share(std::span<const RouterCounters> routers,
                                   const std::vector<bool>& is_active,
                                   std::span<const Link> links) {
  int64_t longest_us = 0;
  for (const RouterCounters& router : routers) longest_us = std::max(longest_us, router.counted_us);
  if (longest_us == 0) return 1;
  const auto is_deployed = [&](RouterId router) {
    return router < routers.size() && is_active[router];
  };
  int64_t least_us = longest_us;
  for (const Link& link : links) {
    if (!is_deployed(link.source) || !is_deployed(link.target)) continue;
    least_us = std::min(least_us,
                        std::max(routers[link.source].counted_us, routers[link.target].counted_us));
  }
  return static_cast<double>(least_us) / static_cast<double>(longest_us);
}

std::optional<IngressBytes> sum_ingress_bytes(std::span<const RouterCounters> routers,
                                              std::span<const RouterId> edge_routers,
                                              const std::vector<bool>& is_active) {
  const auto is_known = [&](RouterId router) { return are_ingress_bytes_known(routers[router]); };
  if (!std::ranges::all_of(edge_routers, is_known)) return std::nullopt;
  IngressBytes total;
  for (const RouterCounters& router : routers) {
    const uint64_t byte_count = count_ingress_bytes(router);
    if (byte_count > 0 && !are_ingress_bytes_known(router)) return std::nullopt;
    if (has_inactive_source(router, is_active)) return std::nullopt;
    total.byte_count += byte_count;
    total.preceding_byte_count += router.preceding_byte_count.value_or(0);
    total.following_byte_count += router.following_byte_count.value_or(0);
  }
  return total;
}

std::vector<LinkLoss> find_link_losses(const AuditSample& sample,
                                       std::span<const RouterCounters> routers) {
  const auto is_complete = [&](RouterId router) {
    return router < routers.size() && routers[router].is_complete;
  };
  std::map<std::pair<RouterId, RouterId>, double> deficits;
  for (const RouterCounters& router : routers) {
    if (!router.is_complete) continue;
    for (const auto& [context, count] : router.contexts) {
      if (!is_complete(context.next)) continue;
      deficits[{context.router, context.next}] +=
          static_cast<double>(count.traffic.packets - count.boundary_packet_count);
    }
  }
  // Only the packets of those contexts can have a later owner.
  for (auto& [link, deficit] : deficits) {
    const auto [source, target] = link;
    deficit = std::min(
        deficit, count_lost_packets(routers[source], routers[target], source, target, deficit));
  }
  for (const auto& [link, flow_count] : sample.get_lost_flow_counts()) {
    deficits[link] = std::max(deficits[link], flow_count);
  }
  std::vector<LinkLoss> losses;
  for (const auto& [link, deficit] : deficits) {
    if (deficit > 0) losses.push_back({link.first, link.second, static_cast<uint64_t>(deficit)});
  }
  return losses;
}

}  // namespace flowstitch::collector
