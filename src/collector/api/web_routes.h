#pragma once

#include "common/api/route.h"

namespace flowstitch::collector {

// Appends a route for each file of the web page. The files hold no data and need no token.
void add_web_routes(ApiRoutes& routes);

}  // namespace flowstitch::collector
