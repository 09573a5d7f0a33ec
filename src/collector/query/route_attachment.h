// Gives a parsed query the cluster's route tables.
#pragma once

#include <optional>
#include <string>

#include "collector/api/api_context.h"
#include "collector/query/request/query.h"

namespace flowstitch::collector {

// Makes a shard use the same tables as the collector that calls it.
inline constexpr const char* kRouteRevisionParameter = "route_revision";

inline ApiParameter get_route_revision_parameter() {
  return {kRouteRevisionParameter, "The revision of the route tables' catalog"};
}

// Which of a period's epochs have a table.
struct RouteStatement {
  uint64_t table_count = 0;
  uint64_t epochs_without_table = 0;
  std::vector<std::pair<int64_t, int64_t>> gaps_us;  // Their start and end times.

  // The value of "route_tables" in a response.
  std::string format_json_object() const;
};

// Whether the filter or the grouping of `query` needs the cluster's tables.
bool scans_routes(const Query& query);

// Loads the tables of the query's period, and completes the filter's tests of their texts. Returns
// nothing if the query needs none. Otherwise `request` gets kRouteRevisionParameter if it lacks
// that and other shards need it. Throws UnavailableError, or InputError if the cluster has no
// table.
std::optional<RouteStatement> attach_routes(const ApiContext& context, ApiRequest& request,
                                            Query& query);

}  // namespace flowstitch::collector
