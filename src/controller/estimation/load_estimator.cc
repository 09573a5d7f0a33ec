#include "controller/estimation/load_estimator.h"

#include <cmath>
#include <utility>

#include "controller/estimation/context_join.h"
#include "controller/estimation/flow_conservation.h"
#include "controller/planner/task_pool.h"

namespace flowstitch::controller {
namespace {

// A model's estimate is worth as much as measurements over this share of an epoch.
constexpr double kModelDuration = 0.05;
// A context whose modelled load changes by less than this share counts as not rerouted.
constexpr double kRerouteThreshold = 0.02;
// Every flow in progress has a packet within this many epochs.
constexpr double kWarmUpEpochs = 1;
// Flows in progress per new flow of an epoch, until that has been measured.
constexpr double kAssumedActiveFlowRatio = 1.0 / 3;

// The time in which new flows alone would add what a router has counted at `age`, in epochs.
double get_counted_duration(double age) {
  return age + kAssumedActiveFlowRatio * compute_appeared_share(age);
}

// The share of an epoch's flows that are in progress at any instant.
double estimate_active_flow_share(std::span<const TrafficEstimate> traffic) {
  double continued_count = 0;
  double flow_count = 1;
  for (const TrafficEstimate& entry : traffic) {
    continued_count += entry.continued_count;
    flow_count += entry.get_flow_count();
  }
  return std::max(continued_count / flow_count, 0.0);
}

double compute_increase(uint64_t count, uint64_t earlier_count) {
  return static_cast<double>(count - std::min(count, earlier_count));
}

}  // namespace

// Assumes that the time to a flow's next packet is log-uniform over two decades. By definition,
// every flow of an epoch appears within one epoch.
double compute_appeared_share(double duration) {
  constexpr double kWaitRatio = 100;
  if (duration <= 0 || duration >= 1) return duration <= 0 ? 0 : 1;
  return std::log1p(kWaitRatio * duration) / std::log1p(kWaitRatio);
}

LoadEstimator::LoadEstimator(const Timing& timing, size_t router_count, bool has_prior,
                             const ThreadOptions& threads)
    : timing_(timing), threads_(threads), routers_(router_count, {.has_estimates = has_prior}) {}

void LoadEstimator::add_load(RouterId router_id, uint64_t incarnation, const pb::RouterLoad& load) {
  RouterEstimate& router = routers_[router_id];
  const bool has_restarted = router.incarnation != incarnation;
  if (has_restarted) {
    for (auto& [hops, context] : router.contexts) context.reported = {};
  }
  for (int index = 0; index < load.hops_size(); ++index) {
    const auto [entry, is_new] = router.contexts.try_emplace(load.hops(index));
    entry->second.reported = {load.flow_counts(index), load.new_flow_counts(index)};
    // The context has had no flow for as long as the router has had traffic.
    if (is_new && router.has_traffic)
      entry->second.new_flows.reset_rate(0, compute_age(router, router.time_us));
  }
  if (has_restarted) {
    restart_router(router, incarnation, load);
  } else if (load.time_us() - router.time_us >= get_report_interval_us(timing_) / 2) {
    add_interval(router, load);
  } else if (router.time_us - load.time_us() < timing_.epoch_us) {
    // A router that lags reports intervals too short for a rate. They add to the next one.
    return;
  } else {
    // The router's clock has stepped backwards, so its earlier times now lie in the future.
    router.start_us = 0;
    for (auto& [hops, context] : router.contexts) context.rerouted_us = 0;
  }
  router.time_us = load.time_us();
}

void LoadEstimator::restart_router(RouterEstimate& router, uint64_t incarnation,
                                   const pb::RouterLoad& load) {
  router.incarnation = incarnation;
  // A router whose first report shows continued flows was running before this controller.
  router.has_traffic = !std::ranges::equal(load.flow_counts(), load.new_flow_counts());
  router.start_us = 0;
  for (auto& [hops, context] : router.contexts) {
    context.processed = context.reported;
    context.open_continued_count = 0;
    context.inherited_count = std::max(context.continued_count, 0.0);
    context.rerouted_us = std::min(context.rerouted_us, load.time_us());
  }
}

// The epochs for which the router has had traffic at `time_us`.
double LoadEstimator::compute_age(const RouterEstimate& router, int64_t time_us) const {
  return static_cast<double>(time_us - router.start_us) / static_cast<double>(timing_.epoch_us);
}

void LoadEstimator::add_interval(RouterEstimate& router, const pb::RouterLoad& load) const {
  if (load.hops().empty()) return;  // The prior applies until the first packet.
  if (!std::exchange(router.has_traffic, true)) router.start_us = router.time_us;
  const double begin_age = compute_age(router, router.time_us);
  const double end_age = compute_age(router, load.time_us());
  ReportInterval interval{end_age - begin_age, std::max(load.new_flow_weight(), 1.0)};
  router.has_estimates |= begin_age >= kWarmUpEpochs;
  if (!router.has_estimates) {
    interval.inherited_share =
        1 - interval.duration / (get_counted_duration(end_age) - get_counted_duration(begin_age));
  }
  const Epoch epoch = timing_.get_epoch(load.time_us());
  if (epoch > timing_.get_epoch(router.time_us)) close_epoch(router, epoch);
  for (auto& [hops, context] : router.contexts) {
    // The first interval of the traffic, and that of a reroute, mix two rates.
    add_context_counts(interval, begin_age > 0 && router.time_us >= context.rerouted_us, context);
  }
}

void LoadEstimator::close_epoch(RouterEstimate& router, Epoch new_epoch) const {
  for (auto& [hops, context] : router.contexts) {
    const double seen_count = std::exchange(context.open_continued_count, 0);
    if (has_seen_epoch_start(router, context)) {
      context.continued_count = seen_count;
      context.inherited_count = 0;
    }
    if (new_epoch == key_rotation_epoch_)
      context.inherited_count = std::max(context.continued_count, 0.0);
  }
}

void LoadEstimator::add_context_counts(const ReportInterval& interval, bool gives_rate,
                                       ContextEstimate& context) {
  const CumulativeCounts before = std::exchange(context.processed, context.reported);
  const double count = compute_increase(context.reported.flow_count, before.flow_count);
  const double reported_new_count =
      compute_increase(context.reported.new_flow_count, before.new_flow_count);

  // The flows that the router reports as new although they were in progress.
  double inherited_count = 0;
  if (interval.inherited_share) {
    inherited_count = reported_new_count * *interval.inherited_share;
  } else if (context.inherited_count > 0) {
    inherited_count = std::min(context.inherited_count,
                               context.new_flows.compute_excess(
                                   reported_new_count, interval.duration, interval.count_weight));
    context.inherited_count -= inherited_count;
  }

  const double new_count = reported_new_count - inherited_count;
  context.open_continued_count += count - new_count;
  if (!gives_rate) return;
  std::array<float, 3>& rates = context.earlier_rates;
  rates = {rates[1], rates[2], static_cast<float>(context.new_flows.get_rate())};
  context.new_flows.add_count(new_count, interval.duration, interval.count_weight);
  if (interval.inherited_share)
    context.continued_count = kAssumedActiveFlowRatio * context.new_flows.get_rate();
}

// True if the context has seen the continued flows of the open epoch from its start.
bool LoadEstimator::has_seen_epoch_start(const RouterEstimate& router,
                                         const ContextEstimate& context) const {
  const int64_t start_us = timing_.get_start_us(timing_.get_epoch(router.time_us));
  return context.rerouted_us <= start_us && router.start_us <= start_us;
}

void LoadEstimator::set_prior(std::span<const ContextLoad> loads) {
  for (const auto& [context, flow_count] : loads) {
    ContextEstimate& estimate =
        routers_[context.router].contexts[pack_hops(context.previous, context.next)];
    estimate.new_flows.reset_rate(flow_count / (1 + kAssumedActiveFlowRatio), kModelDuration);
    estimate.continued_count = estimate.inherited_count =
        flow_count - estimate.new_flows.get_rate();
  }
}

void LoadEstimator::apply_route_change(std::span<const ContextLoad> before,
                                       std::span<const ContextLoad> after) {
  const double active_flow_share = estimate_active_flow_share(list_measured_traffic());
  join_by_context(before, after, [&](const ContextLoad& former, const ContextLoad& load) {
    const auto& [context, model_count] = load;
    if (std::abs(model_count - former.flow_count) <= kRerouteThreshold * former.flow_count) return;
    RouterEstimate& router = routers_[context.router];
    ContextEstimate& estimate = router.contexts[pack_hops(context.previous, context.next)];

    // A loss is proportional, so that no estimate becomes negative.
    const double kept_share = model_count < former.flow_count ? model_count / former.flow_count : 1;
    const double gain = std::max(model_count - former.flow_count, 0.0);
    const double active_gain = active_flow_share * gain;
    // The feed is late, so the rate may have changed already. It moves only toward the model's.
    const double rate = estimate.new_flows.get_rate();
    const double shifted_rate = rate * kept_share + gain - active_gain;
    const double model_rate = (1 - active_flow_share) * model_count;
    estimate.new_flows.reset_rate(
        std::clamp(model_rate, std::min(rate, shifted_rate), std::max(rate, shifted_rate)),
        kModelDuration);
    estimate.continued_count = estimate.continued_count * kept_share + active_gain;
    estimate.inherited_count *= kept_share;
    if (is_router(context.previous) && is_router(context.next))
      estimate.inherited_count += active_gain;
    estimate.rerouted_us = router.time_us + 1;
  });
}

std::vector<TrafficEstimate> LoadEstimator::list_traffic() const {
  std::vector<TrafficEstimate> traffic = list_measured_traffic();
  reconcile_access_links(traffic);
  return traffic;
}

std::vector<TrafficEstimate> LoadEstimator::list_measured_traffic() const {
  std::vector<size_t> first_indexes = {0};
  for (const RouterEstimate& router : routers_)
    first_indexes.push_back(first_indexes.back() + router.contexts.size());
  std::vector<TrafficEstimate> traffic(first_indexes.back());
  run_pooled_tasks(routers_.size(), threads_, [&](size_t router, size_t /*thread*/) {
    size_t index = first_indexes[router];
    const double phase = static_cast<double>(routers_[router].time_us % timing_.epoch_us) /
                         static_cast<double>(timing_.epoch_us);
    for (const auto& [hops, context] : routers_[router].contexts) {
      // The later in the epoch, the more the seen count replaces the expected one.
      double unseen_count =
          (context.continued_count - context.open_continued_count) * (1 - phase * phase);
      double continued_count = context.open_continued_count + unseen_count;
      if (!has_seen_epoch_start(routers_[router], context)) {
        unseen_count = std::max(unseen_count, 0.0);
        continued_count = context.continued_count;
      }
      const Context key = unpack_hops(router, hops);
      double rate = context.new_flows.get_rate();
      // While routes converge, discards and loops come in bursts that end before any version could
      // act.
      if (key.next == kDiscardHop || (is_router(key.next) && key.next == key.previous)) {
        rate = std::min<double>(rate, 2 * std::ranges::min(context.earlier_rates));
      }
      traffic[index++] = {key, rate, continued_count, unseen_count};
    }
  });
  return traffic;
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
