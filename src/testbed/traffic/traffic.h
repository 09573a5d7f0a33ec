// The packets that enter the network. Times count from the start of the first epoch.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>

#include "common/flow/record.h"
#include "router/capture/packet_source.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

// Selects a path together with the routes in force.
struct RouteSelector {
  RouterId source = 0;
  RouterId target = 0;
  uint32_t ecmp_hash = 0;
};

struct TrafficFlow {
  uint64_t id = 0;  // Below Traffic::get_flow_count().
  RouteSelector selector;
  bool is_long_lived = false;  // False if all of its packets are in one epoch.
  bool is_flood = false;
};

// The flows whose greater port is in a range, which the collectors can select. In synthetic traffic
// that is the client's port, which is uniform and independent of the flow's other properties.
struct FlowSample {
  uint16_t first_port = 0;
  uint16_t last_port = UINT16_MAX;  // The sample is empty if this is below first_port.

  bool contains(uint16_t port) const { return first_port <= port && port <= last_port; }
  bool contains(const FlowKey& key) const { return contains(std::max(key.src_port, key.dst_port)); }
};

inline constexpr router::PortIndex kFirstEdgePort = 1;

class FlowFilter;

// One generator thread's share of the packets.
class PacketSchedule {
 public:
  // Receives up to kBatchSize packets and a selector for each. The hops are unset, the ports are
  // those of the ingress and egress routers, and the data is readable up to the next multiple of 8
  // bytes.
  using Consumer =
      std::function<void(std::span<const router::Packet>, std::span<const RouteSelector>)>;

  // Each stage handles a whole batch, so that the cache misses of its packets overlap.
  static constexpr size_t kBatchSize = 256;
  static constexpr int64_t kSliceUs = 4096;

  virtual ~PacketSchedule() = default;

  // Passes the packets of the next kSliceUs to `consume`, in time order.
  virtual void generate_slice(const Consumer& consume) = 0;
};

// Immutable and thread-safe.
class Traffic {
 public:
  virtual ~Traffic() = default;

  virtual uint64_t get_flow_count() const = 0;
  virtual TrafficFlow get_flow(uint64_t flow_id) const = 0;
  virtual FlowKey get_key(uint64_t flow_id) const = 0;
  virtual std::optional<uint64_t> find_flow_id(const FlowKey& key) const = 0;
  // True if a spoofed flood has the flow's destination address, at any time.
  virtual bool has_flooded_destination(uint64_t /*flow_id*/) const { return false; }

  // Calls `visit` with the id of every flow of `sample` that has a packet in the epoch, ascending.
  // A flow outside the sample costs about 1 ns.
  virtual void visit_flows(size_t epoch_index, FlowSample sample,
                           const std::function<void(uint64_t)>& visit) const = 0;
  void visit_flows(size_t epoch_index, const std::function<void(uint64_t)>& visit) const {
    visit_flows(epoch_index, {}, visit);
  }

  // `span` must lie within one epoch.
  virtual Counters count_packets(uint64_t flow_id, TimeSpan span) const = 0;

  // The schedule of one of `lane_count` disjoint parts of the flows. If `filter` is set,
  // it may omit the packets that fail it.
  virtual std::unique_ptr<PacketSchedule> make_schedule(
      size_t lane_index, size_t lane_count, const FlowFilter* filter = nullptr) const = 0;
};

// `scenario` must outlive the result. Both throw InputError.
std::unique_ptr<Traffic> make_synthetic_traffic(const Scenario& scenario);
std::unique_ptr<Traffic> load_capture_traffic(const Scenario& scenario);

// Adds the packets of `later`, which all follow those of `total`.
inline void append_counters(Counters& total, const Counters& later) {
  if (total.packets == 0) total.first_us = later.first_us;
  total.packets += later.packets;
  total.bytes += later.bytes;
  total.last_us = later.last_us;
}

}  // namespace flowstitch::testbed
