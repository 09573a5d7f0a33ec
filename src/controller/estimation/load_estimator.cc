#include "controller/estimation/load_estimator.h"

#include <cmath>
#include <utility>

#include "controller/estimation/flow_conservation.h"

namespace flowstitch::controller {
namespace {

// A model's estimate is worth as much as measurements over this share of an epoch.
constexpr double kModelDuration = 0.05;
// A context whose modelled load changes by less than this share counts as not rerouted.
constexpr double kRerouteThreshold = 0.02;
// Most flows in progress have a packet within this share of an epoch.
constexpr double kWarmUpEpochs = 0.25;
constexpr double kAssumedActiveFlowShare = 0.25;  // Until it has been measured.

// The time in which new flows alone would add what a router has counted at `age`, in epochs.
double get_counted_duration(double age) {
  return age + kAssumedActiveFlowShare * std::sqrt(std::clamp(age / kWarmUpEpochs, 0.0, 1.0));
}

}  // namespace

LoadEstimator::LoadEstimator(const Timing& timing, size_t router_count, bool has_prior)
    : timing_(timing), routers_(router_count, {.has_estimates = has_prior}) {}

void LoadEstimator::add_load(RouterId router_id, uint64_t incarnation, const pb::RouterLoad& load) {
  RouterEstimate& router = routers_[router_id];
  const bool has_restarted = router.incarnation != incarnation;
  if (has_restarted) {
    for (auto& [hops, context] : router.contexts) context.reported = {};
  }
  for (int index = 0; index < load.hops_size(); ++index) {
    router.contexts[load.hops(index)].reported = {load.flow_counts(index),
                                                  load.new_flow_counts(index)};
  }
  if (has_restarted) {
    router.incarnation = incarnation;
    // A router whose first report shows continued flows was running before this controller.
    router.has_traffic = !std::ranges::equal(load.flow_counts(), load.new_flow_counts());
    router.start_us = 0;
    for (auto& [hops, context] : router.contexts) {
      context.processed = context.reported;
      context.open_continued_count = 0;
      context.inherited_count = std::max(context.continued_count, 0.0);
    }
  } else if (load.time_us() - router.time_us >= get_report_interval_us(timing_) / 2) {
    add_interval(router, load);
  } else if (router.time_us - load.time_us() < timing_.epoch_us) {
    // A router that lags reports intervals too short for a rate. They add to the next one, unless
    // its clock has stepped far backwards.
    return;
  }
  router.time_us = load.time_us();
}

void LoadEstimator::add_interval(RouterEstimate& router, const pb::RouterLoad& load) const {
  if (load.hops().empty()) return;  // The prior applies until the first packet.
  if (!std::exchange(router.has_traffic, true)) router.start_us = router.time_us;
  const auto get_age = [&](int64_t time_us) {
    return static_cast<double>(time_us - router.start_us) / static_cast<double>(timing_.epoch_us);
  };
  const double begin_age = get_age(router.time_us);
  const double end_age = get_age(load.time_us());
  const double duration = end_age - begin_age;
  const double weight = std::max(load.new_flow_weight(), 1.0);
  router.has_estimates |= begin_age >= kWarmUpEpochs;
  const double assumed_inherited_share =
      1 - duration / (get_counted_duration(end_age) - get_counted_duration(begin_age));
  const bool closes_epoch = timing_.get_epoch(load.time_us()) > timing_.get_epoch(router.time_us);

  for (auto& [hops, context] : router.contexts) {
    const auto get_increase = [](uint64_t now, uint64_t before) {
      return static_cast<double>(now - std::min(now, before));
    };
    const CumulativeCounts before = std::exchange(context.processed, context.reported);
    const double count = get_increase(context.reported.flow_count, before.flow_count);
    const double new_count = get_increase(context.reported.new_flow_count, before.new_flow_count);
    if (closes_epoch) {
      const double seen_count = std::exchange(context.open_continued_count, 0);
      if (is_undisturbed(router, context)) {
        context.continued_count = seen_count;
        context.inherited_count = 0;
      }
      if (timing_.get_epoch(load.time_us()) == key_rotation_epoch_) {
        context.inherited_count = std::max(context.continued_count, 0.0);
      }
    }
    const double excess_count = context.new_flows.compute_excess(new_count, duration, weight);
    const double inherited_count = router.has_estimates
                                       ? std::min(context.inherited_count, excess_count)
                                       : new_count * assumed_inherited_share;
    context.inherited_count = std::max(context.inherited_count - inherited_count, 0.0);
    context.open_continued_count += count - new_count + inherited_count;
    if (!router.has_estimates) context.continued_count = context.open_continued_count;
    // The first interval of the traffic, and that of a reroute, mix two rates.
    if (begin_age > 0 && router.time_us >= context.rerouted_us) {
      context.new_flows.add_count(new_count - inherited_count, duration, weight);
    }
  }
}

// True if the context has seen the continued flows of the open epoch from its start.
bool LoadEstimator::is_undisturbed(const RouterEstimate& router,
                                   const ContextEstimate& context) const {
  const int64_t start_us = timing_.get_start_us(timing_.get_epoch(router.time_us));
  return context.rerouted_us <= start_us && router.start_us <= start_us;
}

void LoadEstimator::apply_model_change(int64_t time_us, std::span<const ContextLoad> before,
                                       std::span<const ContextLoad> after) {
  const bool is_prior = before.empty();
  const double active_flow_share =
      is_prior ? kAssumedActiveFlowShare : estimate_active_flow_share(list_traffic());
  while (!before.empty() || !after.empty()) {
    const bool is_before_first =
        after.empty() || (!before.empty() && before[0].context.pack() < after[0].context.pack());
    const Context context = (is_before_first ? before : after)[0].context;
    const auto take_count = [&](std::span<const ContextLoad>& loads) {
      if (loads.empty() || loads[0].context != context) return 0.0;
      return std::exchange(loads, loads.subspan(1))[0].flow_count;
    };
    const double old_count = take_count(before);
    const double new_count = take_count(after);
    if (std::abs(new_count - old_count) <= kRerouteThreshold * old_count) continue;

    ContextEstimate& estimate =
        routers_[context.router].contexts[pack_hops(context.previous, context.next)];
    // A loss is proportional, so that no estimate becomes negative.
    const double kept_share = new_count < old_count ? new_count / old_count : 1;
    const double gain = std::max(new_count - old_count, 0.0);
    const double active_gain = active_flow_share * gain;
    estimate.new_flows.reset_rate(estimate.new_flows.get_rate() * kept_share + gain - active_gain,
                                  kModelDuration);
    estimate.continued_count = estimate.continued_count * kept_share + active_gain;
    const bool is_transit = context.previous != kNoRouter && context.next != kNoRouter;
    estimate.inherited_count *= kept_share;
    if (is_prior || is_transit) estimate.inherited_count += active_gain;
    estimate.rerouted_us = time_us;
  }
}

std::vector<TrafficEstimate> LoadEstimator::list_traffic() const {
  std::vector<TrafficEstimate> traffic;
  for (RouterId router = 0; router < routers_.size(); ++router) {
    const double phase = static_cast<double>(routers_[router].time_us % timing_.epoch_us) /
                         static_cast<double>(timing_.epoch_us);
    for (const auto& [hops, context] : routers_[router].contexts) {
      // The later in the epoch, the more the seen count replaces the expected one.
      double unseen_count =
          (context.continued_count - context.open_continued_count) * (1 - phase * phase);
      double continued_count = context.open_continued_count + unseen_count;
      if (!is_undisturbed(routers_[router], context)) {
        unseen_count = std::max(unseen_count, 0.0);
        continued_count = context.continued_count;
      }
      traffic.push_back(
          {unpack_hops(router, hops), context.new_flows.get_rate(), continued_count, unseen_count});
    }
  }
  reconcile_access_links(traffic);
  return traffic;
}

double estimate_active_flow_share(std::span<const TrafficEstimate> traffic) {
  double continued_count = 0;
  double flow_count = 1;
  for (const TrafficEstimate& entry : traffic) {
    continued_count += entry.continued_count;
    flow_count += entry.get_flow_count();
  }
  return std::max(continued_count / flow_count, 0.0);
}

std::vector<ContextLoad> list_loads(std::span<const TrafficEstimate> traffic) {
  std::vector<ContextLoad> loads;
  loads.reserve(traffic.size());
  for (const TrafficEstimate& entry : traffic) {
    loads.push_back({entry.context, entry.get_flow_count()});
  }
  return loads;
}

}  // namespace flowstitch::controller
