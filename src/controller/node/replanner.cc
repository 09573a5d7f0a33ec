#include "controller/node/replanner.h"

#include <utility>

#include "common/base/log.h"
#include "common/protocol/range_table.h"
#include "controller/estimation/demand_model.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kInitialDeadlineUs = 10 * kSecondUs;
constexpr int64_t kDeadlineUs = 400 * kMillisecondUs;
constexpr int64_t kRoutineSolvesPerEpoch = 4;
constexpr double kCoverageTolerance = 1e-6;
// Load is steady if no router's traffic changes by more than this share in an epoch.
constexpr double kSteadyLoadChange = 0.15;

// A release takes effect retroactively, from about the cutover time.
int64_t estimate_next_release_us(const PlanRequest& request) {
  return request.now_us + request.delivery_us;
}

RangeAssignment decode_assignment(const Version& version, RouterId router_count) {
  RangeAssignment assignment;
  for (RouterId router = 0; router < router_count; ++router) {
    std::ranges::move(decode_range_table(router, version.get_table(router)),
                      std::back_inserter(assignment));
  }
  return assignment;
}

pb::RangeTables encode_assignment(const RangeAssignment& assignment, RouterId router_count) {
  pb::RangeTables tables;
  for (RouterId router = 0; router < router_count; ++router) {
    *tables.add_routers() = encode_range_table(std::ranges::equal_range(
        assignment, router, {}, [](const ContextRanges& entry) { return entry.context.router; }));
  }
  return tables;
}

}  // namespace

Replanner::Replanner(const ControllerConfig& config, DeadlineFactory start_deadline)
    : config_(config),
      start_deadline_(std::move(start_deadline)),
      planner_(config.planner),
      estimator_(config.timing, config.get_router_count(), !config.demands.empty()),
      prior_demands_(make_prior_demands(config)) {
  for (const uint32_t budget : config.record_budgets) tables_.push_back({.record_budget = budget});
}

void Replanner::add_observations(const RoutesPointer& routes, std::span<const LoadSample> samples) {
  for (const auto& [router, incarnation, load] : samples) {
    if (!routes_ || load.time_us() > routes->update.last_event_us()) change_routes(routes);
    estimator_.add_load(router, incarnation, load);
    tables_[router] = {load.time_us(), load.record_count(), load.record_budget(),
                       load.retained_share()};
  }
  change_routes(routes);
}

void Replanner::change_routes(const RoutesPointer& routes) {
  if (routes == routes_) return;
  std::vector<Demand> demands = prior_demands_;
  std::vector<ContextLoad> before;
  if (routes_) {
    demands = fit_demands(std::move(demands), list_loads(estimator_.list_traffic()),
                          config_.get_router_count());
    before = planner_.compute_context_loads(routes_->topology, demands);
  }
  routes_ = routes;
  estimator_.apply_model_change(routes->update.last_event_us(), before,
                                planner_.compute_context_loads(routes_->topology, demands));
}

const RangeAssignment& Replanner::get_assignment(const VersionPointer& version) {
  const auto [entry, is_new] = assignments_.try_emplace(version);
  if (is_new && version) entry->second = decode_assignment(*version, config_.get_router_count());
  return entry->second;
}

DeadlineCheck Replanner::start_deadline(int64_t duration_us) const {
  return start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck();
}

PlanInput Replanner::make_input(const PlanRequest& request) const {
  const Timing& timing = config_.timing;
  const auto get_epoch_share = [&](int64_t duration_us) {
    return std::max(0.0, static_cast<double>(duration_us) / static_cast<double>(timing.epoch_us));
  };
  PlanInput input{.topology = routes_->topology,
                  .edge_routers = config_.edge_routers,
                  .loads = list_loads(traffic_)};
  for (RouterId router = 0; router < tables_.size(); ++router) {
    input.routers.push_back({.record_budget = static_cast<double>(tables_[router].record_budget),
                             .mode = request.modes[router]});
  }
  if (!request.current) return input;
  const int64_t end_us = timing.get_end_us(timing.get_epoch(request.now_us));
  input.remaining_epoch_share = get_epoch_share(end_us - estimate_next_release_us(request));
  // A new owner also records the new flows that arrive before the release.
  input.rerecorded_flow_share =
      estimate_rerecorded_flow_share(end_us - timing.epoch_us, tables_, traffic_) +
      get_epoch_share(request.delivery_us);
  input.is_load_transient = true;
  return input;
}

// Sets the used record counts of `input` such that the planner's simpler forecast for `assignment`
// agrees with forecast_record_counts().
PlanQuality Replanner::forecast_quality(const PlanRequest& request,
                                        const RangeAssignment& assignment,
                                        const PlanEvaluation& evaluation, int64_t release_us,
                                        PlanInput& input) {
  const std::vector<double> counts =
      forecast_record_counts({config_.timing, request.now_us, tables_, traffic_,
                              get_assignment(request.oldest), assignment, release_us});
  for (size_t router = 0; router < counts.size(); ++router) {
    input.routers[router].used_record_count = std::max(
        counts[router] - input.remaining_epoch_share * evaluation.router_loads[router], 0.0);
  }
  return {input, evaluation};
}

// True at most once per epoch, at the last time from which a rollout ends within that epoch.
bool Replanner::detect_steady_epoch(const PlanRequest& request, const PlanInput& input) {
  const Epoch epoch = config_.timing.get_epoch(request.now_us + 2 * request.delivery_us);
  if (std::exchange(compared_epoch_, std::max(compared_epoch_, epoch)) >= epoch) return false;
  std::vector<double> counts(tables_.size());
  for (const ContextLoad& load : input.loads) counts[load.context.router] += load.flow_count;
  const std::vector<double> previous_counts = std::exchange(compared_flow_counts_, counts);
  for (size_t router = 0; router < previous_counts.size(); ++router) {
    const double scale = std::max(counts[router], input.routers[router].record_budget);
    if (std::abs(counts[router] - previous_counts[router]) > kSteadyLoadChange * scale)
      return false;
  }
  return !previous_counts.empty();
}

PlanResult Replanner::update_plan(const PlanRequest& request) {
  std::erase_if(assignments_, [&](const auto& entry) {
    return entry.first != request.current && entry.first != request.oldest;
  });
  traffic_ = estimator_.list_traffic();
  const PlanInput input = make_input(request);
  PlanResult result = review_plan(request, input);
  if (result.tables && result.evaluation.has_overlap && !config_.planner.allow_overlap) {
    log_error("discarding a plan whose ranges overlap on a path");
    result.tables.reset();
  }
  if (result.tables) {
    *result.tables->mutable_routes() = routes_->update;
    result.compressed_tables = compress_tables(*result.tables);
  }
  diagnose_budgets(request.now_us, input, result);
  return result;
}

PlanResult Replanner::review_plan(const PlanRequest& request, PlanInput input) {
  PlanResult result;
  if (!request.current) {
    improve_plan(request, std::move(input), {}, /*is_forced=*/true, result);
    return result;
  }
  const pb::VersionInfo& info = request.current->get_info();
  estimator_.set_key_rotation_epoch(info.hash_keys().next_key_epoch());
  const RangeAssignment& current = get_assignment(request.current);
  result.evaluation = planner_.evaluate(input, current);
  // Most route changes need no move, because a plan has ranges for the detours too.
  const bool is_still_valid =
      request.may_keep_ranges && !result.evaluation.has_overlap &&
      result.evaluation.min_coverage >= info.min_coverage() - kCoverageTolerance;
  const bool is_forced = request.needs_version && !is_still_valid;
  if (is_forced && request.fallback) {
    // Its owners still have records for most flows in progress, so a return costs few slots.
    PlanRequest fallback_request = request;
    fallback_request.current = std::exchange(fallback_request.fallback, nullptr);
    result = review_plan(fallback_request, std::move(input));
    result.changes_ranges = true;
    return result;
  }

  const PlanQuality quality =
      forecast_quality(request, current, result.evaluation, info.cutover_us(), input);
  input.is_load_transient = !detect_steady_epoch(request, input);
  const int64_t routine_interval_us = config_.timing.epoch_us / kRoutineSolvesPerEpoch;
  if (is_forced || !input.is_load_transient || has_deteriorated(quality, last_solved_quality_) ||
      has_elapsed(request.now_us, last_solve_us_, routine_interval_us)) {
    improve_plan(request, std::move(input), quality, is_forced, result);
  } else if (quality.overflow_risk < last_solved_quality_.overflow_risk) {
    last_solved_quality_ = quality;
  }
  if (request.needs_version && !result.tables) result.tables = request.current->tables;
  return result;
}

void Replanner::improve_plan(const PlanRequest& request, PlanInput input,
                             const PlanQuality& quality, bool is_forced, PlanResult& result) {
  const int64_t deadline_us = request.current ? kDeadlineUs : kInitialDeadlineUs;
  Plan plan = planner_.solve(input, get_assignment(request.current), start_deadline(deadline_us),
                             start_deadline(deadline_us / 2));
  const PlanQuality candidate = forecast_quality(request, plan.assignment, plan.evaluation,
                                                 estimate_next_release_us(request), input);
  result.answers_overload = relieves_overload(candidate, quality);
  result.changes_ranges = is_forced || result.answers_overload ||
                          improves_steady_state(candidate, quality, config_.planner);
  last_solve_us_ = request.now_us;
  last_solved_quality_ = result.changes_ranges ? candidate : quality;
  limiting_routers_ = std::move(plan.limiting_routers);
  if (quality.overflow_risk > 0) {
    log_info(
        "{} a plan {:.1f} s into the epoch: fullest table {:.3f} ({}) -> {:.3f} ({}), loss in this "
        "epoch {:.3f}% -> {:.3f}%, at these rates {:.3f}% -> {:.3f}%",
        result.changes_ranges ? "accepted" : "rejected",
        convert_to_seconds(request.now_us % config_.timing.epoch_us), quality.peak_utilization,
        config_.topology.router_names[quality.fullest_router], candidate.peak_utilization,
        config_.topology.router_names[candidate.fullest_router], 100 * quality.open_loss,
        100 * candidate.open_loss, 100 * quality.steady_loss, 100 * candidate.steady_loss);
  }
  if (!result.changes_ranges) return;
  result.tables = encode_assignment(plan.assignment, config_.get_router_count());
  result.moved_share = plan.moved_share;
  result.evaluation = std::move(plan.evaluation);
}

void Replanner::diagnose_budgets(int64_t now_us, const PlanInput& input, PlanResult& result) {
  if (limiting_routers_.empty()) {
    needed_budgets_.clear();
  } else if (!result.tables && last_solve_us_ != now_us &&
             has_elapsed(now_us, last_diagnosis_us_, config_.timing.epoch_us)) {
    last_diagnosis_us_ = now_us;
    needed_budgets_ = planner_.compute_full_coverage_budgets(input, start_deadline(kDeadlineUs));
  }
  result.limiting_routers = limiting_routers_;
  result.needed_budgets = needed_budgets_;
}

}  // namespace flowstitch::controller
