// The rates of links and ports in the last epoch, as Prometheus metrics.
#pragma once

#include <mutex>

#include "collector/pipeline/step.h"
#include "collector/totals/step_summer.h"
#include "common/base/metrics.h"

namespace flowstitch::collector {

// Thread-safe. Only the collectors of shard 0 have any.
class LoadMetrics {
 public:
  LoadMetrics(const ApiContext& context, const StepSummer& summer)
      : context_(context), summer_(summer) {}

  Step make_step();
  // Reads the newest ended epoch that has a rollup. Throws UnavailableError.
  void update_metrics();
  void collect_metrics(Metrics& metrics) const;

 private:
  const ApiContext& context_;
  const StepSummer& summer_;
  mutable std::mutex mutex_;
  EpochIdentity identity_;
  Metrics metrics_;
};

}  // namespace flowstitch::collector
