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
using Path = std::vector<RouterId>;

FlowId get_flow_id(const FlowKey& key);

struct TruePacket {
  int64_t time_us = 0;  // At the ingress.
  uint16_t size = 0;
  const Path* path = nullptr;
};

struct TrueFlow {
  RouterId source = 0;
  RouterId target = 0;
  std::vector<TruePacket> packets;
};

// The capture queue of one router process.
class CaptureQueue final : public router::PacketSource {
 public:
  // `time_us` is by the router's clock.
  void add_packet(int64_t time_us, const Context& context, FlowId flow, uint16_t size);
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
  using HopHandler = std::function<void(const Context& context, FlowId flow, uint16_t size)>;

  Traffic(Scheduler& scheduler, const Timing& timing, HopHandler handle_hop);

  // Schedules one epoch of the demands from now on.
  void schedule_epoch();
  void schedule_surge(int64_t duration_us, size_t factor);
  // Changes both directions of `link`.
  void change_link(Link link);

  const std::vector<Demand>& get_demands() const { return demands_; }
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

 private:
  FlowId add_flow(const Demand& demand);
  void schedule_packets(FlowId flow, int64_t duration_us, int64_t count);
  void send_packet(FlowId flow);

  Scheduler& scheduler_;
  Timing timing_;
  HopHandler handle_hop_;
  std::vector<RoutingState> states_;
  std::vector<Demand> demands_;
  size_t flows_per_epoch_ = 0;
  std::vector<TrueFlow> flows_;
  std::set<Path> paths_;
};

}  // namespace flowstitch::simulation
