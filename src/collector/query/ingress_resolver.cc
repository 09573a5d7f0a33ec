#include "collector/query/ingress_resolver.h"

#include <algorithm>

#include "collector/history/earlier_history.h"
#include "collector/history/unlisted_traffic.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedHistoryCount = 16;

}  // namespace

std::shared_ptr<IngressResolver::EpochRoutes> IngressResolver::get_routes(Epoch epoch) {
  {
    const std::lock_guard lock(mutex_);
    if (routes_.contains(epoch)) return routes_.at(epoch);
  }
  const auto snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{
      .epoch = epoch,
      .objects = context_.store.read_quorum_objects(epoch, {ObjectKind::kRoutingHistory})});
  auto routes = std::make_shared<EpochRoutes>();
  routes->history =
      context_.history_builder.build_history(*add_earlier_history(context_.store, snapshot));
  const std::lock_guard lock(mutex_);
  if (routes_.emplace(epoch, routes).second) cached_epochs_.push_back(epoch);
  routes = routes_.at(epoch);
  if (cached_epochs_.size() > kMaxCachedHistoryCount) {
    routes_.erase(cached_epochs_.front());
    cached_epochs_.pop_front();
  }
  return routes;
}

void IngressResolver::check_routes(Epoch epoch, EpochRoutes& routes) const {
  if (std::ranges::binary_search(confirmed_epochs_, epoch)) return;
  const EpochSnapshot manifests{
      .epoch = epoch,
      .objects = context_.store.read_quorum_objects(epoch, {ObjectKind::kManifest})};
  const std::vector<RouterCounters> counters = read_router_counters(
      context_.deployment.timing, manifests, context_.deployment.routers.size());
  if (find_unlisted_traffic(*routes.history, counters)) {
    routes.counted_routes.emplace(*routes.history, counters);
  }
}

std::vector<RouterId> IngressResolver::find_ingress_routers(Epoch epoch, const Context& context) {
  if (is_translation(context)) return {};
  if (context.previous == kNoRouter) return {context.router};
  const std::shared_ptr<EpochRoutes> routes = get_routes(epoch);
  std::call_once(routes->check_once, [&] { check_routes(epoch, *routes); });
  if (routes->counted_routes) return routes->counted_routes->find_ingress_routers(context);
  // A discarded packet arrived on the same paths as one that leaves the network at its router.
  const RouterId next = context.next == kDiscardHop ? kNoRouter : context.next;
  return routes->history->find_ingress_routers({context.previous, context.router, next});
}

}  // namespace flowstitch::collector
