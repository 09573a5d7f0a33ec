// Assembles the long-term totals of one collector.
#pragma once

#include "collector/coverage/period_service.h"
#include "collector/totals/totals_routes.h"
#include "common/base/metrics.h"

namespace flowstitch::collector {

// The arguments must outlive it.
class TotalsService {
 public:
  TotalsService(const ApiContext& context, MergeService& merge_service, PeriodService& periods,
                ExpiryHold& hold, std::function<bool()> are_peers_upgraded);

  std::vector<Step> make_steps() { return {saver_.make_step()}; }
  ApiRoutes make_routes() const { return make_totals_routes(context_, reader_); }
  void collect_metrics(Metrics& metrics) const;

 private:
  const ApiContext& context_;
  StepSummer summer_;
  TotalsStore store_;
  TotalsSaver saver_;
  SeriesReader reader_;
};

}  // namespace flowstitch::collector
