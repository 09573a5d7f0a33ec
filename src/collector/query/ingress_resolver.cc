#include "collector/query/ingress_resolver.h"

#include <algorithm>

#include "collector/history/earlier_history.h"
#include "collector/history/unlisted_traffic.h"
#include "collector/index/index_file.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxRememberedThreadCount = 8;

}  // namespace

std::shared_ptr<IngressResolver::EpochRoutes> IngressResolver::get_routes(Epoch epoch) {
  {
    const std::lock_guard lock(mutex_);
    const std::thread::id thread = std::this_thread::get_id();
    std::erase_if(thread_hours_, [&](const auto& entry) { return entry.first == thread; });
    thread_hours_.emplace_back(thread, get_hour_begin(epoch));
    if (thread_hours_.size() > kMaxRememberedThreadCount) thread_hours_.pop_front();
    if (routes_.contains(epoch)) return routes_.at(epoch);
  }
  const auto snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{
      .epoch = epoch,
      .objects = context_.store.read_quorum_objects(epoch, {ObjectKind::kRoutingHistory})});
  auto routes = std::make_shared<EpochRoutes>();
  routes->history =
      context_.history_builder.build_history(*add_earlier_history(context_.store, snapshot));
  const std::lock_guard lock(mutex_);
  routes = routes_.emplace(epoch, routes).first->second;
  std::erase_if(routes_, [&](const auto& entry) {
    return std::ranges::none_of(thread_hours_, [&](const auto& thread) {
      return thread.second == get_hour_begin(entry.first);
    });
  });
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
