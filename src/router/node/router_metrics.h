#pragma once

#include "common/base/metrics.h"
#include "common/protocol/control.pb.h"
#include "router/node/recorder.h"

namespace flowstitch::router {

// Sums over the epochs that a router process has closed.
struct ClosedEpochTotals {
  uint64_t epoch_count = 0;
  uint64_t record_count = 0;
  Refusals refusals;

  void add_epoch(const Sampler& sampler);
};

void collect_recorder_metrics(const Recorder& recorder, ClosedEpochTotals totals, Metrics& metrics);

pb::RouterLoad measure_load(const Recorder& recorder);

}  // namespace flowstitch::router
