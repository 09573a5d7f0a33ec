// GRO and GSO make the kernel forward many segments of a flow as one large packet. Counters must
// hold the segments, as they appear on the wire.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace flowstitch::router {

struct Segments {
  uint32_t count = 0;
  uint32_t ip_size = 0;  // Of each segment but the last.
  uint32_t last_ip_size = 0;
};

// `headers` starts at the IP header of a GSO packet of `ip_size` bytes. Handles TCP and UDP, also
// inside IP-in-IP, SRv6 and GRE. Returns nothing if the size of the repeated headers is unknown,
// or if they imply more segments than `kernel_count`, the packet's gso_segs (0 if not computed).
std::optional<Segments> compute_segments(std::span<const uint8_t> headers, uint32_t ip_size,
                                         uint32_t segment_size, uint32_t kernel_count = 0);

// Sets the length field of the IP header at `headers`, which compute_segments has accepted.
void set_ip_size(std::span<uint8_t> headers, uint32_t ip_size);

}  // namespace flowstitch::router
