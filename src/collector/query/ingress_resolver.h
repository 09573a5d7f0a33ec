#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "collector/api/api_context.h"
#include "collector/history/counted_routes.h"
#include "collector/query/route_rollup.h"

namespace flowstitch::collector {

// Finds the ingress routers for the rows of one query. Thread-safe.
class IngressResolver {
 public:
  // In `confirmed_epochs`, ascending, the reports have found that the traffic agrees with the
  // routes.
  explicit IngressResolver(const ApiContext& context, std::vector<Epoch> confirmed_epochs = {})
      : context_(context), confirmed_epochs_(std::move(confirmed_epochs)) {}

  // The edge routers whose traffic could reach `context` in `epoch`: on the listed routes or, if
  // the traffic contradicts those, through the contexts that carried packets. Throws
  // UnavailableError.
  std::vector<RouterId> find_ingress_routers(Epoch epoch, const Context& context);

  // That of a confirmed epoch may have only EpochHistory::states. Throws UnavailableError.
  EpochHistoryPointer get_history(Epoch epoch) { return get_routes(epoch)->history; }

 private:
  struct EpochRoutes {
    EpochHistoryPointer history;
    std::once_flag check_once;
    std::optional<CountedRoutes> counted_routes;  // Set if the traffic contradicts the history.
  };

  // The rows of a run interleave its epochs, so the cache keeps the hour that each thread reads.
  struct HourRoutes {
    std::optional<RouteRollupReader> rollup;  // For the confirmed epochs, if there are any.
    std::map<Epoch, std::shared_ptr<EpochRoutes>> epochs;  // Guarded by mutex_.
  };

  bool is_confirmed(Epoch epoch) const;
  std::shared_ptr<HourRoutes> get_hour(Epoch epoch);
  std::shared_ptr<EpochRoutes> get_routes(Epoch epoch);
  void check_routes(Epoch epoch, EpochRoutes& routes) const;

  const ApiContext& context_;
  const std::vector<Epoch> confirmed_epochs_;
  std::mutex mutex_;
  std::map<Epoch, std::shared_ptr<HourRoutes>> hours_;          // By their first epochs.
  std::deque<std::pair<std::thread::id, Epoch>> thread_hours_;  // The latest call comes last.
};

}  // namespace flowstitch::collector
