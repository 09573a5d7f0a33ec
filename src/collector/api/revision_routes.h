#pragma once

#include <nlohmann/json_fwd.hpp>

#include "collector/api/api_context.h"

namespace flowstitch {
class RevisionServer;
}

namespace flowstitch::collector {

// The newest revision, the nodes that are behind it, and the next expiry of a certificate.
nlohmann::ordered_json describe_revision(const ApiContext& context, const RevisionServer& server);

// The routers that are not retired and have not reported that they hold the key.
std::vector<std::string> list_routers_without_key(const Deployment& deployment,
                                                  const RevisionServer& server, uint32_t key_id);

// GET /v1/revision and its reports. Both arguments must outlive the routes.
ApiRoutes make_revision_routes(const ApiContext& context, const RevisionServer& server);

}  // namespace flowstitch::collector
