// Compares the routers' counters with the routes of a history.
#pragma once

#include <optional>
#include <span>

#include "collector/history/epoch_history.h"
#include "collector/history/unlisted_traffic.pb.h"
#include "collector/measurement/router_counters.h"

namespace flowstitch::collector {

// Empty if the traffic agrees with the routes, apart from a few percent of detours. `counters` is
// indexed by router. The result does not depend on `threads`.
std::optional<pb::UnlistedTraffic> find_unlisted_traffic(const EpochHistory& history,
                                                         std::span<const RouterCounters> counters,
                                                         const ThreadOptions& threads = {});

// Why `history` is incomplete, given `traffic`. It names no router.
std::string describe_contradiction(const EpochHistory& history, const pb::UnlistedTraffic& traffic);

}  // namespace flowstitch::collector
