#pragma once

#include <functional>

#include "collector/top/top_subscriber.h"
#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// /v1/top. The references outlive the routes.
ApiRoutes make_top_routes(const Deployment& deployment, TopSubscriber& subscriber,
                          std::function<int64_t()> get_time_us);

}  // namespace flowstitch::collector
