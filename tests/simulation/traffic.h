#pragma once

#include <optional>
#include <set>
#include <utility>

#include "common/base/time.h"
#include "common/flow/record.h"
#include "common/topology/routing.h"
#include "router/capture/packet_source.h"
#include "tests/simulation/scheduler.h"

namespace flowstitch::simulation {

using FlowId = uint32_t;  // Also the flow's IPv4 source address.
// kNoRouter marks a re-entry, and kDiscardHop ends the path of a discarded packet.
using Path = std::vector<RouterId>;

// The destination address of floods and of some other flows. That of the rest is 0.0.0.0.
inline constexpr IpAddress kVictimAddress = {198, 51, 100, 7};

FlowId get_flow_id(const FlowKey& key);

struct TruePacket {
  int64_t time_us = 0;  // At the ingress.
  uint16_t size = 0;
  const Path* path = nullptr;  // Null while the packet is in the network.
  int64_t exit_us = 0;         // At its last router.
};

// One arrival of a packet at a router.
struct PacketArrival {
  Context context;
  FlowId flow = 0;
  uint16_t size = 0;
  uint8_t ttl = 0;
  uint8_t identification = 0;
  bool is_to_victim = false;
};

// Where a flow leaves the shortest paths. Each member is kNoRouter if the flow has no such router.
struct FlowPolicy {
  RouterId waypoint = kNoRouter;
  RouterId discarding_router = kNoRouter;
  RouterId reentry_router = kNoRouter;
};

struct TrueFlow {
  RouterId source = 0;
  RouterId target = 0;
  FlowPolicy policy;
  std::vector<TruePacket> packets;
  bool is_to_victim = false;
  bool is_flood = false;
};

// The capture queue of one router process.
class CaptureQueue final : public router::PacketSource {
 public:
  // `time_us` is by the router's clock.
  void add_packet(int64_t time_us, const PacketArrival& arrival);
  void add_drop(int64_t time_us) { drops_.push_back({time_us, time_us + 1, 1}); }

  size_t read_packets(std::span<router::Packet> packets, int64_t limit_us) override;
  int64_t get_watermark_us() const override { return watermark_us_; }
  std::vector<router::CaptureDrop> take_drops() override { return std::exchange(drops_, {}); }

 private:
  struct QueuedPacket {
    router::Packet packet;
    std::array<uint8_t, 28> header;
  };

  std::vector<QueuedPacket> queue_;
  size_t read_count_ = 0;
  int64_t watermark_us_ = 0;
  std::vector<router::CaptureDrop> drops_;
};

// A random network, its routes over time and every packet that crosses it.
class Traffic {
 public:
  using HopHandler = std::function<void(const PacketArrival&)>;

  Traffic(Scheduler& scheduler, const Timing& timing, RouterId max_router_count,
          HopHandler handle_hop);

  // Schedules one epoch of the demands from now on.
  void schedule_epoch();
  void schedule_surge(int64_t duration_us, size_t factor);
  // From one ingress or from all. A tenth of the flows are real ones to the same address.
  void schedule_flood(int64_t duration_us, int64_t flow_count);
  // Changes both directions of `link`.
  void change_link(Link link);

  const std::vector<Demand>& get_demands() const { return demands_; }
  // Whether many flows take detours or re-enter the network.
  bool has_policy_routes() const { return policy_share_ > 0; }
  // Each router adopts a link change after a random delay of at most this.
  int64_t get_max_convergence_us() const { return max_convergence_us_; }
  size_t get_flows_per_epoch() const { return flows_per_epoch_; }
  const std::vector<TrueFlow>& get_flows() const { return flows_; }

  struct RoutingState {
    int64_t begin_us = 0;
    std::vector<Link> changed_links;
    Topology topology;
    Routing routing;
  };
  // Indexed by the number of link events so far.
  const std::vector<RoutingState>& get_states() const { return states_; }
  bool is_shortest_path(size_t state_index, const Path& path) const;
  // By the links at the time when it entered. The packet must have left the network.
  bool has_shortest_path(const TruePacket& packet) const;

 private:
  struct PacketInFlight {
    PacketArrival arrival;    // At its next router.
    size_t packet_index = 0;  // Into TrueFlow::packets.
    FlowPolicy policy;        // What is still ahead of it.
    Path path;
  };

  FlowId add_flow(const Demand& demand);
  void schedule_packets(FlowId flow, int64_t duration_us, int64_t count);
  void send_packet(FlowId flow);
  RouterId select_next_hop(FlowId flow, RouterId router, RouterId destination) const;
  void forward_packet(PacketInFlight packet);

  Scheduler& scheduler_;
  Timing timing_;
  HopHandler handle_hop_;
  std::vector<RoutingState> states_;
  std::vector<size_t> adopted_state_indexes_;  // Indexed by RouterId.
  double policy_share_ = 0;                    // Of the flows, for each member of FlowPolicy.
  int64_t max_convergence_us_ = 0;
  std::vector<Demand> demands_;
  size_t flows_per_epoch_ = 0;
  std::vector<TrueFlow> flows_;
  std::set<Path> paths_;
};

}  // namespace flowstitch::simulation
