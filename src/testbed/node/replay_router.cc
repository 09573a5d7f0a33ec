#include "testbed/node/replay_router.h"

#include <algorithm>

#include "common/base/heap.h"
#include "common/protocol/top.h"
#include "router/node/clock_monitor.h"
#include "testbed/traffic/ring_source.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kRetainedHeapBytes = size_t{2} << 20;  // Holds the encoder's buffers.
// A killed router loses the packets since its last tick.
constexpr int64_t kMinTicksPerEpoch = 100;

}  // namespace

void run_replay_router(const router::RouterNodeOptions& options, const std::string& ring_path,
                       int64_t clock_offset_us) {
  retain_freed_memory(kRetainedHeapBytes);
  router::run_router(options, [&](const Deployment& deployment, RouterId, AdmittedClock& clock) {
    const Timing& timing = deployment.timing;
    return router::Capture{std::make_unique<RingSource>(ring_path, clock.get_time_us()),
                           std::min(timing.epoch_us / kMinTicksPerEpoch, kTopWindowUs),
                           [clock_offset_us, monitor = router::ClockMonitor(
                                                 clock, timing.clock_error_us, false)]() mutable {
                             return std::max(monitor.read_error_us(), std::abs(clock_offset_us));
                           }};
  });
}

}  // namespace flowstitch::testbed
