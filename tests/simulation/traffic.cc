#include "tests/simulation/traffic.h"

#include <cstring>

namespace flowstitch::simulation {
namespace {

// Flow i of demand i lives for the whole run. The first few send so often that they have packets
// within a guard interval of every cutover, route change and epoch boundary.
constexpr FlowId kLargeFlowCount = 6;
constexpr int64_t kLargeFlowPacketCount = 80;

// A ring with random chords.
Topology generate_topology(Scheduler& scheduler) {
  Topology topology;
  const auto router_count = static_cast<RouterId>(scheduler.draw_integer(3, 8));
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

void CaptureQueue::add_packet(int64_t time_us, const Context& context, FlowId flow, uint16_t size) {
  constexpr size_t kProtocolOffset = 9;
  constexpr size_t kSourceOffset = 12;
  QueuedPacket entry{{time_us, nullptr, sizeof entry.header, router::kLinkTypeRawIp,
                      context.previous, context.next},
                     {0x45, 0, static_cast<uint8_t>(size >> 8), static_cast<uint8_t>(size)}};
  entry.header[kProtocolOffset] = 17;
  std::memcpy(&entry.header[kSourceOffset], &flow, sizeof flow);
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

Traffic::Traffic(Scheduler& scheduler, const Timing& timing, HopHandler handle_hop)
    : scheduler_(scheduler), timing_(timing), handle_hop_(std::move(handle_hop)) {
  const Topology topology = generate_topology(scheduler_);
  states_.push_back({0, {}, topology, Routing(topology)});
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
      schedule_packets(add_flow(demands_[index]), timing_.epoch_us, scheduler_.draw_integer(1, 2));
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

void Traffic::change_link(Link link) {
  const std::vector<Link> links{link, {link.target, link.source, link.weight, link.is_up}};
  Topology topology = states_.back().topology;
  for (const Link& direction : links) topology.set_link(direction);
  states_.push_back({scheduler_.get_time_us(), links, topology, Routing(topology)});
}

FlowId Traffic::add_flow(const Demand& demand) {
  flows_.push_back({demand.source, demand.target});
  return static_cast<FlowId>(flows_.size() - 1);
}

void Traffic::schedule_packets(FlowId flow, int64_t duration_us, int64_t count) {
  for (; count > 0; --count) {
    scheduler_.schedule_event(scheduler_.draw_integer(0, duration_us - 1),
                              [this, flow] { send_packet(flow); });
  }
}

void Traffic::send_packet(FlowId flow) {
  const Routing& routing = states_.back().routing;
  auto& [source, target, packets] = flows_[flow];
  if (!routing.is_reachable(source, target)) return;
  Path path{source};
  for (uint32_t ecmp_hash = flow * 2654435761U >> 8; path.back() != target;) {
    const auto next_hops = routing.get_next_hops(path.back(), target);
    path.push_back(next_hops[ecmp_hash % next_hops.size()]);
    ecmp_hash /= next_hops.size();
  }
  const auto size = static_cast<uint16_t>(scheduler_.draw_integer(28, 1500));
  packets.push_back({scheduler_.get_time_us(), size, &*paths_.insert(path).first});
  const int64_t hop_delay_us = timing_.path_delay_us / std::max<int64_t>(std::ssize(path) - 1, 1);
  for (size_t index = 0; index < path.size(); ++index) {
    const Context context{index > 0 ? path[index - 1] : kNoRouter, path[index],
                          index + 1 < path.size() ? path[index + 1] : kNoRouter};
    scheduler_.schedule_event(hop_delay_us * static_cast<int64_t>(index),
                              [this, context, flow, size] { handle_hop_(context, flow, size); });
  }
}

}  // namespace flowstitch::simulation
