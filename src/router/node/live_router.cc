#include "router/node/live_router.h"

#include "common/base/heap.h"
#include "router/node/clock_monitor.h"
#include "router/node/interface_updates.h"

namespace flowstitch::router {
namespace {

// Keeping the encoder's buffers would take 3 MiB, which the capture queue needs.
constexpr size_t kRetainedHeapBytes = size_t{128} << 10;
constexpr int64_t kLiveTickUs = 5 * kMillisecondUs;

}  // namespace

void run_live_router(const RouterNodeOptions& options, const LiveRouterOptions& live_options) {
  retain_freed_memory(kRetainedHeapBytes);
  run_router(options, [&](const Deployment& deployment, RouterId router, int64_t /*now_us*/) {
    const auto clock = std::make_shared<ClockMonitor>(deployment.timing.clock_error_us,
                                                      !live_options.trusts_clock);
    LiveCaptureOptions capture_options{
        read_interface_map(live_options.interfaces_path, deployment.get_router_names(), router),
        live_options.capture_buffer_kib, nullptr, live_options.uses_classic_tc};
    const auto updates = std::make_shared<InterfaceUpdates>(live_options.interfaces_path, router,
                                                            capture_options.interfaces.port_names);
    capture_options.take_interface_update =
        std::bind_front(&InterfaceUpdates::take_update, updates);
    return Capture{open_live_source(capture_options), kLiveTickUs,
                   std::bind_front(&ClockMonitor::read_error_us, clock),
                   std::bind_front(&InterfaceUpdates::apply_deployment, updates)};
  });
}

}  // namespace flowstitch::router
