// Captures the traffic that a Linux router receives. See docs/live-capture.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "common/base/time.h"
#include "router/capture/packet_source.h"
#include "router/live/capture_clock.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

class PortCounters;

struct LiveCaptureOptions {
  InterfaceMap interfaces;
  std::optional<uint32_t> buffer_kib;   // For all CPUs together.
  std::shared_ptr<PortCounters> ports;  // Optional. The source runs their checks.
  // Attaches through the clsact qdisc even if the kernel has tcx. Off, because tcx is faster
  // (journal/live-capture.md). Turn it on to see the filters in `tc filter show`.
  bool uses_classic_tc = false;
  // Optional. Polled between reads. Returns a new map, if there is one.
  std::function<std::optional<InterfaceMap>()> take_interface_update;
  Timing timing;  // Decides which packets a link's ends compare, and which ones have left late.
  CaptureClock clock;
};

// Captures on all interfaces of the caller's network namespace, including those that appear later.
// Packets without a known context and periods without a filter are reported as drops. Throws Error.
std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options);

}  // namespace flowstitch::router
