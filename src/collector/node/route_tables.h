#pragma once

#include "collector/api/api_context.h"
#include "collector/bgp/route_service.h"
#include "common/net/node_runtime.h"

namespace flowstitch::collector {

// A collector's access to the cluster's route tables. The arguments must outlive it.
class RouteTables {
 public:
  // Sets `context.routes`.
  RouteTables(ApiContext& context, NodeRuntime& runtime);

  ApiRoutes make_routes() const;

 private:
  bool has_upgraded_replicas() const;

  const ApiContext& context_;
  NodeRuntime& runtime_;
  RouteService service_;
};

}  // namespace flowstitch::collector
