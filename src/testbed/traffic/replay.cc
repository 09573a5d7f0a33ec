#include "testbed/traffic/replay.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <unistd.h>

#include <utility>

#include "common/base/parallel.h"
#include "router/capture/link_layer.h"
#include "testbed/traffic/arrival_queue.h"
#include "testbed/traffic/replay_sizing.h"
#include "testbed/traffic/ring_writer.h"

namespace flowstitch::testbed {
namespace {

constexpr int64_t kLookaheadUs = 100 * kMillisecondUs;  // A packet is written this long early.
constexpr int64_t kStepUs = 8 * PacketSchedule::kSliceUs;
constexpr int64_t kFullRingPollUs = 2 * kMillisecondUs;

// `packet` must contain an IP header.
size_t find_ttl_offset(const router::Packet& packet) {
  const router::ByteView header =
      router::find_ip_header(packet.link_type, {packet.data, packet.size}).bytes;
  return header.data() - packet.data +
         (header[0] >> 4 == 6 ? offsetof(ip6_hdr, ip6_hlim) : offsetof(iphdr, ttl));
}

}  // namespace

// Writes one lane of every ring.
class Replay::Generator {
 public:
  Generator(const GroundTruth& truth, const Replay& replay, size_t lane_index, size_t lane_count,
            const FlowFilter* filter)
      : scenario_(truth.get_scenario()),
        replay_(replay),
        filter_(filter),
        schedule_(truth.get_traffic().make_schedule(lane_index, lane_count, filter)),
        forwarding_(truth.get_forwarding()),
        routes_(truth.get_routes()),
        stable_routes_(routes_.get_table()),
        max_path_length_(routes_.get_table().get_max_path_length()),
        destinations_(replay.rings_.size()),
        routers_by_hop_(max_path_length_ + 1) {
    for (RouterId router = 0; router < destinations_.size(); ++router) {
      if (!replay.rings_[router]) continue;
      destinations_[router] = {scenario_.get_clock_offset_us({ProcessRole::kRouter, router}), 0,
                               RingWriter(*replay.rings_[router], lane_index)};
    }
  }

  void run_replay(const std::stop_token& stop_token) {
    stop_token_ = stop_token;
    wait_for_start();
    const PacketSchedule::Consumer consume = std::bind_front(&Generator::forward_batch, this);
    for (int64_t time_us = 0; time_us < scenario_.get_duration_us();) {
      if (stop_token_.stop_requested()) return;
      if (read_clock_us() < start_us_ + time_us - kLookaheadUs) {
        usleep(kStepUs);
        continue;
      }
      for (const int64_t end_us = time_us + kStepUs; time_us < end_us;) {
        deliver_queued_arrivals();
        schedule_->generate_slice(consume);
        time_us += PacketSchedule::kSliceUs;
      }
      begin_pauses(time_us);
      publish_watermarks(start_us_ + time_us);
      max_lag_us = std::max(max_lag_us.load(), read_clock_us() - start_us_ - progress_us);
      packet_count = forwarded_count_;
      progress_us = time_us;
    }
    publish_watermarks(INT64_MAX / 2);
  }

  std::atomic<int64_t> progress_us = 0;
  std::atomic<int64_t> max_lag_us = 0;
  std::atomic<uint64_t> packet_count = 0;

 private:
  struct Destination {
    int64_t clock_offset_us = 0;
    int64_t pause_end_us = 0;  // By the router's clock.
    std::optional<RingWriter> writer;
  };

  void wait_for_start() {
    while (start_us_ == 0 && !stop_token_.stop_requested()) {
      const int64_t now_us = read_clock_us();
      start_us_ = replay_.start_us_;
      publish_watermarks(start_us_ == 0 ? now_us : start_us_);
      usleep(kStepUs);
    }
  }

  void publish_watermarks(int64_t unix_time_us) {
    for (Destination& destination : destinations_) {
      if (!destination.writer) continue;
      destination.writer->publish_watermark(unix_time_us + destination.clock_offset_us);
    }
  }

  // A pause is a drop over its scheduled time, even if no packet passes the router meanwhile.
  void begin_pauses(int64_t time_us) {
    for (; fault_index_ < scenario_.faults.size(); ++fault_index_) {
      const Scenario::Fault& fault = scenario_.faults[fault_index_];
      next_fault_us_ = fault.span.begin_us;
      if (next_fault_us_ > time_us) return;
      if (fault.kind != FaultKind::kPause || fault.process.role != ProcessRole::kRouter) continue;
      Destination& destination = destinations_[fault.process.index];
      if (!destination.writer) continue;
      const int64_t origin_us = start_us_ + destination.clock_offset_us;
      destination.pause_end_us = std::max(destination.pause_end_us, origin_us + fault.span.end_us);
      destination.writer->add_drop({origin_us + fault.span.begin_us, destination.pause_end_us});
    }
    next_fault_us_ = INT64_MAX;
  }

  void forward_batch(std::span<const router::Packet> packets,
                     std::span<const RouteSelector> selectors) {
    forwarded_count_ += packets.size();
    const TimeSpan span = {packets.front().time_us, packets.back().time_us + 1};
    stable_routes_.set_periods(
        routes_.find_periods({span.begin_us, span.end_us + scenario_.path_delay_us}));
    compute_paths(selectors, filter_ != nullptr ? &filter_->get_reachability(span) : nullptr);
    for (size_t index = 0; index < packets.size(); ++index) {
      const router::Packet& packet = packets[index];
      if (packet.time_us >= next_fault_us_) begin_pauses(packet.time_us);
      if (last_routers_[index] != kNoRouter) {
        forward_on_computed_path(packet, selectors[index], index);
      } else {
        forward_on_traced_path(packet, selectors[index]);
      }
    }
  }

  void forward_on_traced_path(const router::Packet& packet, RouteSelector selector) {
    forwarding_.trace_packet(selector, packet.time_us, hops_);
    const size_t ttl_offset = find_ttl_offset(packet);
    const bool may_loop = hops_.size() > max_path_length_;
    for (const PacketHop& hop : hops_) {
      if (may_loop && packet.time_us + hop.delay_us >= queued_arrivals_.get_next_slice_us()) {
        queued_arrivals_.add_arrival(packet, hop);
      } else {
        deliver_packet(packet, ttl_offset, hop);
      }
    }
  }

  void deliver_queued_arrivals() {
    begin_pauses(queued_arrivals_.get_next_slice_us());
    queued_arrivals_.take_slice([this](const router::Packet& packet, const PacketHop& hop) {
      deliver_packet(packet, find_ttl_offset(packet), hop);
    });
  }

  // Advances all packets by one hop at a time. The lookup loops have no branch or store address
  // that depends on a lookup, so their cache misses overlap. The last router is kNoRouter for a
  // packet that must be traced instead, because of a policy or of a route that is changing. With
  // `reachability`, a path ends at the first router from which it cannot pass a local one.
  void compute_paths(std::span<const RouteSelector> selectors,
                     const LocalReachability* reachability) {
    std::array<uint16_t, PacketSchedule::kBatchSize> active_indexes;
    size_t active_count = selectors.size();
    for (uint16_t index = 0; index < selectors.size(); ++index) {
      const bool is_traced =
          forwarding_.can_expire_without_loop() || forwarding_.has_policy(selectors[index]);
      routers_by_hop_[0][index] = is_traced ? kNoRouter : selectors[index].source;
      active_indexes[index] = index;
    }
    for (size_t hop = 0; active_count > 0; ++hop) {
      const auto& routers = routers_by_hop_[hop];
      for (const uint16_t index : std::span(active_indexes).first(std::exchange(active_count, 0))) {
        active_indexes[active_count] = index;
        last_routers_[index] = routers[index];
        active_count += routers[index] != kNoRouter && routers[index] != selectors[index].target;
      }
      if (reachability != nullptr) {
        for (const uint16_t index :
             std::span(active_indexes).first(std::exchange(active_count, 0))) {
          active_indexes[active_count] = index;
          active_count +=
              reachability->can_pass_local_router(routers[index], selectors[index].target);
        }
      }
      for (const uint16_t index : std::span(active_indexes).first(active_count)) {
        routers_by_hop_[hop + 1][index] =
            stable_routes_.select_next_hop(selectors[index], routers[index]);
      }
    }
  }

  void forward_on_computed_path(const router::Packet& packet, RouteSelector selector,
                                size_t index) {
    const size_t ttl_offset = find_ttl_offset(packet);
    PacketHop hop = {{kNoRouter, selector.source}, forwarding_.get_initial_ttl(selector)};
    for (size_t hop_count = 1; hop.context.router != last_routers_[index]; ++hop_count, --hop.ttl) {
      hop.context.next = routers_by_hop_[hop_count][index];
      deliver_packet(packet, ttl_offset, hop);
      hop.delay_us += forwarding_.get_link_delay_us(hop.context.router, hop.context.next);
      hop.context = {hop.context.router, hop.context.next};
    }
    deliver_packet(packet, ttl_offset, hop);  // The last router is the target, or is not local.
  }

  [[gnu::always_inline]] void deliver_packet(const router::Packet& packet, size_t ttl_offset,
                                             PacketHop hop) {
    Destination& destination = destinations_[hop.context.router];
    if (!destination.writer) return;
    const RingEntry entry = {start_us_ + packet.time_us + destination.clock_offset_us,
                             hop.delay_us,
                             hop.context.previous,
                             hop.context.next,
                             packet.size,
                             packet.link_type,
                             packet.input_port,
                             packet.output_port,
                             hop.is_reentering,
                             hop.is_diverted};
    uint8_t* data = entry.get_arrival_us() < destination.pause_end_us
                        ? nullptr
                        : destination.writer->try_write_packet(entry, packet.data);
    if (data == nullptr) data = retry_or_drop_packet(hop.context.router, entry, packet.data);
    if (data != nullptr) data[ttl_offset] = hop.ttl;
  }

  // Returns the copy of `data` in the ring, or null if the packet was dropped.
  [[gnu::noinline]] uint8_t* retry_or_drop_packet(RouterId router, RingEntry entry,
                                                  const uint8_t* data) {
    Destination& destination = destinations_[router];
    while (entry.get_arrival_us() >= destination.pause_end_us && replay_.running_flags_[router] &&
           !stop_token_.stop_requested()) {
      // Without this, two threads could each wait for a router that waits for the other's lane.
      publish_watermarks(entry.ingress_us - destination.clock_offset_us);
      usleep(kFullRingPollUs);
      if (uint8_t* copy = destination.writer->try_write_packet(entry, data)) return copy;
    }
    destination.writer->add_drop({entry.ingress_us, entry.get_arrival_us() + 1, 1});
    return nullptr;
  }

  const Scenario& scenario_;
  const Replay& replay_;
  const FlowFilter* filter_;
  std::unique_ptr<PacketSchedule> schedule_;
  const Forwarding& forwarding_;
  const RouteTimeline& routes_;
  StableRoutes stable_routes_;
  size_t max_path_length_;
  ArrivalQueue queued_arrivals_;
  std::vector<Destination> destinations_;  // Indexed by RouterId.
  std::vector<std::array<RouterId, PacketSchedule::kBatchSize>> routers_by_hop_;
  std::array<RouterId, PacketSchedule::kBatchSize> last_routers_{};
  std::vector<PacketHop> hops_;
  std::stop_token stop_token_;
  int64_t start_us_ = 0;
  size_t fault_index_ = 0;
  int64_t next_fault_us_ = 0;
  uint64_t forwarded_count_ = 0;
};

Replay::Replay(const GroundTruth& truth, std::span<const RouterId> routers, size_t thread_count)
    : rings_(truth.get_scenario().topology.get_router_count()), running_flags_(rings_.size()) {
  const ReplaySizing sizing = compute_replay_sizing(truth, routers);
  if (thread_count == 0) thread_count = sizing.thread_count;
  for (const RouterId router : routers) {
    rings_[router] =
        std::make_unique<RingMemory>(thread_count, sizing.ring_sizes[router] / thread_count,
                                     truth.get_scenario().edge_port_count);
  }
  if (routers.size() < rings_.size()) filter_.emplace(truth, routers);
  generators_.resize(thread_count);
  run_tasks(thread_count, {thread_count}, [&](size_t index, size_t /*thread_index*/) {
    generators_[index] = std::make_unique<Generator>(truth, *this, index, thread_count,
                                                     filter_ ? &*filter_ : nullptr);
  });
  for (const auto& generator : generators_) {
    threads_.emplace_back(std::bind_front(&Generator::run_replay, generator.get()));
  }
}

Replay::~Replay() = default;

int64_t Replay::get_progress_us() const {
  int64_t progress_us = INT64_MAX;
  for (const auto& generator : generators_) {
    progress_us = std::min(progress_us, generator->progress_us.load());
  }
  return progress_us;
}

int64_t Replay::get_max_lag_us() const {
  int64_t lag_us = 0;
  for (const auto& generator : generators_) lag_us = std::max(lag_us, generator->max_lag_us.load());
  return lag_us;
}

uint64_t Replay::get_packet_count() const {
  uint64_t packet_count = 0;
  for (const auto& generator : generators_) packet_count += generator->packet_count;
  return packet_count;
}

}  // namespace flowstitch::testbed
