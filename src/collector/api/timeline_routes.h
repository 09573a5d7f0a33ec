#pragma once

#include <nlohmann/json_fwd.hpp>

#include "collector/api/api_context.h"
#include "collector/timeline/timeline.h"

namespace flowstitch::collector {

// /v1/timeline. `timeline` outlives the routes.
ApiRoutes make_timeline_routes(const ApiContext& context, const Timeline& timeline);

// Both describe the newest epoch that a collector has reported. Without one, the JSON is null.
nlohmann::ordered_json describe_latest_timeline(const Deployment& deployment,
                                                const Timeline& timeline);
void collect_timeline_metrics(const Deployment& deployment, const Timeline& timeline,
                              Metrics& metrics);

}  // namespace flowstitch::collector
