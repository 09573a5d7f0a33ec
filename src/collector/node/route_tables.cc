#include "collector/node/route_tables.h"

#include <future>

#include "collector/query/route_table_api.h"

namespace flowstitch::collector {
namespace {

// A collector that is stopping runs no more tasks.
constexpr std::chrono::seconds kReleaseCheckTimeout(10);

RouteService::RequestSender make_request_sender(const ApiContext& context) {
  if (context.get_local_shard() == kRouteTableShard) return nullptr;
  return std::bind_front(&ApiContext::fetch_from_shard, &context, kRouteTableShard);
}

}  // namespace

RouteTables::RouteTables(ApiContext& context, NodeRuntime& runtime)
    : context_(context),
      runtime_(runtime),
      service_(context.store, context.deployment.timing, make_request_sender(context)) {
  context.routes = &service_;
}

ApiRoutes RouteTables::make_routes() const {
  return make_route_table_routes(context_,
                                 std::bind_front(&RouteTables::has_upgraded_replicas, this));
}

bool RouteTables::has_upgraded_replicas() const {
  const auto answer = std::make_shared<std::promise<bool>>();
  std::future<bool> result = answer->get_future();
  runtime_.post_task([answer, &runtime = runtime_, own_index = context_.collector_index] {
    bool is_upgraded = true;
    for (uint16_t replica = 0; replica < kReplicaCount; ++replica) {
      const auto index = static_cast<uint16_t>(kRouteTableShard * kReplicaCount + replica);
      is_upgraded &= index == own_index || runtime.get_transport().get_peer_release(
                                               {Role::kCollector, index}) >= Release::kVersion7;
    }
    answer->set_value(is_upgraded);
  });
  return result.wait_for(kReleaseCheckTimeout) == std::future_status::ready && result.get();
}

}  // namespace flowstitch::collector
