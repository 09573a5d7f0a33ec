#include "collector/node/misdated_queries.h"

#include <nlohmann/json.hpp>

#include "collector/api/coverage_json.h"
#include "collector/query/query_routes.h"
#include "common/api/json_text.h"

namespace flowstitch::collector {

MisdatedQueries::MisdatedQueries(const ApiContext& context, ObjectStore& misdated_store)
    : context_{context.deployment,
               context.collector_index,
               misdated_store,
               context.history_builder,
               context.get_time_us,
               context.call_shard,
               context.fetch_from_peer_replica,
               context.routes},
      merge_service_(context.deployment.timing, misdated_store, context.history_builder) {}

ApiRoutes MisdatedQueries::take_flagged_requests(ApiRoutes routes) {
  const ApiRoutes misdated_routes = make_query_routes(context_, *this, merge_service_);
  for (size_t index = 0; index < routes.size(); ++index) {
    routes[index].handle = [handle = std::move(routes[index].handle),
                            handle_misdated =
                                misdated_routes.at(index).handle](const ApiRequest& request) {
      return request.get_flag("misdated") ? handle_misdated(request) : handle(request);
    };
  }
  return routes;
}

PeriodCoverage MisdatedQueries::get_period_coverage(const EpochRange& range) const {
  return {.json = format_json(describe_period(context_.deployment, range, CoveragePeriod()))};
}

}  // namespace flowstitch::collector
