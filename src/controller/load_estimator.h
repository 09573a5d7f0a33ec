#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "controller/controller_config.h"
#include "controller/rate_filter.h"
#include "protocol/control.pb.h"

namespace flowstitch {

// Turns the routers' cumulative counts into flows per epoch on each context.
//
// An epoch's flows are new ones, which arrive at a steady rate, and continued ones, most of which
// appear in its first seconds. Estimating the two apart keeps the start of an epoch from looking
// like a surge.
class LoadEstimator {
 public:
  LoadEstimator(const Timing& timing, size_t router_count);

  void add_load(RouterId router, uint64_t incarnation, const pb::RouterLoad& load);

  // Moves the estimates as a route change at `time_us` moves the loads of a model from `before` to
  // `after`. Both are ascending by Context::pack(). With `before` empty, this sets a prior.
  void apply_model_change(int64_t time_us, std::span<const ContextLoad> before,
                          std::span<const ContextLoad> after);

  // Flows in a whole epoch at the present rates, ascending by Context::pack().
  std::vector<ContextLoad> get_loads() const;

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
    std::optional<uint64_t> incarnation;
    int64_t time_us = 0;
    // The start of the interval in which this incarnation first saw traffic.
    std::optional<int64_t> traffic_start_us;
    std::map<uint32_t, ContextEstimate> contexts;  // By pack_hops().
  };

  void add_interval(RouterEstimate& router, const pb::RouterLoad& load) const;
  double get_continued_count(const RouterEstimate& router, const ContextEstimate& context) const;

  Timing timing_;
  std::vector<RouterEstimate> routers_;
};

}  // namespace flowstitch
