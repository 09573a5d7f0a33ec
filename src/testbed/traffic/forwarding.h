// How the network forwards one packet, hop by hop. See docs/testbed.md.
#pragma once

#include <array>
#include <vector>

#include "testbed/traffic/route_timeline.h"

namespace flowstitch::testbed {

// One arrival of a packet at a router.
struct PacketHop {
  Context context;
  uint8_t ttl = 0;             // On arrival.
  uint32_t delay_us = 0;       // Since the packet entered the network.
  bool is_reentering = false;  // It returns from a scrubber.
  bool is_diverted = false;    // It leaves for one.
};

// A pure function of the scenario, so the replay and the oracle derive the same paths. Thread-safe.
class Forwarding {
 public:
  // Both arguments must outlive this object.
  Forwarding(const Scenario& scenario, const RouteTimeline& routes);

  // Replaces `hops` with those of a packet that enters at `time_us`. Returns the earliest later
  // time at which a packet of the same flow may take other hops.
  int64_t trace_packet(RouteSelector selector, int64_t time_us, std::vector<PacketHop>& hops) const;

  // The routes that carry every packet that enters in `span` to its target, if its flow has a route
  // and no policy. Null if there are no such routes.
  const RoutePeriod* find_stable_period(TimeSpan span) const;

  bool can_expire_without_loop() const { return can_expire_without_loop_; }

  // Whether the flow takes a detour, is discarded or re-enters.
  bool has_policy(RouteSelector selector) const {
    const uint64_t random = derive_random(seed_, selector.ecmp_hash);
    return is_drawn(random, kDetour) || is_drawn(random, kDiscard) || is_drawn(random, kReentry);
  }
  bool has_detour(uint32_t ecmp_hash) const {
    return is_drawn(derive_random(seed_, ecmp_hash), kDetour);
  }
  // kNoRouter if the pair's flows take no detour, even if has_detour is true.
  RouterId get_pair_waypoint(RouterId source, RouterId target) const {
    return waypoints_.empty() ? kNoRouter : waypoints_[source * router_count_ + target];
  }
  // kNoRouter if the flow takes no detour.
  RouterId find_waypoint(RouteSelector selector) const {
    return has_detour(selector.ecmp_hash) ? get_pair_waypoint(selector.source, selector.target)
                                          : kNoRouter;
  }
  bool has_reentry(RouteSelector selector) const {
    return is_drawn(derive_random(seed_, selector.ecmp_hash), kReentry);
  }

  uint8_t get_initial_ttl(RouteSelector selector) const {
    return sender_ttl_ - selector.ecmp_hash % kUpstreamHopLimit;
  }
  uint32_t get_link_delay_us(RouterId source, RouterId target) const {
    return link_delays_us_[source * router_count_ + target];
  }
  // No packet stays in the network longer, even in a loop.
  int64_t get_max_transit_us() const { return int64_t{sender_ttl_} * max_link_delay_us_; }

 private:
  enum PolicyKind : uint8_t { kDetour, kDiscard, kReentry, kPolicyKindCount };

  static constexpr int kPolicyDrawBits = 64 / kPolicyKindCount;
  static constexpr size_t kUpstreamHopLimit = 16;  // A flow has fewer hops before its ingress.
  static constexpr size_t kNoHopIndex = SIZE_MAX;

  // An index beyond the end of the path applies at the egress.
  struct FlowPolicy {
    RouterId waypoint = kNoRouter;
    size_t discard_hop_index = kNoHopIndex;
    size_t reentry_hop_index = kNoHopIndex;
  };

  bool is_drawn(uint64_t random, PolicyKind kind) const {
    return (random >> kind * kPolicyDrawBits) % (1U << kPolicyDrawBits) < policy_thresholds_[kind];
  }
  FlowPolicy draw_policy(RouteSelector selector) const;
  void scale_link_delays(const Scenario& scenario, size_t leg_count);

  const RouteTimeline& routes_;
  uint64_t seed_;
  size_t router_count_;
  int64_t path_delay_us_;
  std::array<uint32_t, kPolicyKindCount> policy_thresholds_{};
  uint8_t sender_ttl_ = 0;
  bool can_expire_without_loop_ = false;
  uint32_t max_link_delay_us_ = 0;  // Also the time that a re-entering packet spends outside.
  // Both are indexed by source * router_count_ + target.
  std::vector<uint32_t> link_delays_us_;
  std::vector<RouterId> waypoints_;
};

}  // namespace flowstitch::testbed
