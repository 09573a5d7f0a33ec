#pragma once

#include "api/route.h"

namespace flowstitch {

// Appends a route for each file of the web page. The files hold no data and need no token.
void add_web_routes(ApiRoutes& routes);

}  // namespace flowstitch
