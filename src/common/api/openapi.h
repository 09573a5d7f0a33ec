#pragma once

#include "common/api/route.h"

namespace flowstitch {

// Appends GET /v1/openapi.json, an OpenAPI 3.1 description of `routes` and of itself.
void add_openapi_route(ApiRoutes& routes);

}  // namespace flowstitch
