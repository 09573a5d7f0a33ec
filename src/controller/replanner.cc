#include "controller/replanner.h"

#include "controller/demand_model.h"
#include "protocol/control.h"
#include "protocol/range_table.h"

namespace flowstitch {
namespace {

constexpr double kOverloadUtilization = 0.92;
constexpr double kMinUtilizationGain = 0.04;
constexpr double kMinCoverageGain = 0.002;
constexpr double kFullCoverage = 1 - 1e-6;
constexpr int64_t kInitialDeadlineUs = 10 * kSecondUs;
constexpr int64_t kDeadlineUs = 600 * kMillisecondUs;
constexpr int64_t kImprovementsPerEpoch = 4;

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

double get_peak(const PlanEvaluation& evaluation) {
  return std::max(evaluation.peak_utilization, evaluation.peak_open_epoch_utilization);
}

}  // namespace

Replanner::Replanner(const ControllerConfig& config, DeadlineFactory start_deadline)
    : config_(config),
      start_deadline_(std::move(start_deadline)),
      planner_(config.planner),
      estimator_(config.timing, config.get_router_count()),
      prior_demands_(make_prior_demands(config)),
      table_loads_(config.get_router_count()) {
  for (RouterId router = 0; router < table_loads_.size(); ++router) {
    table_loads_[router].set_record_budget(config.record_budgets[router]);
  }
}

void Replanner::add_observations(const RoutesPointer& routes, std::span<const LoadSample> samples) {
  for (const auto& [router, incarnation, load] : samples) {
    if (!routes_ || load.time_us() > routes->update.last_event_us()) change_routes(routes);
    estimator_.add_load(router, incarnation, load);
    table_loads_[router].set_time_us(load.time_us());
    table_loads_[router].set_record_count(load.record_count());
    table_loads_[router].set_record_budget(load.record_budget());
  }
  change_routes(routes);
}

void Replanner::change_routes(const RoutesPointer& routes) {
  if (routes == routes_) return;
  std::vector<Demand> demands = prior_demands_;
  std::vector<ContextLoad> before;
  if (routes_) {
    demands = fit_demands(std::move(demands), estimator_.get_loads(), config_.get_router_count());
    before = planner_.compute_context_loads(routes_->topology, demands);
  }
  routes_ = routes;
  estimator_.apply_model_change(routes->update.last_event_us(), before,
                                planner_.compute_context_loads(routes_->topology, demands));
}

PlanInput Replanner::make_input(const PlanRequest& request) const {
  const Timing& timing = config_.timing;
  const Epoch epoch = timing.get_epoch(request.now_us);
  PlanInput input{
      .topology = routes_->topology,
      .edge_routers = config_.edge_routers,
      .loads = estimator_.get_loads(),
      .remaining_epoch_share = static_cast<double>(timing.get_end_us(epoch) - request.now_us) /
                               static_cast<double>(timing.epoch_us),
      .is_load_transient = true};
  for (RouterId router = 0; router < table_loads_.size(); ++router) {
    const pb::RouterLoad& load = table_loads_[router];
    const bool is_open = timing.get_epoch(load.time_us()) == epoch;
    input.routers.push_back({static_cast<double>(load.record_budget()),
                             is_open ? load.record_count() : 0.0, request.modes[router]});
  }
  return input;
}

DeadlineCheck Replanner::start_deadline(int64_t duration_us) const {
  return start_deadline_ ? start_deadline_(duration_us) : DeadlineCheck();
}

PlanResult Replanner::update_plan(const PlanRequest& request) {
  const PlanInput input = make_input(request);
  const RangeAssignment current =
      request.current ? decode_assignment(*request.current, config_.get_router_count())
                      : RangeAssignment();
  PlanResult result;
  if (!request.is_required) result.evaluation = planner_.evaluate(input, current);
  const PlanEvaluation& before = result.evaluation;
  const bool is_overloaded = get_peak(before) > kOverloadUtilization;
  const bool may_improve =
      before.min_coverage < kFullCoverage &&
      has_elapsed(request.now_us, last_solve_us_, config_.timing.epoch_us / kImprovementsPerEpoch);

  if (request.is_required || (!request.is_rolling_out && (is_overloaded || may_improve))) {
    last_solve_us_ = request.now_us;
    Plan plan = planner_.solve(input, current,
                               start_deadline(request.current ? kDeadlineUs : kInitialDeadlineUs));
    limiting_routers_ = std::move(plan.limiting_routers);
    result.answers_overload =
        is_overloaded && get_peak(plan.evaluation) < get_peak(before) - kMinUtilizationGain;
    if (request.is_required || result.answers_overload ||
        plan.evaluation.total_coverage > before.total_coverage + kMinCoverageGain ||
        (before.min_coverage < kFullCoverage && plan.evaluation.min_coverage >= kFullCoverage)) {
      result.tables = encode_assignment(plan.assignment, config_.get_router_count());
      *result.tables->mutable_routes() = routes_->update;
      result.compressed_tables = compress_tables(*result.tables);
      result.moved_share = plan.moved_share;
      result.evaluation = std::move(plan.evaluation);
    }
  }

  if (result.evaluation.min_coverage >= kFullCoverage) {
    limiting_routers_.clear();
    needed_budgets_.clear();
  } else if (!result.tables &&
             has_elapsed(request.now_us, last_diagnosis_us_, config_.timing.epoch_us)) {
    last_diagnosis_us_ = request.now_us;
    needed_budgets_ = planner_.compute_full_coverage_budgets(input, start_deadline(kDeadlineUs));
  }
  result.limiting_routers = limiting_routers_;
  result.needed_budgets = needed_budgets_;
  return result;
}

}  // namespace flowstitch
