#pragma once

#include "collector/billing/billing_service.h"

namespace flowstitch::collector {

// /v1/billing, /v1/customers and the routes between shards. `context` and `service` must outlive
// them.
ApiRoutes make_billing_routes(const ApiContext& context, BillingService& service);

}  // namespace flowstitch::collector
