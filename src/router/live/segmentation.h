// GRO and GSO make the kernel forward many segments of a flow as one large packet. Counters must
// hold the segments, as they appear on the wire.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "router/capture/byte_view.h"
#include "router/live/capture_record.h"

namespace flowstitch::router {

struct Segments {
  uint32_t count = 0;
  uint32_t ip_size = 0;  // Of each segment but the last.
  uint32_t last_ip_size = 0;
};

// `headers` starts at the IP header of `aggregate`. Returns nothing if the size of the repeated
// headers is unknown.
std::optional<Segments> compute_segments(ByteView headers, const CaptureAggregate& aggregate);

// Gives `headers` the PacketIdentity of the segment that is `segment_count` later in `aggregate`.
// That is known only for TCP, so other segments get none.
void advance_segment_identity(std::span<uint8_t> headers, uint32_t segment_count,
                              const CaptureAggregate& aggregate);

// Sets the length field of the IP header at `headers`.
void set_ip_size(std::span<uint8_t> headers, uint32_t ip_size);

}  // namespace flowstitch::router
