#pragma once

#include <atomic>

#include "collector/coverage/report_service.h"
#include "tests/support/epoch_inputs.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {

// The line a - b - c with the edge routers a and c. Between them, the ingress router owns the
// lower half of the hash space and b the upper half. The epoch has just ended.
struct LineNetwork {
  static constexpr Timing kTiming{};
  static constexpr Epoch kEpoch = 30'000'000;
  static constexpr uint64_t kHalf = kHashSpaceSize / 2;

  LineNetwork() {
    for (const RouterId edge : {0, 2}) {
      inputs.add_steady_manifest(edge, {{{kNoRouter, edge, 1}, {{0, kHalf}}},
                                        {{kNoRouter, edge, kNoRouter}, {{0, kHashSpaceSize}}}});
    }
  }

  Topology topology = make_symmetric_topology(3, {{0, 1}, {1, 2}});
  EpochInputs inputs{kTiming, kEpoch, topology};
  pb::Manifest& transit_manifest = inputs.add_steady_manifest(
      1, {{{0, 1, 2}, {{kHalf, kHashSpaceSize}}}, {{2, 1, 0}, {{kHalf, kHashSpaceSize}}}});
  MemoryObjectStore store;
  HistoryBuilder history_builder{kTiming, topology, {true, false, true}};
  std::atomic<int64_t> now_us = kTiming.get_end_us(kEpoch);
  std::function<int64_t()> get_time_us = [this] { return now_us.load(); };
  ReportService reports{{kTiming, 3}, store, history_builder, get_time_us};
};

}  // namespace flowstitch::collector
