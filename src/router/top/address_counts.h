#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "router/capture/packet_parser.h"
#include "router/sketch/heavy_hitter_sketch.h"

namespace flowstitch::router {

struct AddressKey {
  IpAddress address{};
  uint32_t ip_version = 4;

  auto operator<=>(const AddressKey&) const = default;
};

// The packets from or to one address. The votes are lower bounds on the packets with their value.
struct AddressCounts {
  static constexpr size_t kPortSlotCount = 8;

  // `new_flow_count` is the number of new flows for which the packet stands.
  [[gnu::always_inline]] void add_packet(const ParsedPacket& packet, float new_flow_count) {
    ++packet_count;
    flow_count += new_flow_count;
    byte_count += packet.ip_length;
    vote_for_fields(packet.key);
    if (packet.input_port != kNoPort) vote_for_port(packet.input_port);
  }

  uint32_t packet_count;
  float flow_count;
  uint64_t byte_count;
  // By TopField: the Boyer-Moore majority vote. A value with the share s has at least 2s - 1.
  std::array<int32_t, 4> field_values;
  std::array<int32_t, 4> field_votes;
  // The Misra-Gries summary of the input ports. A port lacks at most a ninth of all packets, and
  // none if there are at most kPortSlotCount.
  std::array<uint32_t, kPortSlotCount> port_votes;
  std::array<PortIndex, kPortSlotCount> ports;

 private:
  [[gnu::always_inline]] void vote_for_fields(const FlowKey& key) {
    using Lanes [[gnu::vector_size(16)]] = int32_t;
    const Lanes values = {key.protocol, key.src_port, key.dst_port, 0};
    const auto votes = std::bit_cast<Lanes>(field_votes);
    const Lanes leaders = votes == 0 ? values : std::bit_cast<Lanes>(field_values);
    field_values = std::bit_cast<decltype(field_values)>(leaders);
    // A comparison gives -1 or 0.
    field_votes = std::bit_cast<decltype(field_votes)>(votes - 1 - 2 * (leaders == values));
  }

  [[gnu::always_inline]] void vote_for_port(PortIndex port) {
    for (size_t probe = 0; probe < kPortSlotCount; ++probe) {
      const size_t slot = (port + probe) % kPortSlotCount;
      if (ports[slot] != port && port_votes[slot] != 0) continue;
      ports[slot] = port;
      ++port_votes[slot];
      return;
    }
    for (uint32_t& votes : port_votes) --votes;
  }
};

// The weight of an address is its packet count.
using AddressSketch = HeavyHitterSketch<AddressKey, AddressCounts>;

}  // namespace flowstitch::router
