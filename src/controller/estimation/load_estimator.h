#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/base/parallel.h"
#include "common/protocol/control.h"
#include "controller/config/controller_config.h"
#include "controller/estimation/rate_filter.h"

namespace flowstitch::controller {

// Flow counts of one context, recorded or not. Noise can make a small count negative; clamping
// each one would bias their sums.
struct TrafficEstimate {
  Context context;
  double new_flow_rate = 0;           // Per epoch.
  double continued_count = 0;         // The flows of an epoch that were in the preceding one too.
  double unseen_continued_count = 0;  // Those still to appear in the epoch of the last report.

  double get_flow_count() const { return std::max(new_flow_rate + continued_count, 0.0); }
};

// The share of the flows in progress that have a packet within `duration` epochs, at most 1.
double compute_appeared_share(double duration);

// Flows in a whole epoch at the present rates.
std::vector<ContextLoad> list_loads(std::span<const TrafficEstimate> traffic);

struct CumulativeCounts {
  uint64_t flow_count = 0;
  uint64_t new_flow_count = 0;
};

struct ContextEstimate {
  CumulativeCounts reported;
  CumulativeCounts processed;  // As reported at RouterEstimate::time_us.
  RateFilter new_flows;
  std::array<float, 3> earlier_rates{};  // Those of new_flows before each of the last reports.
  double continued_count = 0;            // Expected in an epoch.
  double open_continued_count = 0;       // Seen so far in the open epoch.
  // Flows in progress that the router has not seen, after a reroute or a restart. It will report
  // them as new ones, in bursts.
  double inherited_count = 0;
  int64_t rerouted_us = 0;  // By the router's clock.
};

// Turns the routers' cumulative counts into flows per epoch on each context.
//
// An epoch's flows are new ones, which arrive at a steady rate, and continued ones, most of which
// appear in its first seconds. Estimating the two apart keeps the start of an epoch from looking
// like a surge.
class LoadEstimator {
 public:
  // Without `has_prior`, all estimates are zero until routers report traffic.
  LoadEstimator(const Timing& timing, size_t router_count, bool has_prior,
                const ThreadOptions& threads = {});

  void add_load(RouterId router, uint64_t incarnation, const pb::RouterLoad& load);

  // Under a new hash key, routers recognize no flow of the preceding epoch.
  void set_key_rotation_epoch(Epoch epoch) { key_rotation_epoch_ = epoch; }

  // Requires `has_prior`, unless `loads` is empty.
  void set_prior(std::span<const ContextLoad> loads);

  // Moves the estimates as a route change moves the loads of a model from `before` to `after`. Both
  // are ascending by Context::pack().
  void apply_route_change(std::span<const ContextLoad> before, std::span<const ContextLoad> after);

  // Ascending by Context::pack().
  std::vector<TrafficEstimate> list_traffic() const;

 private:
  struct RouterEstimate {
    std::optional<uint64_t> incarnation;
    int64_t time_us = 0;
    int64_t start_us = 0;  // When this incarnation first saw traffic; 0 if unknown.
    bool has_traffic = false;
    bool has_estimates = false;                           // From the prior or from measurements.
    absl::btree_map<uint32_t, ContextEstimate> contexts;  // By pack_hops().
  };

  // The time between two reports of one router.
  struct ReportInterval {
    double duration = 0;  // In epochs.
    double count_weight = 1;
    // While the router has no estimates, the share of its new flows assumed to be in progress.
    std::optional<double> inherited_share;
  };

  std::vector<TrafficEstimate> list_measured_traffic() const;
  static void restart_router(RouterEstimate& router, uint64_t incarnation,
                             const pb::RouterLoad& load);
  void add_interval(RouterEstimate& router, const pb::RouterLoad& load) const;
  void close_epoch(RouterEstimate& router, Epoch new_epoch) const;
  static void add_context_counts(const ReportInterval& interval, bool gives_rate,
                                 ContextEstimate& context);
  double compute_age(const RouterEstimate& router, int64_t time_us) const;
  bool has_seen_epoch_start(const RouterEstimate& router, const ContextEstimate& context) const;

  Timing timing_;
  ThreadOptions threads_;
  Epoch key_rotation_epoch_ = 0;
  std::vector<RouterEstimate> routers_;
};

}  // namespace flowstitch::controller
