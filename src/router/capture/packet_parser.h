// Extracts the flow key from the outermost IP header of a frame.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "common/flow/record.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

enum class ParseStatus : uint8_t {
  kParsed,
  kNotIp,                // ARP, spanning tree, PPP control and so on.
  kTruncated,            // The captured bytes end before the IP addresses do.
  kMalformed,            // The IP version or the IPv4 header length is invalid.
  kUnsupportedLinkType,  // See docs/internals/router.md for the supported ones.
};

// Indexed by ParseStatus.
inline constexpr std::array<std::string_view, 5> kParseStatusNames = {
    "parsed", "not_ip", "truncated", "malformed", "unsupported_link_type"};

using ParseStatusCounts = std::array<uint64_t, kParseStatusNames.size()>;

struct alignas(64) ParsedPacket {
  FlowKey key;  // The ports are 0 in a non-first fragment, and if they were not captured.
  uint32_t ip_length = 0;  // As declared in the IP header, or by the frame if that is 0.
  uint8_t tcp_flags = 0;
  uint8_t frame_offset = 0;  // In a batch, the index of its frame minus its own index.
  // The IP TTL or hop limit, plus 256 times the TTL of the top MPLS label, if there is one.
  uint16_t ttl = 0;
  int64_t time_us = 0;
  uint32_t hops = 0;  // A result of pack_hops.
  PortIndex input_port = kNoPort;
  PortIndex output_port = kNoPort;

  void copy_metadata(const Packet& packet) {
    time_us = packet.time_us;
    // GCC does not merge the two loads of pack_hops.
    hops = std::rotl(pack_hops(packet.next, packet.previous), 16);
    input_port = packet.input_port;
    output_port = packet.output_port;
  }
};

// The fields of a plain TCP or UDP packet that differ within its flow. All are 0 for other packets.
struct alignas(16) PacketDetails {
  // Both are 0 unless both are captured. For UDP, the first has the length and the checksum.
  uint32_t sequence = 0;
  uint32_t acknowledgment = 0;
  uint32_t ip_length = 0;
  uint8_t tcp_flags = 0;
  uint8_t protocol = 0;
  uint16_t identification = 0;  // 0 for IPv6.
};

// True if the keys of this IP protocol have ports, or an ICMP type and code.
bool has_ports(uint8_t protocol);

// Reads no byte past `packet.size`. `parsed` is meaningful only if the result is kParsed.
ParseStatus parse_packet(const Packet& packet, ParsedPacket& parsed);

inline constexpr size_t kMaxParsedPacketCount = 256;

// Prefetches the headers of packets[index], if it exists, and the descriptor two batches later.
// GCC deletes a call to a function that only prefetches, unless it is inlined first.
[[gnu::always_inline]] inline void prefetch_packet(std::span<const Packet> packets, size_t index) {
  constexpr size_t kCacheLineSize = 64;
  if (index >= packets.size()) return;
  __builtin_prefetch(&packets[index] + 2 * kMaxParsedPacketCount);
  __builtin_prefetch(packets[index].data);
  __builtin_prefetch(packets[index].data + kCacheLineSize);
}

// Writes the IP packets among at most kMaxParsedPacketCount `packets` to the first elements at
// `parsed` and `details`, which must have room for all `packets`, and returns their number. May
// prefetch half as many `upcoming_packets`.
size_t parse_packets(std::span<const Packet> packets, ParsedPacket* parsed, PacketDetails* details,
                     ParseStatusCounts& status_counts,
                     std::span<const Packet> upcoming_packets = {});

}  // namespace flowstitch::router
