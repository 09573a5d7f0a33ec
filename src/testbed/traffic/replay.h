#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "testbed/traffic/flow_filter.h"
#include "testbed/traffic/ring_layout.h"

namespace flowstitch::testbed {

// Forwards the scenario's packets in real time and copies each to the ring of every router on its
// path. A full ring delays the replay unless its router is stopped, in which case the packet is
// declared as dropped. Watermarks advance from construction on, and also after the last packet.
class Replay {
 public:
  // Creates a ring for each of `routers`. A `thread_count` of 0 selects one from the packet rate.
  Replay(const GroundTruth& truth, std::span<const RouterId> routers, size_t thread_count);
  ~Replay();

  int get_ring_descriptor(RouterId router) const { return rings_[router]->get_descriptor(); }

  // Starts the traffic at Unix time `start_us`, which must be at least kMinStartDelayUs away.
  void start_traffic(int64_t start_us) { start_us_ = start_us; }
  static constexpr int64_t kMinStartDelayUs = 200 * kMillisecondUs;

  // A stopped router is dead or paused. Routers are stopped at first.
  void set_router_running(RouterId router, bool is_running) { running_flags_[router] = is_running; }

  // Every packet before this scenario time has been written.
  int64_t get_progress_us() const;
  int64_t get_max_lag_us() const;
  uint64_t get_packet_count() const;

 private:
  class Generator;

  std::optional<FlowFilter> filter_;                // Unset if all routers are local.
  std::vector<std::unique_ptr<RingMemory>> rings_;  // By RouterId; null for other hosts' routers.
  std::vector<std::atomic<bool>> running_flags_;
  std::atomic<int64_t> start_us_ = 0;
  std::vector<std::unique_ptr<Generator>> generators_;
  std::vector<std::jthread> threads_;
};

}  // namespace flowstitch::testbed
