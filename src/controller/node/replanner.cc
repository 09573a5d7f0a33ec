#include "controller/node/replanner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.h"
#include "common/base/log.h"
#include "controller/estimation/context_join.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kInitialDeadlineUs = 10 * kSecondUs;
constexpr int64_t kRoutineSolvesPerEpoch = 12;
// A gain below this share of the present loss is within the noise of the estimates.
constexpr double kMinRelativeGain = 0.005;
// The same for a plan whose whole cost is the risk of an overflow, which noise changes far more.
constexpr double kMinHeadroomGain = 0.1;
// Route changes are averaged over this many epochs to predict their future rate.
constexpr double kRerouteMemoryEpochCount = 4;
// A former owner keeps large flows, and those that have had no packet since the move.
constexpr double kEvictableShare = 0.7;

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

}  // namespace

Replanner::Replanner(const ControllerConfig& config, DeadlineFactory start_deadline)
    : config_(config),
      start_deadline_(std::move(start_deadline)),
      planner_(config.planner, config.get_router_count(), config.edge_routers, config.demands),
      estimator_(config.timing, config.get_router_count(), !config.demands.empty()),
      held_ranges_(config.get_router_count()),
      topology_(config.topology) {
  for (const uint32_t budget : config.record_budgets) tables_.push_back({.record_budget = budget});
  if (config.uses_address_classes) class_learner_.emplace(config);
}

void Replanner::add_observations(const RoutesPointer& routes, std::span<const LoadSample> samples) {
  if (!routes_) change_routes(routes);
  for (const auto& [router, incarnation, load] : samples) {
    estimator_.add_load(router, incarnation, load);
    if (class_learner_) class_learner_->add_load(router, load);
    tables_[router] = {load.time_us(), load.record_count(), load.record_budget(),
                       load.retained_share()};
  }
  if (routes != routes_) change_routes(routes);
}

void Replanner::change_routes(const RoutesPointer& routes) {
  const bool is_first = std::exchange(routes_, routes) == nullptr;
  std::vector<ContextLoad> before;
  if (!is_first) {
    // Routes have begun to change already, so an earlier fit is better, if there is one.
    if (!std::exchange(has_recent_fit_, false))
      planner_.fit_traffic(list_loads(estimator_.list_traffic()));
    before = planner_.list_model_loads();
  }
  const size_t link_count = topology_.links.size();
  for (Link& link : topology_.links) link.is_up = false;
  for (const Link& link : routes->topology.links) topology_.set_link(link);
  has_unplanned_links_ |= topology_.links.size() > link_count;
  planner_.set_topology(topology_);
  const std::vector<ContextLoad> after = planner_.list_model_loads();
  if (is_first) return estimator_.set_prior(after);
  estimator_.apply_route_change(before, after);
  rerouted_share_ += compute_rerouted_share(before, after) / kRerouteMemoryEpochCount;
}

// A link that carries packets needs ranges, even if the feed has never named it.
void Replanner::add_observed_links(std::span<const TrafficEstimate> traffic) {
  if (std::exchange(observed_context_count_, traffic.size()) == traffic.size()) return;
  const size_t link_count = topology_.links.size();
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
  if (topology_.links.size() == link_count) return;
  has_unplanned_links_ = true;
  planner_.set_topology(topology_);
}

DeadlineCheck Replanner::start_deadline(int64_t duration_us) const {
  return start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck();
}

// A solve has two main stages. A longer one would work on loads that a new report has replaced.
DeadlineCheck Replanner::start_stage() const {
  return start_deadline(get_report_interval_us(config_.timing) / 2);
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
                                  std::span<const TrafficEstimate> traffic) const {
  // Eviction loses some flows, so only a plan for a lasting overload counts on it.
  const bool is_overloaded = planner_.has_lossy_result() && !was_lossless_recently(request.now_us);
  const double evictable_share = is_overloaded ? kEvictableShare : 0;
  Forecast forecast = forecast_tables({config_.timing, request.now_us, request.delivery_us, tables_,
                                       traffic, held_ranges_.get_moves(), evictable_share});
  // A rerouted flow is off its planned path until the next version arrives.
  const double delivery_share =
      static_cast<double>(request.delivery_us) / static_cast<double>(config_.timing.epoch_us);
  forecast.rerouted_flow_share = rerouted_share_ * delivery_share;
  forecast.relative_error = kForecastError;
  return forecast;
}

PlanResult Replanner::update_plan(const PlanRequest& request) {
  const std::vector<TrafficEstimate> traffic = estimator_.list_traffic();
  add_observed_links(traffic);
  if (request.has_classes) return update_class_plan(request, traffic);
  if (!request.current) return plan_first_version(make_network(request, traffic));

  estimator_.set_key_rotation_epoch(request.current->get_info().hash_keys().next_key_epoch());
  held_ranges_.set_versions(request.versions);
  const ControlInput input{make_network(request, traffic), make_forecast(request, traffic),
                           held_ranges_.get_assignment(request.current), held_ranges_.get_union(),
                           was_lossless_recently(request.now_us)};
  PlanResult result = choose_plan(request, input);
  if (request.needs_version && !result.tables && !overlap_start_us_)
    set_tables(request.current->tables, result);
  if (!result.tables) update_budget_advice(request.now_us, input.network, result.evaluation);
  result.needed_budgets = needed_budgets_;
  return result;
}

PlanResult Replanner::update_class_plan(const PlanRequest& request,
                                        std::span<const TrafficEstimate> traffic) {
  class_planner_.set_topology(topology_, config_.edge_routers,
                              class_learner_->get_router_classes());
  ClassInput input{make_network(request, traffic)};
  for (const TrafficEstimate& entry : traffic)
    input.shares.push_back(class_learner_->get_shares(entry.context));
  if (request.current) {
    estimator_.set_key_rotation_epoch(request.current->get_info().hash_keys().next_key_epoch());
    input.current = class_planner_.decode_levels(*request.current);
  }
  const std::vector<VersionMove> moves = class_planner_.list_moves(input, request.versions);
  input.forecast = input.current ? forecast_tables({config_.timing, request.now_us,
                                                    request.delivery_us, tables_, traffic, moves})
                                 : make_steady_forecast(input.network);
  input.forecast.relative_error = kForecastError;

  PlanResult result{.class_table = class_learner_->build_due_table(request.now_us)};
  PlanAssessment current;
  if (input.current) {
    current = class_planner_.assess_levels(input, *input.current);
    update_history(request, current.evaluation);
    least_cost_ = std::min(least_cost_, current.cost);
    result.evaluation = current.evaluation;
  }
  const bool must_change =
      !input.current || !request.may_keep_ranges || current.evaluation.has_overlap;
  if (must_change || is_solve_due(request, current.cost)) {
    const ClassLevels levels = class_planner_.improve_levels(input, [this] {
      return start_deadline(get_report_interval_us(config_.timing) / int64_t{kClassCount});
    });
    PlanAssessment plan = class_planner_.assess_levels(input, levels);
    const bool is_accepted =
        must_change || current.cost - plan.cost >
                           std::max(compute_version_cost(request),
                                    current.has_overflow ? 0 : kMinHeadroomGain * current.cost);
    last_solve_us_ = request.now_us;
    least_cost_ = is_accepted ? plan.cost : current.cost;
    is_converged_ = !is_accepted || !plan.has_overflow;
    if (is_accepted) {
      result.move_cause = current.has_overflow ? VersionCause::kLoad : VersionCause::kImprovement;
      result.moved_share = plan.moved_share;
      result.evaluation = std::move(plan.evaluation);
      set_tables(class_planner_.encode_levels(input.network, levels), result);
    }
  }
  if (request.needs_version && !result.tables) set_tables(request.current->tables, result);
  return result;
}

PlanResult Replanner::plan_first_version(const PlanInput& network) {
  Planner planner(config_.planner);
  const RangeAssignment assignment =
      config_.demands.empty() ? planner_.plan_unknown_traffic(network)
                              : planner
                                    .solve(network, start_deadline(kInitialDeadlineUs / 2),
                                           start_deadline(kInitialDeadlineUs))
                                    .assignment;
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
  if (!evaluation.has_overlap || config_.planner.allow_overlap) {
    overlap_start_us_.reset();
  } else if (!overlap_start_us_) {
    overlap_start_us_ = request.now_us;
  }
}

bool Replanner::was_lossless_recently(int64_t now_us) const {
  return !has_elapsed(now_us, last_lossless_us_, config_.timing.epoch_us);
}

// Each unreleased move leaves less room for an urgent one, so the cost doubles with each.
double Replanner::compute_version_cost(const PlanRequest& request) const {
  const double cost = kVersionCost + kMinRelativeGain * (1 - assessed_coverage_);
  const auto is_move = [](const VersionPointer& version) {
    return version->get_info().moved_share() > 0;
  };
  const auto move_count = std::ranges::count_if(std::span(request.versions).subspan(1), is_move);
  return std::ldexp(cost, static_cast<int>(move_count));
}

bool Replanner::is_solve_due(const PlanRequest& request, double current_cost) const {
  const double version_cost = compute_version_cost(request);
  if (current_cost <= version_cost) return false;
  // Routers report at different times, and a rate needs two reports. A plan for the loads of only
  // some routers would have to be undone.
  const int64_t startup_us = 2 * get_report_interval_us(config_.timing);
  if (traffic_start_us_ && !has_elapsed(request.now_us, *traffic_start_us_, startup_us)) {
    return false;
  }
  return !is_converged_ || current_cost > least_cost_ + version_cost ||
         has_elapsed(request.now_us, last_solve_us_,
                     config_.timing.epoch_us / kRoutineSolvesPerEpoch);
}

PlanResult Replanner::choose_plan(const PlanRequest& request, const ControlInput& input) {
  PlanAssessment current = planner_.assess_current_plan(input);
  update_history(request, current.evaluation);
  // Duplicates often cost fewer flows than their repair, and most links return within seconds.
  const bool is_repair_due =
      overlap_start_us_ && (!request.may_defer || has_elapsed(request.now_us, *overlap_start_us_,
                                                              config_.timing.epoch_us / 2));
  const bool must_change = !request.may_keep_ranges || has_unplanned_links_ || is_repair_due;
  least_cost_ = std::min(least_cost_, current.cost);
  if (!must_change && !is_solve_due(request, current.cost))
    return {.evaluation = std::move(current.evaluation)};

  PlanImprovement improvement = planner_.improve_plan(input, [this] { return start_stage(); });
  current = std::move(improvement.current);
  const double cost = improvement.plan.assessment.cost;
  const bool is_lossless = !current.has_overflow && current.evaluation.min_coverage >= 1;
  const double min_gain =
      std::max(compute_version_cost(request), is_lossless ? kMinHeadroomGain * current.cost : 0);
  const bool is_accepted = must_change || cost + min_gain < current.cost;
  last_solve_us_ = request.now_us;
  least_cost_ = is_accepted ? cost : current.cost;
  is_converged_ = improvement.is_converged;
  has_recent_fit_ = true;
  if (!is_accepted) return {.evaluation = std::move(current.evaluation)};
  overlap_start_us_.reset();
  if (std::exchange(has_unplanned_links_, false))
    return make_result(improvement.plan, VersionCause::kTopology);
  return make_result(improvement.plan,
                     current.has_overflow ? VersionCause::kLoad : VersionCause::kImprovement);
}

PlanResult Replanner::make_result(const AssessedPlan& plan, VersionCause cause) const {
  CHECK_INVARIANT(!plan.assessment.evaluation.has_overlap || config_.planner.allow_overlap,
                  "the ranges of a plan with cause {} overlap on a planned path",
                  get_cause_name(cause));
  PlanResult result{.move_cause = cause,
                    .moved_share = plan.assessment.moved_share,
                    .evaluation = plan.assessment.evaluation};
  set_tables(encode_assignment(plan.assignment, config_.get_router_count()), result);
  return result;
}

void Replanner::set_tables(pb::RangeTables tables, PlanResult& result) const {
  *tables.mutable_routes() = routes_->update;
  result.compressed_tables = compress_tables(tables);
  result.tables = std::move(tables);
}

void Replanner::update_budget_advice(int64_t now_us, const PlanInput& network,
                                     const PlanEvaluation& evaluation) {
  if (evaluation.total_coverage >= kFullCoverage) {
    needed_budgets_.clear();
  } else if (has_elapsed(now_us, last_advice_us_, config_.timing.epoch_us)) {
    last_advice_us_ = now_us;
    needed_budgets_ =
        Planner(config_.planner).compute_full_coverage_budgets(network, start_stage());
  }
}

}  // namespace flowstitch::controller
