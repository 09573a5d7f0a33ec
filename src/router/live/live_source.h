// Captures the traffic that a Linux router forwards. See docs/live-capture.md.
#pragma once

#include <cstdint>
#include <memory>

#include "router/capture/packet_source.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

inline constexpr uint32_t kDefaultCaptureBufferKib = 2048;

struct LiveCaptureOptions {
  InterfaceMap interfaces;
  uint32_t buffer_kib = kDefaultCaptureBufferKib;  // Rounded up to a power of two.
  int64_t clock_offset_us = 0;                     // Of the router's clock from the system's.
};

// Captures on all interfaces of the caller's network namespace, including those that appear later.
// Packets without a known context and periods without a filter are reported as drops. Throws Error.
std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options);

}  // namespace flowstitch::router
