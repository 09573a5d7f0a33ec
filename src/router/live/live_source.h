// Captures the traffic that a Linux router receives. See docs/live-capture.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "router/capture/packet_source.h"
#include "router/live/interface_map.h"

namespace flowstitch::router {

struct LiveCaptureOptions {
  InterfaceMap interfaces;
  std::optional<uint32_t> buffer_kib;  // For all CPUs together.
  // Called if a packet that was reported as discarded left for another router after all, `delay_us`
  // after its timestamp.
  std::function<void(int64_t delay_us)> handle_late_departure = [](int64_t /*delay_us*/) {};
  // Attaches through the clsact qdisc even if the kernel has tcx. Off, because tcx is faster
  // (journal/live-capture.md). Turn it on to see the filters in `tc filter show`.
  bool uses_classic_tc = false;
};

// Captures on all interfaces of the caller's network namespace, including those that appear later.
// Packets without a known context and periods without a filter are reported as drops. Throws Error.
std::unique_ptr<PacketSource> open_live_source(const LiveCaptureOptions& options);

}  // namespace flowstitch::router
