#pragma once

#include <optional>

#include "common/base/context.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

// Empty unless `object` is a manifest of one of the routers and has a consistent measurement. All
// indexes and levels of a result are valid.
std::optional<pb::Manifest> parse_measured_manifest(const Timing& timing,
                                                    const StoredObject& object,
                                                    size_t router_count);

// The length of the measured period without its capture drops.
int64_t compute_counted_us(const pb::Manifest& manifest);

// Whether the manifest counts every packet of its epoch, by a clock within the deployment's bound.
bool is_measurement_complete(const Timing& timing, const pb::Manifest& manifest);

// Whether a router with this counted time is silent: its sample says too little about the epoch.
inline bool is_mostly_uncounted(const Timing& timing, int64_t counted_us) {
  return 2 * counted_us < timing.epoch_us;
}

// The interior flows that no other router can have seen, because they entered and ended at
// `router`.
uint32_t estimate_local_flow_count(RouterId router, const pb::Manifest& manifest);

}  // namespace flowstitch::collector
