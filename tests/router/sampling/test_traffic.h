#pragma once

#include <cstring>
#include <deque>

#include "common/base/hash_ranges.h"
#include "router/sampling/sampler.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {

inline constexpr HashKey kTestHashKey = {7, 1};
inline const uint32_t kTestHops = pack_hops(1, 2);

// Every fifth flow is IPv6.
inline FlowKey make_flow_key(uint32_t flow) {
  FlowKey key{.dst_addr = {10}, .src_port = 1000, .dst_port = 80, .protocol = IPPROTO_TCP};
  key.ip_version = flow % 5 == 0 ? 6 : 4;
  memcpy(&key.src_addr[key.ip_version == 6 ? 12 : 0], &flow, sizeof(flow));
  return key;
}

// Packets and the frames to which they point.
struct TestTraffic {
  void add_packet(int64_t time_us, uint32_t flow, size_t ip_length = 100,
                  uint32_t hops = kTestHops) {
    const Frame& frame = frames.emplace_back(build_ip_headers(make_flow_key(flow), ip_length));
    const Context context = unpack_hops(0, hops);
    packets.push_back({time_us, frame.data(), static_cast<uint16_t>(frame.size()), kLinkTypeRawIp,
                       context.previous, context.next});
  }

  std::deque<Frame> frames;
  std::vector<Packet> packets;
};

}  // namespace flowstitch::router
