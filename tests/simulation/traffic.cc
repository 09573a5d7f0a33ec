#include "tests/simulation/traffic.h"

#include <algorithm>
#include <cstring>

namespace flowstitch::simulation {
namespace {

// Flow i of demand i lives for the whole run. The first few send so often that they have packets
// within a guard interval of every cutover, route change and epoch boundary.
constexpr FlowId kLargeFlowCount = 6;
constexpr int64_t kLargeFlowPacketCount = 80;
constexpr uint8_t kInitialTtl = 32;

// A ring with random chords.
Topology generate_topology(Scheduler& scheduler, RouterId max_router_count) {
  Topology topology;
  const auto router_count = static_cast<RouterId>(scheduler.draw_integer(3, max_router_count));
  const auto add_link = [&](RouterId source, size_t target) {
    const auto weight = static_cast<uint32_t>(scheduler.draw_integer(1, 3));
    if (source == target) return;
    topology.set_link({source, static_cast<RouterId>(target), weight});
    topology.set_link({static_cast<RouterId>(target), source, weight});
  };
  const double chord_probability = 0.4 * static_cast<double>(scheduler.draw_index(3));
  for (RouterId router = 0; router < router_count; ++router) {
    topology.router_names.push_back(std::to_string(router));
    add_link(router, (router + 1) % router_count);
    if (scheduler.draw_boolean(chord_probability))
      add_link(router, scheduler.draw_index(router_count));
  }
  return topology;
}

}  // namespace

FlowId get_flow_id(const FlowKey& key) {
  FlowId flow = 0;
  std::memcpy(&flow, key.src_addr.data(), sizeof flow);
  return flow;
}

void CaptureQueue::add_packet(int64_t time_us, const PacketArrival& arrival) {
  const auto& [context, flow, size, ttl, identification, is_to_victim] = arrival;
  constexpr size_t kIdentificationOffset = 5;
  constexpr size_t kTtlOffset = 8;
  constexpr size_t kProtocolOffset = 9;
  constexpr size_t kSourceOffset = 12;
  QueuedPacket entry{{time_us, nullptr, sizeof entry.header, router::kLinkTypeRawIp,
                      context.previous, context.next},
                     {0x45, 0, static_cast<uint8_t>(size >> 8), static_cast<uint8_t>(size)}};
  entry.header[kIdentificationOffset] = identification;
  entry.header[kTtlOffset] = ttl;
  entry.header[kProtocolOffset] = 17;
  std::memcpy(&entry.header[kSourceOffset], &flow, sizeof flow);
  if (is_to_victim)
    std::memcpy(&entry.header[kSourceOffset + sizeof flow], kVictimAddress.data(), 4);
  queue_.push_back(entry);
}

size_t CaptureQueue::read_packets(std::span<router::Packet> packets, int64_t limit_us) {
  queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(read_count_));
  for (read_count_ = 0; read_count_ < queue_.size(); ++read_count_) {
    const QueuedPacket& entry = queue_[read_count_];
    if (read_count_ == packets.size() || entry.packet.time_us >= limit_us) {
      limit_us = std::min(limit_us, entry.packet.time_us);
      break;
    }
    packets[read_count_] = entry.packet;
    packets[read_count_].data = entry.header.data();
  }
  watermark_us_ = limit_us;
  return read_count_;
}

Traffic::Traffic(Scheduler& scheduler, const Timing& timing, RouterId max_router_count,
                 HopHandler handle_hop)
    : scheduler_(scheduler), timing_(timing), handle_hop_(std::move(handle_hop)) {
  const Topology topology = generate_topology(scheduler_, max_router_count);
  states_.push_back({0, {}, topology, Routing(topology)});
  adopted_state_indexes_.resize(topology.get_router_count());
  policy_share_ = scheduler_.draw_boolean(0.5) ? 0.2 : 0;
  max_convergence_us_ = scheduler_.draw_integer(0, 2) * 300 * kMillisecondUs;
  for (RouterId source = 0; source < topology.get_router_count(); ++source) {
    for (RouterId target = 0; target < topology.get_router_count(); ++target) {
      const int64_t flow_count = scheduler_.draw_integer(1, scheduler_.draw_boolean(0.1) ? 60 : 6);
      add_flow(demands_.emplace_back(Demand{source, target, static_cast<double>(flow_count)}));
      flows_per_epoch_ += flow_count;
    }
  }
}

void Traffic::schedule_epoch() {
  for (FlowId index = 0; index < demands_.size(); ++index) {
    schedule_packets(index, timing_.epoch_us, index < kLargeFlowCount ? kLargeFlowPacketCount : 4);
    for (int count = 1; count < demands_[index].flow_count; ++count) {
      // add_flow draws too, and compilers evaluate arguments in different orders.
      const int64_t packet_count = scheduler_.draw_integer(1, 2);
      schedule_packets(add_flow(demands_[index]), timing_.epoch_us, packet_count);
    }
  }
}

void Traffic::schedule_surge(int64_t duration_us, size_t factor) {
  const size_t source = scheduler_.draw_index(states_[0].topology.get_router_count());
  for (const Demand& demand : demands_) {
    if (demand.source != source) continue;
    const int64_t flows_per_epoch =
        std::llround(demand.flow_count * static_cast<double>(factor - 1));
    for (int64_t count = flows_per_epoch * duration_us / timing_.epoch_us; count > 0; --count) {
      schedule_packets(add_flow(demand), duration_us, 1);
    }
  }
}

void Traffic::schedule_flood(int64_t duration_us, int64_t flow_count) {
  const size_t router_count = adopted_state_indexes_.size();
  Demand demand = demands_[scheduler_.draw_index(demands_.size())];
  const bool is_distributed = scheduler_.draw_boolean(0.5);
  for (; flow_count > 0; --flow_count) {
    if (is_distributed) demand.source = static_cast<RouterId>(scheduler_.draw_index(router_count));
    const FlowId flow = add_flow(demand);
    flows_[flow].is_to_victim = true;
    flows_[flow].is_flood = flow_count % 10 != 0;
    schedule_packets(flow, duration_us, flows_[flow].is_flood ? 1 : 2);
  }
}

void Traffic::change_link(Link link) {
  const std::vector<Link> links{link, {link.target, link.source, link.weight, link.is_up}};
  Topology topology = states_.back().topology;
  for (const Link& direction : links) topology.set_link(direction);
  states_.push_back({scheduler_.get_time_us(), links, topology, Routing(topology)});
  for (size_t& adopted_index : adopted_state_indexes_) {
    scheduler_.schedule_event(scheduler_.draw_integer(0, max_convergence_us_),
                              [&adopted_index, index = states_.size() - 1] {
                                adopted_index = std::max(adopted_index, index);
                              });
  }
}

bool Traffic::is_shortest_path(size_t state_index, const Path& path) const {
  const Routing& routing = states_.at(state_index).routing;
  return std::ranges::all_of(path, is_router) &&
         std::ranges::adjacent_find(path, [&](RouterId router, RouterId next) {
           return std::ranges::count(routing.get_next_hops(router, path.back()), next) == 0;
         }) == path.end();
}

bool Traffic::has_shortest_path(const TruePacket& packet) const {
  const auto next_state =
      std::ranges::upper_bound(states_, packet.time_us, {}, &RoutingState::begin_us);
  return is_shortest_path(next_state - states_.begin() - 1, *packet.path);
}

FlowId Traffic::add_flow(const Demand& demand) {
  const auto draw_router = [&] {
    return scheduler_.draw_boolean(policy_share_)
               ? static_cast<RouterId>(scheduler_.draw_index(adopted_state_indexes_.size()))
               : kNoRouter;
  };
  flows_.push_back({demand.source, demand.target, {draw_router(), draw_router(), draw_router()}});
  return static_cast<FlowId>(flows_.size() - 1);
}

void Traffic::schedule_packets(FlowId flow, int64_t duration_us, int64_t count) {
  for (; count > 0; --count) {
    scheduler_.schedule_event(scheduler_.draw_integer(0, duration_us - 1),
                              [this, flow] { send_packet(flow); });
  }
}

void Traffic::send_packet(FlowId flow) {
  auto& [source, target, policy, packets, is_to_victim, is_flood] = flows_[flow];
  const auto size = static_cast<uint16_t>(is_flood ? 40 : scheduler_.draw_integer(28, 1500));
  packets.push_back({scheduler_.get_time_us(), size});
  const auto identification = static_cast<uint8_t>(packets.size());
  forward_packet({{{kNoRouter, source}, flow, size, kInitialTtl, identification, is_to_victim},
                  packets.size() - 1,
                  policy});
}

RouterId Traffic::select_next_hop(FlowId flow, RouterId router, RouterId destination) const {
  const auto next_hops =
      states_[adopted_state_indexes_[router]].routing.get_next_hops(router, destination);
  if (next_hops.empty()) return router == destination ? kNoRouter : kDiscardHop;
  const uint32_t ecmp_hash = (flow * 2654435761U >> 8) * (2 * router + 2654435761U) >> 16;
  const RouterId next = next_hops[ecmp_hash % next_hops.size()];
  return states_.back().topology.find_link(router, next)->is_up ? next : kDiscardHop;
}

void Traffic::forward_packet(PacketInFlight packet) {
  PacketArrival& arrival = packet.arrival;
  FlowPolicy& policy = packet.policy;
  const RouterId router = arrival.context.router;
  if (policy.waypoint == router) policy.waypoint = kNoRouter;
  const RouterId destination =
      policy.waypoint == kNoRouter ? flows_[arrival.flow].target : policy.waypoint;
  const bool reenters = policy.reentry_router == router;
  RouterId next = reenters ? kNoRouter : select_next_hop(arrival.flow, router, destination);
  if (arrival.ttl == 1 || policy.discarding_router == router) next = kDiscardHop;
  arrival.context.next = next;
  handle_hop_(arrival);

  TruePacket& truth = flows_[arrival.flow].packets[packet.packet_index];
  packet.path.push_back(router);
  if (next == kDiscardHop || reenters) packet.path.push_back(next);
  if (next == kDiscardHop || (next == kNoRouter && !reenters)) {
    truth.path = &*paths_.insert(std::move(packet.path)).first;
    truth.exit_us = scheduler_.get_time_us();
    return;
  }
  if (reenters) policy.reentry_router = kNoRouter;
  arrival.context = reenters ? Context{kNoRouter, router} : Context{router, next};
  --arrival.ttl;
  // Each hop takes half of what is left of the path delay. Only a packet in a loop, which passes a
  // router more often than a detour and a re-entry explain, outlasts it. Any three of its hops
  // may form a path without a loop, so they stay within the path delay together.
  const bool is_looping = std::ranges::count(packet.path, router) > 3;
  const int64_t remaining_us =
      std::max<int64_t>(truth.time_us + timing_.path_delay_us - scheduler_.get_time_us(), 0);
  scheduler_.schedule_event(is_looping ? timing_.path_delay_us / 3 : remaining_us / 2,
                            [this, packet = std::move(packet)] { forward_packet(packet); });
}

}  // namespace flowstitch::simulation
