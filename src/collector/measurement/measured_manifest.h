#pragma once

#include <optional>

#include "common/protocol/manifest.pb.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

// Empty unless `object` is a manifest of one of the routers and has a consistent measurement. All
// indexes and levels of a result are valid.
std::optional<pb::MeasuredManifest> parse_measured_manifest(const Timing& timing,
                                                            const StoredObject& object,
                                                            size_t router_count);

// The length of the measured period without its capture drops.
int64_t compute_counted_us(const pb::MeasuredManifest& manifest);

// Whether the manifest counts every packet of its epoch, by a clock within the deployment's bound.
bool is_measurement_complete(const Timing& timing, const pb::MeasuredManifest& manifest);

}  // namespace flowstitch::collector
