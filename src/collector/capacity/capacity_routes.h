#pragma once

#include "collector/api/api_context.h"

namespace flowstitch::collector {

inline constexpr int64_t kDefaultCapacityEpochCount = 15;

// /v1/matrix, /v1/links and /v1/ports. See docs/capacity.md. `context` must outlive them.
ApiRoutes make_capacity_routes(const ApiContext& context);

}  // namespace flowstitch::collector
