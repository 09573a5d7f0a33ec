#include "collector/measurement/router_counters.h"

#include <algorithm>

#include "collector/measurement/measured_manifest.h"

namespace flowstitch::collector {
namespace {

void add_measurement(RouterId router, const pb::Measurement& measurement,
                     RouterCounters& counters) {
  for (const pb::ContextMeasurement& context : measurement.contexts()) {
    ContextCount& count = counters.contexts[unpack_hops(router, context.hops())];
    count.traffic += {context.packet_count(), context.byte_count()};
    count.boundary_packet_count +=
        std::min(context.boundary_packet_count(), context.packet_count());
  }
  for (const pb::PortMeasurement& port : measurement.ports()) {
    PortCount& count = counters.ports[port.name()];
    count.ingress += {port.ingress_packet_count(), port.ingress_byte_count()};
    count.egress += {port.egress_packet_count(), port.egress_byte_count()};
  }
  if (measurement.has_preceding_byte_count()) {
    counters.preceding_byte_count = measurement.preceding_byte_count();
  }
  if (measurement.has_following_byte_count()) {
    counters.following_byte_count = measurement.following_byte_count();
  }
}

}  // namespace

std::vector<RouterCounters> read_router_counters(const Timing& timing,
                                                 const EpochSnapshot& snapshot,
                                                 size_t router_count) {
  std::vector<RouterCounters> routers(router_count);
  for (const StoredObject& object : snapshot.objects) {
    const auto manifest = parse_measured_manifest(timing, object, router_count);
    if (!manifest) continue;
    RouterCounters& counters = routers[object.id.source];
    add_measurement(object.id.source, manifest->measurement(), counters);
    counters.counted_us =
        std::min(counters.counted_us + compute_counted_us(*manifest), timing.epoch_us);
    counters.is_complete = counters.is_complete || is_measurement_complete(timing, *manifest);
  }
  return routers;
}

}  // namespace flowstitch::collector
