#include "testbed/traffic/replay.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <unistd.h>

#include <numeric>

#include "common/base/parallel.h"
#include "router/capture/link_layer.h"
#include "testbed/traffic/arrival_queue.h"
#include "testbed/traffic/ring_writer.h"

namespace flowstitch::testbed {
namespace {

constexpr double kPacketRatePerThread = 0.75e6;
constexpr int64_t kLookaheadUs = 100 * kMillisecondUs;  // A packet is written this long early.
constexpr int64_t kStepUs = 8 * PacketSchedule::kSliceUs;
constexpr int64_t kFullRingPollUs = 2 * kMillisecondUs;

constexpr double kRingSeconds = 1.2;
constexpr double kMeanEntryBytes = 68;
constexpr double kMinRingBytes = 256 << 10;
constexpr double kMaxTotalRingBytes = 0x1p32;
constexpr uint64_t kRateSampleCount = 200'000;

// Estimates each router's packets per second in its busiest epoch from a sample of flows.
std::vector<double> estimate_packet_rates(const GroundTruth& truth) {
  const Scenario& scenario = truth.get_scenario();
  const uint64_t flow_count = truth.get_traffic().get_flow_count();
  const uint64_t stride = flow_count / kRateSampleCount + 1;
  const double rate_per_sample = static_cast<double>(stride) * scenario.mean_packets_per_flow /
                                 convert_to_seconds(scenario.epoch_us);
  std::vector<double> peak_rates(scenario.topology.get_router_count());
  for (size_t epoch_index = 0; epoch_index < scenario.epoch_count; ++epoch_index) {
    std::vector<double> rates(peak_rates.size());
    for (uint64_t flow_id = 0; flow_id < flow_count; flow_id += stride) {
      const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
      for (const RouterPath& path : truth.list_paths(flow, epoch_index, epoch_index)) {
        for (const RouterId router : path) {
          if (!is_router(router)) continue;
          rates[router] += rate_per_sample;
          peak_rates[router] = std::max(peak_rates[router], rates[router]);
        }
      }
    }
  }
  return peak_rates;
}

// Any router may receive a burst, so each ring also gets a share of the mean rate.
std::vector<size_t> compute_ring_sizes(const GroundTruth& truth) {
  const std::vector<double> rates = estimate_packet_rates(truth);
  const double total_rate = std::accumulate(rates.begin(), rates.end(), 1.0);
  const double burst_rate = total_rate / 2;
  const double bytes_per_rate =
      std::min(kRingSeconds * kMeanEntryBytes, kMaxTotalRingBytes / (total_rate + burst_rate));
  std::vector<size_t> sizes;
  for (const double rate : rates) {
    const double bytes = (rate + burst_rate / static_cast<double>(rates.size())) * bytes_per_rate;
    sizes.push_back(static_cast<size_t>(std::max(bytes, kMinRingBytes)));
  }
  return sizes;
}

size_t select_thread_count(const Scenario& scenario) {
  double packet_count = 0;
  for (const Demand& demand : scenario.demands) {
    packet_count += demand.flow_count * scenario.mean_packets_per_flow;
  }
  const double rate = packet_count / convert_to_seconds(scenario.epoch_us);
  return 1 + std::min<size_t>(static_cast<size_t>(rate / kPacketRatePerThread),
                              get_usable_core_count(SIZE_MAX) / 2);
}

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
            const FlowPredicate& is_needed)
      : scenario_(truth.get_scenario()),
        replay_(replay),
        schedule_(truth.get_traffic().make_schedule(lane_index, lane_count, is_needed)),
        forwarding_(truth.get_forwarding()),
        first_period_(truth.get_routes().get_periods()[0]),
        max_path_length_(truth.get_routes().get_max_path_length()),
        destinations_(replay.rings_.size()),
        routers_by_hop_(replay.rings_.size()) {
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
    const RoutePeriod* period =
        forwarding_.find_stable_period({packets.front().time_us, packets.back().time_us + 1});
    compute_paths(period, selectors);
    for (size_t index = 0; index < packets.size(); ++index) {
      const router::Packet& packet = packets[index];
      if (packet.time_us >= next_fault_us_) begin_pauses(packet.time_us);
      if (routers_by_hop_[0][index] != kNoRouter) {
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
  // that depends on a lookup, so their cache misses overlap. The first router is kNoRouter for a
  // packet that must be traced instead. `stable_period` is null while routers converge.
  void compute_paths(const RoutePeriod* stable_period, std::span<const RouteSelector> selectors) {
    const RoutePeriod& period = stable_period != nullptr ? *stable_period : first_period_;
    std::array<uint16_t, PacketSchedule::kBatchSize> active_indexes;
    size_t active_count = selectors.size();
    for (uint16_t index = 0; index < selectors.size(); ++index) {
      const RouteSelector selector = selectors[index];
      const bool is_stable =
          stable_period != nullptr ||
          (replay_.filter_.has_constant_routes(selector) && !forwarding_.can_expire_without_loop());
      const bool is_routed =
          is_stable && period.has_route(selector) && !forwarding_.has_policy(selector);
      routers_by_hop_[0][index] = is_routed ? selector.source : kNoRouter;
      active_indexes[index] = index;
    }
    for (size_t hop = 0; active_count > 0; ++hop) {
      const auto& routers = routers_by_hop_[hop];
      for (const uint16_t index : std::span(active_indexes).first(std::exchange(active_count, 0))) {
        active_indexes[active_count] = index;
        active_count += routers[index] != kNoRouter && routers[index] != selectors[index].target;
      }
      for (const uint16_t index : std::span(active_indexes).first(active_count)) {
        routers_by_hop_[hop + 1][index] = period.select_next_hop(selectors[index], routers[index]);
      }
    }
  }

  void forward_on_computed_path(const router::Packet& packet, RouteSelector selector,
                                size_t index) {
    const size_t ttl_offset = find_ttl_offset(packet);
    PacketHop hop = {{kNoRouter, selector.source}, forwarding_.get_initial_ttl(selector)};
    for (size_t hop_count = 1;; ++hop_count, --hop.ttl) {
      const RouterId router = hop.context.router;
      const RouterId next =
          router == selector.target ? kNoRouter : routers_by_hop_[hop_count][index];
      hop.context.next = next;
      deliver_packet(packet, ttl_offset, hop);
      if (next == kNoRouter) return;
      hop.context = {router, next};
      hop.delay_us += forwarding_.get_link_delay_us(router, next);
    }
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
                             packet.link_type};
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
  std::unique_ptr<PacketSchedule> schedule_;
  const Forwarding& forwarding_;
  const RoutePeriod& first_period_;
  size_t max_path_length_;
  ArrivalQueue queued_arrivals_;
  std::vector<Destination> destinations_;  // Indexed by RouterId.
  std::vector<std::array<RouterId, PacketSchedule::kBatchSize>> routers_by_hop_;
  std::vector<PacketHop> hops_;
  std::stop_token stop_token_;
  int64_t start_us_ = 0;
  size_t fault_index_ = 0;
  int64_t next_fault_us_ = 0;
  uint64_t forwarded_count_ = 0;
};

Replay::Replay(const GroundTruth& truth, std::span<const RouterId> routers, size_t thread_count)
    : filter_(truth, routers),
      rings_(truth.get_scenario().topology.get_router_count()),
      running_flags_(rings_.size()) {
  if (thread_count == 0) thread_count = select_thread_count(truth.get_scenario());
  const std::vector<size_t> ring_sizes = compute_ring_sizes(truth);
  for (const RouterId router : routers) {
    rings_[router] = std::make_unique<RingMemory>(thread_count, ring_sizes[router] / thread_count);
  }
  FlowPredicate is_needed;
  if (routers.size() < rings_.size()) {
    is_needed = std::bind_front(&FlowFilter::may_pass_local_router, &filter_);
  }
  for (size_t index = 0; index < thread_count; ++index) {
    generators_.push_back(
        std::make_unique<Generator>(truth, *this, index, thread_count, is_needed));
    threads_.emplace_back(std::bind_front(&Generator::run_replay, generators_.back().get()));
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
