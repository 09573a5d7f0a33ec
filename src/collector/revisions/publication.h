#pragma once

#include "collector/api/api_context.h"

namespace flowstitch {
class RevisionServer;
}

namespace flowstitch::collector {

// POST /v1/revision. Both arguments must outlive the route.
ApiRoutes make_publication_routes(const ApiContext& context, RevisionServer& server);

}  // namespace flowstitch::collector
