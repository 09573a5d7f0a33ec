#pragma once

#include <cstddef>
#include <cstdint>

#include "common/flow/part_overlap.h"
#include "router/sampling/part.h"

namespace flowstitch::router {

// Leaves at most `max_count` parts, at least one, none of which holds a packet twice. It joins
// parts that share no packet under `bounds` and removes others. Returns the number of removed
// packets.
uint64_t reduce_parts(PartList& parts, size_t max_count, const TransitBounds& bounds);

}  // namespace flowstitch::router
