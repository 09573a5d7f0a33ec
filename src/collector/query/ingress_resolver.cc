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

bool IngressResolver::is_confirmed(Epoch epoch) const {
  return std::ranges::binary_search(confirmed_epochs_, epoch);
}

// The caller holds mutex_.
std::shared_ptr<IngressResolver::HourRoutes> IngressResolver::get_hour(Epoch epoch) {
  const Epoch begin = get_hour_begin(epoch);
  const std::thread::id thread = std::this_thread::get_id();
  std::erase_if(thread_hours_, [&](const auto& entry) { return entry.first == thread; });
  thread_hours_.emplace_back(thread, begin);
  if (thread_hours_.size() > kMaxRememberedThreadCount) thread_hours_.pop_front();
  if (hours_.contains(begin)) return hours_.at(begin);
  std::erase_if(hours_, [&](const auto& entry) {
    return std::ranges::count(thread_hours_, entry.first,
                              &std::pair<std::thread::id, Epoch>::second) == 0;
  });
  const auto hour = std::make_shared<HourRoutes>();
  const auto first = std::ranges::lower_bound(confirmed_epochs_, begin);
  const auto end = std::ranges::lower_bound(confirmed_epochs_, begin + kEpochsPerHour);
  if (first != end) hour->rollup.emplace(context_, EpochRange{*first, *std::prev(end)});
  return hours_[begin] = hour;
}

std::shared_ptr<IngressResolver::EpochRoutes> IngressResolver::get_routes(Epoch epoch) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<HourRoutes> hour = get_hour(epoch);
  if (hour->epochs.contains(epoch)) return hour->epochs.at(epoch);
  lock.unlock();
  auto routes = std::make_shared<EpochRoutes>();
  if (is_confirmed(epoch)) routes->history = hour->rollup->find_history(epoch);
  if (!routes->history) {
    const auto snapshot = std::make_shared<EpochSnapshot>(EpochSnapshot{
        .epoch = epoch,
        .objects = context_.store.read_quorum_objects(epoch, {ObjectKind::kRoutingHistory})});
    routes->history =
        context_.history_builder.build_history(*add_earlier_history(context_.store, snapshot));
  }
  lock.lock();
  return hour->epochs.emplace(epoch, routes).first->second;
}

void IngressResolver::check_routes(Epoch epoch, EpochRoutes& routes) const {
  if (is_confirmed(epoch)) return;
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
