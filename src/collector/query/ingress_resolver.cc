#include "collector/query/ingress_resolver.h"

#include <algorithm>

#include "collector/history/earlier_history.h"
#include "common/flow/translation.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxCachedHistoryCount = 16;

}  // namespace

EpochHistoryPointer IngressResolver::get_history(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (histories_.contains(epoch)) return histories_.at(epoch);
  // Manifests decide only whether a history is complete, so they need not be parsed here.
  const auto routes = std::make_shared<EpochSnapshot>(EpochSnapshot{.epoch = epoch});
  for (const EpochSnapshotPointer& snapshot : store_.read_quorum(epoch, epoch)) {
    std::ranges::copy_if(
        snapshot->objects, std::back_inserter(routes->objects),
        [](const StoredObject& object) { return object.id.kind == ObjectKind::kRoutingHistory; });
  }
  if (histories_.size() == kMaxCachedHistoryCount) histories_.erase(histories_.begin());
  return histories_[epoch] = history_builder_.build_history(*add_earlier_history(store_, routes));
}

std::vector<RouterId> IngressResolver::find_ingress_routers(Epoch epoch, const Context& context) {
  if (is_translation(context)) return {};
  // A discarded packet arrived on the same paths as one that leaves the network at its router.
  const RouterId next = context.next == kDiscardHop ? kNoRouter : context.next;
  return get_history(epoch)->find_ingress_routers({context.previous, context.router, next});
}

}  // namespace flowstitch::collector
