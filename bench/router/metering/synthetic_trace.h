// Skewed traffic for the metering and packet path benchmarks.
#pragma once

#include <cmath>
#include <numeric>
#include <random>
#include <vector>

#include "tests/support/frame_builder.h"

namespace flowstitch::router {

inline constexpr size_t kSnapLength = 96;
inline constexpr size_t kEthernetHeaderSize = 14;

// 15% of the flows are IPv6 and 80% are TCP.
inline FlowKey generate_flow_key(std::mt19937_64& random) {
  // Port 53 is absent because nfpcapd writes a separate record for each DNS packet.
  constexpr std::array<uint16_t, 8> kServerPorts = {443, 443, 443, 443, 80, 80, 993, 22};
  FlowKey key;
  key.ip_version = random() % 100 < 15 ? 6 : 4;
  key.protocol = random() % 100 < 80 ? IPPROTO_TCP : IPPROTO_UDP;
  key.src_port = static_cast<uint16_t>(1024 + random() % 64512);
  key.dst_port = kServerPorts[random() % kServerPorts.size()];
  for (IpAddress* address : {&key.src_addr, &key.dst_addr}) {
    *address = key.ip_version == 4 ? IpAddress{10} : IpAddress{0x20, 0x01, 0x0D, 0xB8};
    const auto [begin, end] = key.ip_version == 4 ? std::pair{1, 4} : std::pair{4, 16};
    std::generate(address->begin() + begin, address->begin() + end, std::ref(random));
  }
  return key;
}

// Returns the flow index of each packet. Every flow has a packet, flow sizes follow a Pareto
// distribution with alpha 1.2, and the order is uniformly shuffled.
inline std::vector<uint32_t> generate_packet_flows(size_t flow_count, size_t packet_count,
                                                   std::mt19937_64& random) {
  std::vector<double> weights(flow_count);
  for (size_t rank = 0; rank < flow_count; ++rank) weights[rank] = std::pow(rank + 1, -1 / 1.2);
  std::discrete_distribution<uint32_t> draw_flow(weights.begin(), weights.end());
  std::vector<uint32_t> flows(packet_count);
  const auto first_drawn = flows.begin() + static_cast<ptrdiff_t>(flow_count);
  std::iota(flows.begin(), first_drawn, 0);
  std::generate(first_drawn, flows.end(), [&] { return draw_flow(random); });
  std::ranges::shuffle(flows, random);
  return flows;
}

inline size_t generate_ip_length(std::mt19937_64& random) {
  const uint64_t draw = random() % 10;
  return draw < 3 ? 64 : draw < 7 ? 1500 : 64 + random() % 1436;
}

// Returns the first kSnapLength bytes of an Ethernet frame.
inline Frame build_captured_frame(const FlowKey& key, size_t ip_length) {
  constexpr uint8_t kAckFlag = 0x10;
  Frame frame = concatenate_frames({build_ethernet_header(key.ip_version == 4 ? 0x0800 : 0x86DD),
                                    build_ip_headers(key, ip_length, kAckFlag)});
  frame.resize(std::min(kSnapLength, kEthernetHeaderSize + ip_length));
  return frame;
}

}  // namespace flowstitch::router
