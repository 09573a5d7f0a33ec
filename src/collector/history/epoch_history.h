#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "collector/history/route_index.h"

namespace flowstitch::collector {

// The routes of EpochHistory::states[state_index] may have been in force in [begin_us, end_us],
// by the feed's clock.
struct RoutingPeriod {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  size_t state_index = 0;
};

// The routes of one epoch and of a guard interval on each side. Thread-safe while const.
struct EpochHistory {
  std::vector<RoutingStatePointer> states;  // Distinct; never empty.
  // The events of the states from this index on follow the epoch and its guard interval, so those
  // states count only because of the feed's time error.
  size_t first_late_state_index = SIZE_MAX;
  // If routes are unknown, every state has one period, which spans the epoch.
  std::vector<RoutingPeriod> periods;
  std::string incomplete_reason;  // Empty if the feeds observed every area for all of that time.

  bool is_complete() const { return incomplete_reason.empty(); }

  // The edge routers whose traffic can reach `context` under any of the states, ascending.
  std::vector<RouterId> find_ingress_routers(const Context& context) const;

  // The walks from edge routers under all states. The first call computes all of their routes.
  const RouteIndex& get_route_index(const ThreadOptions& threads = {}) const;

 private:
  mutable std::once_flag index_once_;
  mutable std::optional<RouteIndex> index_;
};

using EpochHistoryPointer = std::shared_ptr<const EpochHistory>;

}  // namespace flowstitch::collector
