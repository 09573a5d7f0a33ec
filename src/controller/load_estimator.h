#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "controller/controller_config.h"
#include "controller/rate_filter.h"
#include "protocol/control.pb.h"

namespace flowstitch {

// Flow counts of one context, recorded or not.
struct TrafficEstimate {
  Context context;
  double new_flow_rate = 0;         // Per epoch.
  double continued_count = 0;       // The flows of an epoch that were in the preceding one too.
  double seen_continued_count = 0;  // Those that have appeared in the epoch of the last report.

  double get_flow_count() const { return new_flow_rate + continued_count; }
};

// Flows in a whole epoch at the present rates.
std::vector<ContextLoad> list_loads(std::span<const TrafficEstimate> traffic);

// Turns the routers' cumulative counts into flows per epoch on each context.
//
// An epoch's flows are new ones, which arrive at a steady rate, and continued ones, most of which
// appear in its first seconds. Estimating the two apart keeps the start of an epoch from looking
// like a surge.
class LoadEstimator {
 public:
  // With `has_prior`, the first estimates are trusted until the routers have warmed up.
  LoadEstimator(const Timing& timing, size_t router_count, bool has_prior);

  void add_load(RouterId router, uint64_t incarnation, const pb::RouterLoad& load);

  // Moves the estimates as a route change at `time_us` moves the loads of a model from `before` to
  // `after`. Both are ascending by Context::pack(). With `before` empty, this sets a prior.
  void apply_model_change(int64_t time_us, std::span<const ContextLoad> before,
                          std::span<const ContextLoad> after);

  // Ascending by Context::pack().
  std::vector<TrafficEstimate> list_traffic() const;

 private:
  struct ContextEstimate {
    uint64_t flow_count = 0;  // As last reported.
    uint64_t new_flow_count = 0;
    RateFilter new_flows;
    double continued_count = 0;       // In the last closed epoch.
    double open_continued_count = 0;  // So far in the open epoch.
    int64_t rerouted_us = 0;
  };
  struct RouterEstimate {
    bool has_estimates = false;
    std::optional<uint64_t> incarnation;
    int64_t time_us = 0;
    // The start of the interval in which this incarnation first saw traffic.
    std::optional<int64_t> traffic_start_us;
    std::map<uint32_t, ContextEstimate> contexts;  // By pack_hops().
  };

  void add_interval(RouterEstimate& router, const pb::RouterLoad& load) const;

  Timing timing_;
  std::vector<RouterEstimate> routers_;
};

}  // namespace flowstitch
