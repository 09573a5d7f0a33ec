// A mix of traffic sources for one router, in simulated time.
#pragma once

#include <functional>
#include <map>
#include <random>

#include "common/flow/address.h"
#include "tests/router/sampling/test_traffic.h"

namespace flowstitch::router {

inline FloodPrefix parse_flood_prefix(const char* address, uint8_t length, bool is_source = false) {
  const ParsedIpAddress parsed = parse_ip_address(address).value();
  return {parsed.address, length, parsed.ip_version, is_source};
}

// Starts flows at a steady rate. Times are in epochs.
struct TrafficSource {
  double flows_per_epoch = 0;
  std::optional<FloodPrefix> prefix;  // The other addresses are random.
  bool carries_data = false;          // 1 to 4 packets of any length, instead of `packet_count`.
  double begin_time = 0;
  double end_time = 1e9;
  uint32_t hops = kTestHops;
  uint32_t packet_count = 1;
  uint32_t ip_length = 60;
  std::optional<FloodPrefix> other_prefix;  // Restricts those other addresses.
};

class TrafficMix {
 public:
  static constexpr int64_t kEpochUs = Timing().epoch_us;
  static constexpr int64_t kStepsPerEpoch = 600;

  struct Flow {
    FlowKey key;
    uint64_t packet_count;
    uint64_t byte_count;
  };

  explicit TrafficMix(std::vector<TrafficSource> sources, uint64_t seed = 1)
      : sources_(std::move(sources)), random_(seed), flows_(sources_.size()) {}

  // The flows of a source since clear_flows.
  const std::vector<Flow>& get_flows(size_t source_index) const { return flows_[source_index]; }
  void clear_flows() { flows_.assign(sources_.size(), {}); }

  // Each flow has all of its packets within one step.
  TestTraffic generate_step(int64_t step) {
    TestTraffic traffic;
    const double time = static_cast<double>(step) / kStepsPerEpoch;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const TrafficSource& source = sources_[index];
      if (time < source.begin_time || time >= source.end_time) continue;
      std::poisson_distribution<int> counts(source.flows_per_epoch / kStepsPerEpoch);
      for (int count = counts(random_); count > 0; --count)
        flows_[index].push_back(add_flow(source, traffic));
    }
    std::ranges::shuffle(traffic.packets, random_);
    const auto packet_count = static_cast<int64_t>(traffic.packets.size());
    for (int64_t index = 0; index < packet_count; ++index) {
      traffic.packets[index].time_us =
          (step * packet_count + index) * (kEpochUs / kStepsPerEpoch) / packet_count;
    }
    return traffic;
  }

 private:
  IpAddress draw_address(const FloodPrefix& prefix) {
    const AddressBits random = AddressBits{random_()} << 64 | random_();
    const AddressBits mask =
        ~get_prefix_mask(prefix.length) & get_prefix_mask(prefix.ip_version == 4 ? 32 : 128);
    return make_ip_address(get_address_bits(prefix.address) | (random & mask));
  }

  Flow add_flow(const TrafficSource& source, TestTraffic& traffic) {
    const FloodPrefix prefix = source.prefix.value_or(
        FloodPrefix{.ip_version = random_() % 5 == 0 ? uint8_t{6} : uint8_t{4}});
    const FloodPrefix any_address =
        source.other_prefix.value_or(FloodPrefix{.ip_version = prefix.ip_version});
    Flow flow{{draw_address(prefix.is_source ? prefix : any_address),
               draw_address(prefix.is_source ? any_address : prefix),
               static_cast<uint16_t>(random_()), 443, IPPROTO_TCP, prefix.ip_version},
              source.carries_data ? 1 + random_() % 4 : source.packet_count,
              0};
    const Context context = unpack_hops(0, source.hops);
    for (uint64_t index = 0; index < flow.packet_count; ++index) {
      const size_t ip_length = source.carries_data ? 60 + random_() % 1441 : source.ip_length;
      flow.byte_count += ip_length;
      const Frame& frame = traffic.frames.emplace_back(build_ip_headers(flow.key, ip_length));
      traffic.packets.push_back({0, frame.data(), static_cast<uint16_t>(frame.size()),
                                 kLinkTypeRawIp, context.previous, context.next});
    }
    return flow;
  }

  std::vector<TrafficSource> sources_;
  std::mt19937_64 random_;
  std::vector<std::vector<Flow>> flows_;
};

}  // namespace flowstitch::router
