#pragma once

#include <optional>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

struct DecodedManifest {
  ObjectId id;
  std::optional<pb::Manifest> manifest;  // Empty if decode_manifest rejects it.
};

// The manifests of the first `router_count` routers, in the order of `snapshot`.
std::vector<DecodedManifest> decode_manifests(const EpochSnapshot& snapshot, size_t router_count,
                                              size_t thread_count = 1);

// Whether `manifest` has a measurement within `epoch`, whose indexes and levels are all valid.
bool has_valid_measurement(const Timing& timing, Epoch epoch, const pb::Manifest& manifest);

// Empty unless `object` is a manifest of one of the routers and has a valid measurement.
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
