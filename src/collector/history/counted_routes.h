#pragma once

#include <span>
#include <vector>

#include "collector/history/epoch_history.h"
#include "collector/history/link_sets.h"
#include "collector/measurement/router_counters.h"

namespace flowstitch::collector {

// The walks through the contexts that carried packets in an epoch, whatever the routes were. A
// router with incomplete counters may have used any context of its known links. Immutable.
class CountedRoutes {
 public:
  // `counters` is indexed by router.
  CountedRoutes(const EpochHistory& history, std::span<const RouterCounters> counters);

  // The routers at which a walk with `context` starts, ascending.
  std::vector<RouterId> find_ingress_routers(const Context& context) const;

 private:
  size_t router_count_;
  LinkSets ingresses_;
};

}  // namespace flowstitch::collector
