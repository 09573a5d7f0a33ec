#include "controller/node/replanner.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "common/base/invariant.h"
#include "common/base/log.h"
#include "common/protocol/range_table.h"
#include "controller/estimation/context_join.h"
#include "controller/planner/large_flow_ranges.h"
#include "controller/planner/task_pool.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kInitialDeadlineUs = 10 * kSecondUs;
constexpr int64_t kFitsPerEpoch = 6;
// The time limit of each stage of a search. A repair is urgent, and a later search refines it.
constexpr int64_t kRepairStageUs = 125 * kMillisecondUs;
constexpr int64_t kDecisionStageUs = 250 * kMillisecondUs;
// A due search waits for link events up to these parts of an epoch.
constexpr int64_t kDeferralDivisor = 6;
constexpr int64_t kSurgeDeferralDivisor = 240;
// A gain below this share of the present loss is within the noise of the estimates.
constexpr double kMinRelativeGain = 0.01;
// The same for a plan whose whole cost is the risk of an overflow, which noise changes far more.
constexpr double kMinHeadroomGain = 0.1;
// Route changes are averaged over this many epochs to predict their future rate.
constexpr double kRerouteMemoryEpochCount = 4;
// The standard deviation of a table's future load, relative to that load. Surges and reroutes cause
// most of it, so it leaves room for them. Under a lasting overload, such room would cost flows.
constexpr double kForecastError = 0.2;
constexpr double kOverloadForecastError = 0.02;
// Under a lasting overload, a move in mid-epoch also lowers the bounds of the paths that it
// touches.
constexpr double kOverloadExtraRecordCost = 0.1;
// No move restores what the worst path has already lost in the open epoch, so a higher weight only
// misses more flows. See journal/worst-path-first.md.
constexpr double kOpenWorstPathWeight = 0.2;
// Each active version that moves ranges without a link event leaves less room for an urgent one.
constexpr double kCostFactorPerMove = 1.5;
// This much of a gain in the minimum coverage is noise, unless the gain reaches the cap.
constexpr double kMinCoverageNoise = 0.01;
// In the first epoch of an overload, a lossy plan for the next one must cut the loss to this share.
constexpr double kMaxRecentLossShare = 0.5;
// Up to this peak utilization, neither the moves nor the headroom of a plan justify keeping a gap.
constexpr double kAmpleUtilization = 0.7;
// Bounds the memory and the time for the removed paths of one epoch.
constexpr size_t kMaxFormerChangeCount = 48;

// Whether no other routes lie between the two. A feed that starts with the known links causes no
// change before its first event.
bool is_next_event(const pb::TopologyUpdate& previous, const pb::TopologyUpdate& next) {
  return next.event_count() ==
         (previous.incarnation() == next.incarnation() ? previous.event_count() : 0) + 1;
}

// In a small network, waking other threads takes longer than the work.
ThreadOptions choose_threads(const ControllerConfig& config) {
  constexpr RouterId kMinParallelRouterCount = 128;
  if (config.get_router_count() < kMinParallelRouterCount) return {};
  return {static_cast<size_t>(std::max(config.planner.thread_count, 1))};
}

// The active versions that move ranges although no link event has forced them to.
size_t count_optional_moves(const PlanRequest& request) {
  return std::ranges::count_if(
      std::span(request.versions).subspan(1), [](const VersionPointer& version) {
        const pb::VersionInfo& info = version->get_info();
        return info.moved_share() > 0 && info.cause() != get_cause_name(VersionCause::kTopology);
      });
}

// The share of all hops that differ between two routings of the same flows.
double compute_rerouted_share(std::span<const ContextLoad> before,
                              std::span<const ContextLoad> after) {
  double moved_count = 0;
  double total_count = 1;
  join_by_context(before, after, [&](const ContextLoad& former, const ContextLoad& load) {
    moved_count += std::max(load.flow_count - former.flow_count, 0.0);
    total_count += load.flow_count;
  });
  return moved_count / total_count;
}

// The former ranges of the routers whose fence ends while they are still unreachable.
RangeAssignment list_reinstated_ranges(const PlanRequest& request) {
  RangeAssignment ranges;
  for (const RouterId router : request.current->get_info().fenced_routers()) {
    if (request.modes[router] != RouterMode::kFrozen || request.fences.contains(router)) continue;
    std::ranges::move(decode_range_table(router, request.current->get_held_table(router)),
                      std::back_inserter(ranges));
  }
  return ranges;
}

// Keeps only the links of `known` if the planner cannot handle all of them.
void remove_excess_links(const Topology& known, Topology& topology) {
  try {
    ContextGraph::check_size(topology);
  } catch (const InputError& error) {
    const size_t removed_count = std::erase_if(topology.links, [&](const Link& link) {
      return known.find_link(link.source, link.target) == nullptr;
    });
    log_error("{}; planning without {} new links", error.what(), removed_count);
  }
}

}  // namespace

Replanner::Replanner(const ControllerConfig& config, DeadlineFactory start_deadline)
    : config_(config),
      start_deadline_(std::move(start_deadline)),
      planner_(config.planner, config.get_router_count(), config.edge_routers, config.demands),
      estimator_(config.timing, config.get_router_count(), !config.demands.empty(),
                 choose_threads(config)),
      held_ranges_(config.get_router_count(), choose_threads(config)),
      schedule_(config.timing),
      topology_(config.topology) {
  for (const uint32_t budget : config.record_budgets) tables_.push_back({.record_budget = budget});
}

void Replanner::add_observations(int64_t now_us, const RoutesPointer& routes,
                                 std::span<const LoadSample> samples) {
  forget_former_paths(now_us);
  if (!routes_) change_routes(now_us, routes);
  add_samples(now_us, samples);
  if (routes == routes_) return;
  if (config_.uses_standby) {
    for (const RoutesPointer& skipped : routes->skipped_routes) change_routes(now_us, skipped);
  }
  change_routes(now_us, routes);
}

void Replanner::add_samples(int64_t now_us, std::span<const LoadSample> samples) {
  const auto has_traffic = [](const LoadSample& sample) { return !sample.load.hops().empty(); };
  if (!traffic_start_us_ && std::ranges::any_of(samples, has_traffic)) traffic_start_us_ = now_us;
  const AdjacencyLists<const LoadSample*> lists(tables_.size(), [&](const auto& add) {
    for (const LoadSample& sample : samples) add(sample.router, &sample);
  });
  run_pooled_tasks(tables_.size(), choose_threads(config_), [&](size_t router, size_t) {
    for (const LoadSample* sample : lists[router])
      estimator_.add_load(sample->router, sample->incarnation, sample->load);
    if (!lists[router].empty()) tables_[router] = read_table_state(lists[router].back()->load);
  });
}

// Keeps those that a grant for the open epoch can reach.
void Replanner::forget_former_paths(int64_t now_us) {
  const Timing& timing = config_.timing;
  const int64_t latest_us = now_us + timing.epoch_us;  // Later times precede a clock step.
  if (routes_known_since_us_ > latest_us) routes_known_since_us_ = now_us;
  former_paths_.keep_changes(
      std::max(timing.get_start_us(timing.get_epoch(now_us)) - timing.get_guard_us(),
               routes_known_since_us_),
      latest_us);
}

void Replanner::change_routes(int64_t now_us, const RoutesPointer& routes) {
  const bool is_first = routes_ == nullptr;
  std::shared_ptr<const ContextGraph> former_graph;
  if (is_first || !is_next_event(routes_->update, routes->update) ||
      former_paths_.get_change_count() >= kMaxFormerChangeCount) {
    routes_known_since_us_ = now_us + config_.timing.get_guard_us();
    former_paths_ = {};
  } else if (config_.uses_standby && !config_.planner.allow_overlap) {
    former_graph = planner_.share_graph();
  }
  routes_ = routes;
  is_target_outdated_ = true;
  const std::vector<ContextLoad> before =
      is_first ? std::vector<ContextLoad>() : planner_.list_model_loads();
  const Topology known = topology_;
  for (Link& link : topology_.links) link.is_up = false;
  for (const Link& link : routes->topology.links) topology_.set_link(link);
  remove_excess_links(known, topology_);
  has_unplanned_links_ |= topology_.links.size() > known.links.size();
  planner_.set_topology(topology_);
  if (former_graph) former_paths_.add_route_change(*former_graph, planner_.get_graph(), now_us);
  const std::vector<ContextLoad> after = planner_.list_model_loads();
  if (is_first) return estimator_.set_prior(after);
  estimator_.apply_route_change(before, after);
  rerouted_share_ += compute_rerouted_share(before, after) / kRerouteMemoryEpochCount;
}

// A link that carries packets needs ranges, even if the feed has never named it.
void Replanner::add_observed_links(std::span<const TrafficEstimate> traffic) {
  if (std::exchange(observed_context_count_, traffic.size()) == traffic.size()) return;
  const Topology known = topology_;
  const auto add_link = [&](RouterId source, RouterId target) {
    if (std::max(source, target) < config_.get_router_count() && source != target &&
        topology_.find_link(source, target) == nullptr) {
      topology_.set_link({.source = source, .target = target, .is_up = false});
    }
  };
  for (const TrafficEstimate& entry : traffic) {
    add_link(entry.context.previous, entry.context.router);
    add_link(entry.context.router, entry.context.next);
  }
  remove_excess_links(known, topology_);
  if (topology_.links.size() == known.links.size()) return;
  has_unplanned_links_ = true;
  planner_.set_topology(topology_);
}

DeadlineCheck Replanner::start_deadline(int64_t duration_us) const {
  return start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck();
}

// A longer search would work on loads that a new report has replaced.
DeadlineCheck Replanner::start_stage(bool is_decision, const DeadlineCheck& is_preempted) const {
  DeadlineCheck is_expired = start_deadline(std::min(
      get_report_interval_us(config_.timing) / 2, is_decision ? kDecisionStageUs : kRepairStageUs));
  if (!is_expired || !is_preempted) return is_expired;
  return
      [is_expired = std::move(is_expired), is_preempted] { return is_preempted() || is_expired(); };
}

PlanInput Replanner::make_network(const PlanRequest& request,
                                  std::span<const TrafficEstimate> traffic) const {
  PlanInput network{topology_, config_.edge_routers, list_loads(traffic)};
  for (RouterId router = 0; router < tables_.size(); ++router) {
    network.routers.push_back(
        {static_cast<double>(tables_[router].record_budget), request.modes[router]});
  }
  return network;
}

Forecast Replanner::make_forecast(const PlanRequest& request,
                                  std::span<const TrafficEstimate> traffic,
                                  bool is_for_boundary) const {
  const bool is_overloaded = has_lasting_overload(request.now_us);
  Forecast forecast;
  if (is_for_boundary) {
    forecast = make_steady_forecast(make_network(request, traffic));
  } else {
    const int64_t grant_from_us =
        std::max(routes_known_since_us_, request.versions.back()->get_info().grant_from_us());
    forecast = forecast_tables({config_.timing, request.now_us, request.delivery_us, tables_,
                                traffic, held_ranges_.get_moves(), grant_from_us});
    forecast.extra_record_cost = is_overloaded ? kOverloadExtraRecordCost : kExtraRecordCost;
    forecast.worst_path_weight = kOpenWorstPathWeight;
  }
  // A rerouted flow is off its planned path until the next version arrives.
  const double delivery_share =
      static_cast<double>(request.delivery_us) / static_cast<double>(config_.timing.epoch_us);
  forecast.rerouted_flow_share = rerouted_share_ * delivery_share;
  forecast.relative_error =
      (is_overloaded ? kOverloadForecastError : kForecastError) * forecast.uncertain_share;
  return forecast;
}

SolveRequest Replanner::make_solve_request(const PlanRequest& request, const ControlInput& input,
                                           SolveSchedule::DueStep due) const {
  const bool is_last_solve = due.step == SolveSchedule::Step::kShortSolve;
  RangeAssignment start;
  join_by_context(
      std::span(request.target ? *request.target : input.current), std::span(input.current),
      [&](const ContextRanges& target, const ContextRanges& current) {
        const bool is_frozen = request.modes[target.context.router] == RouterMode::kFrozen;
        const ContextRanges& entry = is_frozen ? current : target;
        if (!entry.ranges.empty()) start.push_back(entry);
      });
  return {planner_.make_steady_input(input), std::move(start), due.duration_us,
          /*compares_alternatives=*/is_last_solve};
}

// A link event shifts the estimates by the traffic matrix, and must not wait for a fit.
void Replanner::maintain_model(int64_t now_us, const DeadlineCheck& has_newer_routes) {
  if (!traffic_start_us_ || !knows_loads(now_us) ||
      !has_elapsed(now_us, last_fit_us_, config_.timing.epoch_us / kFitsPerEpoch)) {
    return;
  }
  last_fit_us_ = now_us;
  planner_.fit_traffic(list_loads(estimator_.list_traffic()));
  planner_.prepare_search(has_newer_routes);
}

// A new leader takes what the plan was chosen for from its version, and so searches no sooner than
// its predecessor would have.
void Replanner::adopt_plan(const PlanRequest& request, std::span<const TrafficEstimate> traffic) {
  schedule_.skip_past_decision(request.now_us, request.delivery_us);
  const PlanInput network = make_network(request, traffic);
  const RangeAssignment& assignment = held_ranges_.get_assignment(request.current);
  PlanAssessment plan = planner_.assess_current_plan(
      {network, make_steady_forecast(network), assignment, assignment});
  assessed_coverage_ = plan.evaluation.total_coverage;
  const pb::VersionInfo& oldest = request.versions.front()->get_info();
  if (oldest.total_coverage() >= kFullCoverage && oldest.peak_utilization() > 0) {
    last_lossless_us_ = request.now_us;
  }
  plan.evaluation.min_coverage = request.current->get_info().min_coverage();
  plan.evaluation.total_coverage = request.current->get_info().total_coverage();
  trigger_.handle_search(plan, /*move_count=*/0, /*is_converged=*/true);
}

PlanResult Replanner::update_plan(const PlanRequest& request) {
  const std::vector<TrafficEstimate> traffic = estimator_.list_traffic();
  add_observed_links(traffic);
  const bool is_new_term = std::exchange(term_, request.term) != request.term;
  fences_.reset();
  modes_ = request.modes;
  if (!request.current) return plan_first_version(make_network(request, traffic));

  estimator_.set_key_rotation_epoch(request.current->get_info().hash_keys().next_key_epoch());
  held_ranges_.set_versions(request.versions);
  fences_.emplace(request.fences, *request.current, request.modes, planner_);
  if (is_new_term) adopt_plan(request, traffic);
  // A plan with fence candidates may be rejected, so it leaves the due step to the next request.
  const SolveSchedule::DueStep due =
      !request.has_fence_candidate() && knows_loads(request.now_us)
          ? schedule_.take_due_step(request.now_us, request.delivery_us)
          : SolveSchedule::DueStep();
  const bool is_decision_due = due.step == SolveSchedule::Step::kDecision;
  const bool is_for_boundary = is_decision_due || request.needs_boundary;
  const RangeAssignment& assignment = held_ranges_.get_assignment(request.current);
  RangeAssignment reinstated = list_reinstated_ranges(request);
  if (!reinstated.empty()) reinstated = unite_assignments(assignment, reinstated);
  ControlInput input{make_network(request, traffic),
                     make_forecast(request, traffic, is_for_boundary),
                     reinstated.empty() ? assignment : reinstated, held_ranges_.get_union(),
                     was_lossless_recently(request.now_us)};
  // A stopped router's loss lasts, so it repays a pattern plan.
  input.is_overload_recent &= std::ranges::none_of(request.fences, [](const auto& entry) {
    return entry.second.is_candidate && entry.second.is_stopped;
  });
  if (is_decision_due) input.target = request.target ? request.target.get() : &input.current;
  PlanResult result = choose_plan(request, input, is_decision_due);
  if (result.rejects_candidates) return result;
  if (request.needs_version && !result.tables) {
    if (const auto plan = fences_->return_ranges(input, assignment, result.evaluation.min_coverage))
      result = make_result(*plan, VersionCause::kRestore);
  }
  result.is_for_boundary = is_for_boundary;
  result.has_deferred_search = search_due_us_.has_value();
  if (due.duration_us > 0 && result.evaluation.min_coverage < kFullCoverage) {
    result.solve = make_solve_request(request, input, due);
    is_target_outdated_ = false;
  }
  if (request.needs_version && !result.tables) set_tables(assignment, result);
  if (!result.tables && result.evaluation.total_coverage < kFullCoverage &&
      has_elapsed(request.now_us, last_advice_us_, config_.timing.epoch_us)) {
    last_advice_us_ = request.now_us;
    result.advice_network = std::move(input.network);
  }
  return result;
}

PlanResult Replanner::plan_first_version(const PlanInput& network) {
  Planner planner(config_.planner);
  const SolveTimer timer = [this](double share) {
    return start_deadline(std::llround(share * kInitialDeadlineUs));
  };
  const RangeAssignment assignment = config_.demands.empty()
                                         ? planner_.plan_unknown_traffic(network)
                                         : planner.solve(network, timer).assignment;
  has_unplanned_links_ = false;
  const Forecast forecast = make_steady_forecast(network);
  return make_result(
      {assignment, planner_.assess_current_plan({network, forecast, assignment, assignment})},
      VersionCause::kInitial);
}

void Replanner::update_history(const PlanRequest& request, const PlanEvaluation& evaluation) {
  const auto elapsed_us = static_cast<double>(
      std::abs(request.now_us - std::exchange(last_update_us_, request.now_us)));
  const double elapsed_epochs = elapsed_us / static_cast<double>(config_.timing.epoch_us);
  rerouted_share_ *= std::exp(-elapsed_epochs / kRerouteMemoryEpochCount);
  assessed_coverage_ = evaluation.total_coverage;
  // The first reports give no rates yet, so every plan looks lossless then.
  const int64_t traffic_age_us =
      std::abs(request.now_us - traffic_start_us_.value_or(request.now_us));
  if (assessed_coverage_ >= kFullCoverage && traffic_age_us > config_.timing.epoch_us / 4) {
    last_lossless_us_ = request.now_us;
  }
  if (!traffic_start_us_ && evaluation.peak_utilization > 0) traffic_start_us_ = request.now_us;
}

bool Replanner::was_lossless_recently(int64_t now_us) const {
  return !has_elapsed(now_us, last_lossless_us_, config_.timing.epoch_us);
}

bool Replanner::has_lasting_overload(int64_t now_us) const {
  return assessed_coverage_ < kFullCoverage && !was_lossless_recently(now_us);
}

double Replanner::compute_version_cost(const PlanRequest& request,
                                       const PlanAssessment& current) const {
  const double cost = kVersionCost + kMinRelativeGain * current.get_flow_cost();
  return cost * std::pow(kCostFactorPerMove, count_optional_moves(request));
}

bool Replanner::pays_for_version(const PlanRequest& request, const ControlInput& input,
                                 const PlanImprovement& improvement) const {
  const PlanAssessment& current = improvement.current;
  const PlanAssessment& planned = improvement.plan.assessment;
  const bool is_boundary_decision = input.target != nullptr;
  if (is_boundary_decision && current.has_gap && !planned.has_gap &&
      planned.evaluation.peak_utilization <= kAmpleUtilization) {
    return true;
  }
  // Only a level plan can move enough flows within the first seconds of a surge.
  if (improvement.restores_levels && (current.has_gap || !planned.has_gap)) return true;
  // A recent surge may well end before the boundary, and the gaps of a plan for it would remain.
  if (is_boundary_decision && input.is_overload_recent && !planned.is_lossless() &&
      planned.get_flow_cost() > kMaxRecentLossShare * current.get_flow_cost()) {
    return false;
  }
  const double min_gain = std::max(compute_version_cost(request, current),
                                   current.is_lossless() ? kMinHeadroomGain * current.cost : 0);
  const double noise_gain = std::clamp(
      current.worst_path_cost - planned.worst_path_cost, 0.0,
      std::min(kMinCoverageNoise * input.forecast.worst_path_weight, planned.worst_path_cost));
  return planned.cost + min_gain + noise_gain < current.cost;
}

// Routers report at different times, and a rate needs two reports. A plan for the loads of only
// some routers would have to be undone.
bool Replanner::knows_loads(int64_t now_us) const {
  return !traffic_start_us_ ||
         has_elapsed(now_us, *traffic_start_us_, 2 * get_report_interval_us(config_.timing));
}

// A search that only the loads call for yields to link events, but not for ever.
bool Replanner::may_defer_search(int64_t now_us, bool is_due) {
  search_due_us_ = is_due ? std::optional(search_due_us_.value_or(now_us)) : std::nullopt;
  const int64_t timeout_us =
      config_.timing.epoch_us /
      (was_lossless_recently(now_us) ? kSurgeDeferralDivisor : kDeferralDivisor);
  return !has_elapsed(now_us, search_due_us_.value_or(now_us), timeout_us);
}

PlanResult Replanner::choose_plan(const PlanRequest& request, ControlInput& input,
                                  bool is_decision_due) {
  PlanAssessment current = planner_.assess_current_plan(input);
  update_history(request, current.evaluation);
  const bool has_new_owners = !request.may_keep_ranges || has_unplanned_links_;
  const bool needs_repair = current.needs_repair;
  const size_t move_count = count_optional_moves(request);
  const bool is_due = knows_loads(request.now_us) &&
                      current.cost > compute_version_cost(request, current) &&
                      trigger_.is_search_due(current, input.network, move_count);
  input.tries_level_plans = is_due && has_room_for_loss(current.evaluation, input.network);

  const bool is_required = has_new_owners || is_decision_due;
  const bool may_yield = !is_required && may_defer_search(request.now_us, is_due);
  const bool needs_search =
      is_required || (is_due && !(may_yield && (request.needs_version || needs_repair)));
  if (!needs_search && !needs_repair) return {.evaluation = std::move(current.evaluation)};

  const DeadlineCheck is_preempted =
      may_yield && needs_search ? request.has_newer_routes : DeadlineCheck();
  input.is_preempted = is_preempted;
  PlanImprovement improvement =
      needs_search
          ? planner_.improve_plan(input, [&] { return start_stage(is_decision_due, is_preempted); })
          : PlanImprovement{planner_.remove_overlaps(input), current};
  input.is_preempted = {};
  current = improvement.current;
  if (needs_search) last_fit_us_ = request.now_us;
  if (is_preempted && is_preempted()) return {.evaluation = std::move(current.evaluation)};
  const bool is_accepted =
      has_new_owners || needs_repair || pays_for_version(request, input, improvement);
  const VersionCause cause = has_unplanned_links_ || !needs_search ? VersionCause::kTopology
                             : current.has_overflow                ? VersionCause::kLoad
                                                                   : VersionCause::kImprovement;
  std::optional<AssessedPlan> fenced_plan;
  if (request.has_fence_candidate()) {
    fenced_plan =
        fences_->settle_candidates(input, improvement, [&] { return start_stage(false, {}); });
    if (!fenced_plan) return {.rejects_candidates = true};
  } else if (is_accepted) {
    fenced_plan = fences_->return_ranges(input, improvement.plan.assignment,
                                         improvement.plan.assessment.evaluation.min_coverage);
  }
  PlanResult result = is_accepted
                          ? make_result(fenced_plan ? *fenced_plan : improvement.plan, cause)
                          : PlanResult{.evaluation = current.evaluation};
  if (needs_search) {
    search_due_us_.reset();
    const PlanAssessment& chosen = is_accepted ? improvement.plan.assessment : current;
    // One stage of a search may not suffice to adapt a target to other routes or loads.
    const bool is_converged = improvement.is_converged && !(is_decision_due && is_target_outdated_);
    trigger_.handle_search(chosen, is_accepted ? 0 : move_count,
                           chosen.is_lossless() || is_converged || !is_accepted);
    is_target_outdated_ |= is_accepted;
  }
  has_unplanned_links_ = false;
  return result;
}

PlanResult Replanner::make_result(const AssessedPlan& plan, VersionCause cause) {
  CHECK_INVARIANT(!plan.assessment.needs_repair,
                  "the ranges of a plan with cause {} overlap on a planned path",
                  get_cause_name(cause));
  PlanResult result{.move_cause = cause,
                    .moved_share = plan.assessment.moved_share,
                    .evaluation = plan.assessment.evaluation};
  set_tables(plan.assignment, result);
  return result;
}

void Replanner::set_tables(const RangeAssignment& assignment, PlanResult& result) {
  pb::RangeTables tables =
      encode_assignment(assignment, config_.get_router_count(), planner_.get_graph().get_threads());
  if (fences_) {
    fences_->add_former_tables(assignment, tables);
    result.unreplaced_routers =
        fences_->list_unreplaced_routers(assignment, result.evaluation.min_coverage, topology_);
  }
  *tables.mutable_routes() = routes_->update;
  result.earliest_grant_us = routes_known_since_us_;
  const RangeAssignment overlaps =
      former_paths_.find_overlaps(planner_.get_graph(), planner_.index_plan(assignment));
  if (!overlaps.empty()) {
    *tables.mutable_ungranted_tables() =
        std::move(*encode_assignment(overlaps, config_.get_router_count()).mutable_routers());
  }
  const RangeAssignment large_flow_ranges =
      result.evaluation.min_coverage >= kFullCoverage
          ? RangeAssignment()
          : assign_large_flow_ranges(planner_.get_graph(), assignment, modes_);
  if (!large_flow_ranges.empty()) {
    *tables.mutable_large_flow_tables() = std::move(
        *encode_assignment(large_flow_ranges, config_.get_router_count()).mutable_routers());
  }
  result.compressed_tables = compress_tables(tables, config_.planner.thread_count);
  result.tables = std::move(tables);
}

}  // namespace flowstitch::controller
