#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <functional>
#include <map>
#include <numeric>

#include "testbed/traffic/replay.h"
#include "testbed/traffic/ring_source.h"

namespace flowstitch::testbed {

// Receives a router, its source and a packet whose time counts from the first epoch's start.
using ArrivalVisitor = std::function<void(RouterId, const RingSource&, const router::Packet&)>;

// Replays the scenario without pacing for the routers whose id modulo `worker_count` is
// `worker_index`.
inline void visit_replayed_packets(const GroundTruth& truth, const ArrivalVisitor& visit,
                                   size_t worker_index = 0, size_t worker_count = 1) {
  const Scenario& scenario = truth.get_scenario();
  std::vector<RouterId> routers;
  for (size_t id = worker_index; id < scenario.topology.get_router_count(); id += worker_count) {
    routers.push_back(static_cast<RouterId>(id));
  }
  Replay replay(truth, routers, /*thread_count=*/2);
  std::map<RouterId, RingSource> sources;
  for (const RouterId router : routers) {
    sources.try_emplace(router, fmt::format("/proc/self/fd/{}", replay.get_ring_descriptor(router)),
                        0);
    replay.set_router_running(router, true);
  }
  replay.start_traffic(kSecondUs);  // Long ago, so the replay does not wait.
  std::array<router::Packet, 64> packets;
  for (bool has_ended = false; !has_ended; usleep(kMillisecondUs)) {
    has_ended = replay.get_progress_us() >= scenario.get_duration_us();
    for (auto& [router, source] : sources) {
      while (const size_t count = source.read_packets(packets, INT64_MAX)) {
        for (router::Packet& packet : std::span(packets).first(count)) {
          packet.time_us -=
              kSecondUs + scenario.get_clock_offset_us({ProcessRole::kRouter, router});
          visit(router, source, packet);
        }
      }
    }
  }
}

// A grid of 5 by 5 routers with many equal paths and a spur from router 12 to router 25. Link
// changes overlap each other's convergence, and disconnect the spur twice.
inline Scenario make_grid_scenario(uint64_t seed) {
  constexpr RouterId kSide = 5;
  constexpr RouterId kSpur = kSide * kSide;
  Scenario scenario{.seed = seed, .epoch_us = 4 * kSecondUs, .epoch_count = 3};
  RandomSequence random(seed);
  const auto add_link = [&](int source, int target) {
    const Link link = {static_cast<RouterId>(source), static_cast<RouterId>(target),
                       random.draw_index(4) == 0 ? 2U : 1U};
    scenario.topology.set_link(link);
    scenario.topology.set_link({link.target, link.source, link.weight});
  };
  for (RouterId router = 0; router <= kSpur; ++router) {
    scenario.topology.router_names.push_back(std::to_string(router));
    if (router < kSpur && router % kSide > 0) add_link(router, router - 1);
    if (router < kSpur && router >= kSide) add_link(router, router - kSide);
    for (RouterId target = 0; target <= kSpur; ++target) {
      scenario.demands.push_back({router, target, static_cast<double>(random.draw_index(12))});
    }
  }
  add_link(kSpur / 2, kSpur);
  for (int64_t index = 0; index < 14; ++index) {
    Link link = scenario.topology.links[random.draw_index(scenario.topology.links.size())];
    if (index % 7 == 3) link = {kSpur / 2, kSpur};
    const int64_t time_us = (300 + 750 * index) * kMillisecondUs;
    if (index % 4 == 1) {
      scenario.link_changes.push_back(
          {time_us, LinkChangeKind::kWeight, link.source, link.target, 3});
    } else {
      const int64_t duration_us = static_cast<int64_t>(random.draw_index(2000)) * kMillisecondUs;
      scenario.link_changes.push_back({time_us, LinkChangeKind::kDown, link.source, link.target});
      scenario.link_changes.push_back(
          {time_us + duration_us, LinkChangeKind::kUp, link.source, link.target});
    }
  }
  std::ranges::stable_sort(scenario.link_changes, {}, &Scenario::LinkChange::time_us);
  scenario.surges = {{{3 * kSecondUs, 5 * kSecondUs}, 7, kNoRouter, 3},
                     {{6 * kSecondUs, 9 * kSecondUs}, kNoRouter, 21, 5}};
  scenario.mean_packets_per_flow = 4;
  scenario.detour_share = 0.1;
  scenario.discard_share = scenario.reentry_share = 0.05;
  scenario.clock_skew_us = 10 * kMillisecondUs;
  scenario.path_delay_us = 80 * kMillisecondUs;
  scenario.convergence_delay = {20 * kMillisecondUs, 600 * kMillisecondUs};
  return scenario;
}

// Independent of the order in which the packets are read.
inline uint64_t compute_replay_digest(const GroundTruth& truth, size_t worker_count = 1) {
  uint64_t digest = 0;
  const auto add_packet = [&](RouterId router, const RingSource& source,
                              const router::Packet& packet) {
    uint64_t hash = packet.time_us;
    for (const uint64_t value : {router, packet.previous, packet.next, packet.link_type}) {
      hash = derive_random(hash, value);
    }
    hash = std::accumulate(packet.data, packet.data + packet.size, hash, derive_random);
    for (const router::PortIndex port : {packet.input_port, packet.output_port}) {
      const std::string name = port == router::kNoPort ? "-" : source.get_port_names().at(port);
      hash = std::accumulate(name.begin(), name.end(), hash, derive_random);
    }
    digest += hash;
  };
  for (size_t index = 0; index < worker_count; ++index) {
    visit_replayed_packets(truth, add_packet, index, worker_count);
  }
  return digest;
}

}  // namespace flowstitch::testbed
