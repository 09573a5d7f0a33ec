#include "testbed/traffic/forwarding.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "testbed/traffic/waypoints.h"

namespace flowstitch::testbed {
namespace {

constexpr std::array<uint8_t, 3> kSenderTtls = {64, 128, 255};

// The weights of a maximum spanning forest, descending. A path without a loop is a forest, so one
// with k links weighs no more than the first k of them.
std::vector<uint32_t> list_spanning_weights(const Topology& topology) {
  std::vector<Link> links = topology.links;
  std::ranges::sort(links, std::greater(), &Link::weight);
  std::vector<RouterId> components(topology.get_router_count());
  std::iota(components.begin(), components.end(), 0);
  std::vector<uint32_t> weights;
  for (const Link& link : links) {
    const RouterId source_component = components[link.source];
    const RouterId target_component = components[link.target];
    if (source_component == target_component) continue;
    std::ranges::replace(components, source_component, target_component);
    weights.push_back(link.weight);
  }
  return weights;
}

size_t count_route_links(const RoutePeriod& period, RouteSelector selector) {
  if (!period.has_route(selector)) return 0;
  size_t router_count = 0;
  period.visit_routers(selector, [&](RouterId /*router*/) { ++router_count; });
  return router_count - 1;
}

}  // namespace

Forwarding::Forwarding(const Scenario& scenario, const RouteTimeline& routes)
    : routes_(routes),
      seed_(scenario.derive_seed(RandomStream::kPolicies)),
      router_count_(scenario.topology.get_router_count()),
      path_delay_us_(scenario.path_delay_us),
      link_delays_us_(router_count_ * router_count_) {
  const auto convert_to_threshold = [](double share) {
    return static_cast<uint32_t>(std::ldexp(share, kPolicyDrawBits));
  };
  policy_thresholds_[kDetour] = convert_to_threshold(scenario.detour_share);
  policy_thresholds_[kDiscard] = convert_to_threshold(scenario.discard_share);
  policy_thresholds_[kReentry] = convert_to_threshold(scenario.reentry_share);
  if (scenario.detour_share > 0) waypoints_ = draw_waypoints(scenario, routes.get_table());

  const size_t leg_count = scenario.detour_share > 0 ? 2 : 1;
  const size_t required_ttl =
      leg_count * routes.get_table().get_max_path_length() + 1 + kUpstreamHopLimit;
  sender_ttl_ = *std::lower_bound(kSenderTtls.begin(), kSenderTtls.end() - 1, required_ttl);
  can_expire_without_loop_ = sender_ttl_ < required_ttl;
  scale_link_delays(scenario, leg_count);
}

// Delays are proportional to the initial weights. The path delay bounds `leg_count` consecutive
// paths without a loop and one re-entry, as far as the TTL lets a packet travel.
void Forwarding::scale_link_delays(const Scenario& scenario, size_t leg_count) {
  const std::vector<uint32_t> weights = list_spanning_weights(scenario.topology);
  if (weights.empty()) return;
  uint64_t total_weight = scenario.reentry_share > 0 ? weights[0] : 0;
  const size_t link_count = std::min<size_t>(weights.size() * leg_count, sender_ttl_);
  for (size_t index = 0; index < link_count; ++index) total_weight += weights[index / leg_count];
  for (const Link& link : scenario.topology.links) {
    const auto delay_us = static_cast<uint32_t>(path_delay_us_ * link.weight / total_weight);
    link_delays_us_[link.source * router_count_ + link.target] = delay_us;
    max_link_delay_us_ = std::max(max_link_delay_us_, delay_us);
  }
}

const RoutePeriod* Forwarding::find_stable_period(TimeSpan span) const {
  const RoutePeriod& period = routes_.get_periods()[routes_.count_converged_changes(span.begin_us)];
  const bool is_stable = span.end_us + path_delay_us_ <= period.get_span().end_us;
  return is_stable && !can_expire_without_loop_ ? &period : nullptr;
}

Forwarding::FlowPolicy Forwarding::draw_policy(RouteSelector selector) const {
  FlowPolicy policy{.waypoint = find_waypoint(selector)};
  const uint64_t random = derive_random(seed_, selector.ecmp_hash);
  const auto draw_hop_index = [&](PolicyKind kind) {
    if (!is_drawn(random, kind)) return kNoHopIndex;
    const RoutePeriod& period = routes_.get_periods()[0];
    const RouterId middle = policy.waypoint == kNoRouter ? selector.source : policy.waypoint;
    const size_t link_count =
        count_route_links(period, {selector.source, middle, selector.ecmp_hash}) +
        count_route_links(period, {middle, selector.target, selector.ecmp_hash});
    return scale_fraction(derive_random(random, kind), link_count + 1);
  };
  policy.discard_hop_index = draw_hop_index(kDiscard);
  policy.reentry_hop_index = draw_hop_index(kReentry);
  return policy;
}

int64_t Forwarding::trace_packet(RouteSelector selector, int64_t time_us,
                                 std::vector<PacketHop>& hops) const {
  hops.clear();
  FlowPolicy policy = draw_policy(selector);
  const size_t converged_count = routes_.count_converged_changes(time_us);
  int64_t end_us = INT64_MAX;
  for (PacketHop hop{{kNoRouter, selector.source}, get_initial_ttl(selector)};; --hop.ttl) {
    const RouterId router = hop.context.router;
    const RouterState state = routes_.get_state(router, time_us + hop.delay_us, converged_count);
    end_us = std::min(end_us, state.end_us - hop.delay_us);
    // A detour ends at its waypoint, or at a router that has no route there.
    if (policy.waypoint != kNoRouter &&
        state.period->get_next_hops(router, policy.waypoint).empty()) {
      policy.waypoint = kNoRouter;
    }
    const RouterId destination = policy.waypoint == kNoRouter ? selector.target : policy.waypoint;
    const auto is_due = [&](size_t hop_index) {
      return hop_index != kNoHopIndex && (hops.size() >= hop_index || router == destination);
    };
    const bool reenters = is_due(policy.reentry_hop_index);
    RouterId next = kNoRouter;
    if (hop.ttl <= 1 || is_due(policy.discard_hop_index)) {
      next = kDiscardHop;
    } else if (!reenters && router != destination) {
      next = state.select_next_hop({router, destination, selector.ecmp_hash});
    }
    hop.context.next = next;
    hop.is_diverted = next == kNoRouter && reenters;
    hops.push_back(hop);
    hop.is_reentering = next == kNoRouter;

    if (is_router(next)) {
      hop.context = {router, next};
      hop.delay_us += get_link_delay_us(router, next);
    } else if (next == kNoRouter && reenters) {
      hop.context = {kNoRouter, router};
      hop.delay_us += max_link_delay_us_;
      policy.reentry_hop_index = kNoHopIndex;
    } else {
      return end_us;
    }
  }
}

}  // namespace flowstitch::testbed
