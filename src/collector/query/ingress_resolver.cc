#include "collector/query/ingress_resolver.h"

#include <algorithm>

#include "collector/history/earlier_history.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedHistoryCount = 16;

}  // namespace

EpochHistoryPointer IngressResolver::get_history(Epoch epoch) {
  {
    const std::lock_guard lock(mutex_);
    if (histories_.contains(epoch)) return histories_.at(epoch);
  }
  // Manifests decide only whether a history is complete, so they need not be read here.
  const auto routes = std::make_shared<EpochSnapshot>(EpochSnapshot{
      .epoch = epoch, .objects = store_.read_quorum_objects(epoch, {ObjectKind::kRoutingHistory})});
  EpochHistoryPointer history =
      history_builder_.build_history(*add_earlier_history(store_, routes));
  const std::lock_guard lock(mutex_);
  if (histories_.emplace(epoch, history).second) cached_epochs_.push_back(epoch);
  if (cached_epochs_.size() > kMaxCachedHistoryCount) {
    histories_.erase(cached_epochs_.front());
    cached_epochs_.pop_front();
  }
  return history;
}

std::vector<RouterId> IngressResolver::find_ingress_routers(Epoch epoch, const Context& context) {
  if (is_translation(context)) return {};
  // A discarded packet arrived on the same paths as one that leaves the network at its router.
  const RouterId next = context.next == kDiscardHop ? kNoRouter : context.next;
  return get_history(epoch)->find_ingress_routers({context.previous, context.router, next});
}

}  // namespace flowstitch::collector
