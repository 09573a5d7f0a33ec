#pragma once

#include "collector/api/api_context.h"
#include "collector/api/coverage_provider.h"
#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Answers queries from the records that a wrong clock dated. They cover no period.
class MisdatedQueries final : private CoverageProvider {
 public:
  // The arguments must outlive this.
  MisdatedQueries(const ApiContext& context, ObjectStore& misdated_store);

  // `routes` are a result of make_query_routes. Their requests with the flag `misdated` come here.
  ApiRoutes take_flagged_requests(ApiRoutes routes);

 private:
  PeriodCoverage get_period_coverage(const EpochRange& range) const override;
  Epoch find_first_retained_epoch(const EpochRange& range) const override { return range.first; }

  ApiContext context_;
  MergeService merge_service_;
};

}  // namespace flowstitch::collector
