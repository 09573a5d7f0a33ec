#pragma once

#include <atomic>

#include "collector/coverage/period_service.h"
#include "tests/collector/history/reference_paths.h"
#include "tests/support/epoch_inputs.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {

inline double get_report_count(const ReportService& reports) {
  Metrics metrics;
  reports.collect_metrics(metrics);
  return std::ranges::find(metrics, "coverage_reports_total", &Metric::name)->value;
}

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
    add_traffic({0, 1, 2});
    add_traffic({2, 1, 0});
  }

  // Makes the manifests show the contexts of `path`, whose last router sends to `exit`.
  void add_traffic(const RouterPath& path, RouterId exit = kNoRouter) {
    std::vector<Context> contexts = list_path_contexts(path);
    contexts.back().next = exit;
    for (const auto& [previous, router, next] : contexts) {
      inputs.manifests.find(router)->second.add_observed_hops(pack_hops(previous, next));
    }
  }

  // Gives a router complete counters, with `byte_count` packets of one byte on `context`.
  pb::Measurement& add_counters(const Context& context, uint64_t byte_count) {
    pb::Manifest& manifest = inputs.manifests.find(context.router)->second;
    pb::Measurement& measurement = *manifest.mutable_measurement();
    measurement.set_begin_us(kTiming.get_start_us(kEpoch));
    measurement.set_end_us(kTiming.get_end_us(kEpoch));
    pb::ContextMeasurement& counters = *measurement.add_contexts();
    counters.set_hops(pack_hops(context.previous, context.next));
    counters.set_packet_count(byte_count);
    counters.set_byte_count(byte_count);
    return measurement;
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
  std::function<uint64_t()> count_merged_bytes = [] { return 0; };
  Pipeline pipeline{kTiming};
  SummaryService summaries{reports, store, pipeline,
                           [this](auto&&...) { return count_merged_bytes(); }};
  PeriodService periods{reports, summaries, store,
                        [](auto, auto) { return pb::CoverageSummaryList(); }};
};

}  // namespace flowstitch::collector
