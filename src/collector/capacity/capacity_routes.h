#pragma once

#include "collector/api/api_context.h"

namespace flowstitch::collector {

// /v1/matrix, /v1/links and /v1/ports. See docs/capacity.md. `context` must outlive them.
ApiRoutes make_capacity_routes(const ApiContext& context);

}  // namespace flowstitch::collector
