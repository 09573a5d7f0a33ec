#include "testbed/oracle/offline_plan.h"

#include <numeric>
#include <set>

#include "common/base/deadline.h"
#include "common/base/hash_ranges.h"
#include "controller/planner/objective.h"
#include "controller/planner/planner.h"

namespace flowstitch::testbed {
namespace {

// In CPU time. The later solves of an epoch continue from the plan before them.
constexpr int64_t kFirstSolveLimitUs = 20 * kSecondUs;
constexpr int64_t kLaterSolveLimitUs = 5 * kSecondUs;
constexpr size_t kMaxTracedFlowCount = 400'000;
constexpr int kMaxDeadlineCheckCount = 2000;  // Limits the search without reading a clock.

controller::PlanInput make_plan_input(controller::Planner& planner, const Topology& topology,
                                      std::span<const Demand> demands,
                                      std::span<const uint32_t> budgets) {
  controller::PlanInput input{topology, controller::list_edge_routers(demands),
                              planner.compute_context_loads(topology, demands)};
  for (const double budget : budgets) input.routers.push_back({budget});
  return input;
}

double compute_owned_share(const controller::RangeAssignment& assignment,
                           std::span<const PacketHop> hops) {
  const auto get_key = [](const ContextRanges& entry) { return entry.context.pack(); };
  HashRanges ranges;
  for (const PacketHop& hop : hops) {
    const auto entry = std::ranges::lower_bound(assignment, hop.context.pack(), {}, get_key);
    if (entry != assignment.end() && entry->context == hop.context) {
      ranges = unite_ranges(ranges, entry->ranges);
    }
  }
  return compute_hash_share(ranges);
}

class OfflineEpoch {
 public:
  OfflineEpoch(const GroundTruth& truth, size_t epoch_index,
               const controller::PlannerOptions& options)
      : truth_(truth),
        scenario_(truth.get_scenario()),
        epoch_(scenario_.get_epoch_span(epoch_index)),
        true_demands_(scenario_.demands),
        planner_(options) {
    const size_t router_count = scenario_.topology.get_router_count();
    const uint64_t stride =
        truth.get_traffic().get_flow_count() / scenario_.epoch_count / kMaxTracedFlowCount + 1;
    std::vector<uint32_t> flow_counts(router_count * router_count);
    RandomSequence random(epoch_index);
    truth.get_traffic().visit_flows(epoch_index, [&](uint64_t flow_id) {
      const RouteSelector selector = truth.get_traffic().get_flow(flow_id).selector;
      ++flow_counts[selector.source * router_count + selector.target];
      if (random.draw_index(stride) > 0) return;
      const auto offset_us = static_cast<int64_t>(random.draw_index(scenario_.epoch_us));
      probes_.push_back({selector, epoch_.begin_us + offset_us});
    });
    for (Demand& demand : true_demands_) {
      demand.flow_count = flow_counts[demand.source * router_count + demand.target];
    }
  }

  OfflineResult plan_link_states() {
    OfflineResult result;
    const std::span<const RoutePeriod> periods = truth_.get_routes().get_periods();
    double missing_count = 0;
    for (size_t index = 0; index < periods.size(); ++index) {
      const TimeSpan span = periods[index].get_span().intersect(epoch_);
      if (span.get_length_us() <= 0) continue;
      solve_plan(scenario_.build_topology(index), true_demands_);
      result.min_coverage = std::min(result.min_coverage, plan_.evaluation.min_coverage);
      result.is_converged &= plan_.is_converged;
      result.planned_coverage += plan_.evaluation.total_coverage * compute_epoch_share(span);
      missing_count += count_missing_probes(span);
    }
    result.coverage = probes_.empty() ? 1 : 1 - missing_count / static_cast<double>(probes_.size());
    return result;
  }

  double compute_best_total_coverage() const {
    const std::span<const RoutePeriod> periods = truth_.get_routes().get_periods();
    const auto longest = std::ranges::max_element(periods, {}, [&](const RoutePeriod& period) {
      return period.get_span().intersect(epoch_).get_length_us();
    });
    controller::Planner planner({.min_coverage_cap = 0});
    const controller::PlanInput input =
        make_plan_input(planner, scenario_.build_topology(longest - periods.begin()), true_demands_,
                        scenario_.record_budgets);
    return planner.solve(input, make_share_timer(CLOCK_THREAD_CPUTIME_ID, kFirstSolveLimitUs))
        .evaluation.total_coverage;
  }

  // A lower bound: it assumes that a surge is detected and answered at once, and counts only what
  // exceeds a router's whole budget before the mean delivery time of that version.
  double count_early_shed_flows() {
    const DelayRange& delay = scenario_.assignment_delay;
    const int64_t delay_us = std::midpoint(delay.min_us, delay.max_us);
    std::set<int64_t> start_times_us;
    for (const Scenario::Surge& surge : scenario_.surges)
      start_times_us.insert(surge.span.begin_us);
    std::vector<double> shed_counts(scenario_.topology.get_router_count());
    for (const int64_t start_us : start_times_us) {
      const TimeSpan span = epoch_.intersect({start_us, start_us + delay_us});
      if (span.get_length_us() <= 0) continue;
      const Topology topology =
          scenario_.build_topology(truth_.get_routes().count_converged_changes(span.begin_us));
      solve_plan(topology, scenario_.demands);
      const controller::PlanInput input = make_plan_input(
          planner_, topology, list_early_demands(start_us, span), scenario_.record_budgets);
      const std::vector<double> loads = planner_.evaluate(input, plan_.assignment).router_loads;
      for (size_t router = 0; router < loads.size(); ++router) {
        shed_counts[router] =
            std::max(shed_counts[router], loads[router] - scenario_.record_budgets[router]);
      }
    }
    return std::reduce(shed_counts.begin(), shed_counts.end());
  }

 private:
  // A packet of a random flow at a random time of the epoch.
  struct Probe {
    RouteSelector selector;
    int64_t time_us = 0;
  };

  double compute_epoch_share(TimeSpan span) const {
    return static_cast<double>(std::max<int64_t>(span.get_length_us(), 0)) /
           static_cast<double>(scenario_.epoch_us);
  }

  void solve_plan(const Topology& topology, std::span<const Demand> demands) {
    const int64_t limit_us = plan_.assignment.empty() ? kFirstSolveLimitUs : kLaterSolveLimitUs;
    plan_ = planner_.solve(make_plan_input(planner_, topology, demands, scenario_.record_budgets),
                           make_share_timer(CLOCK_THREAD_CPUTIME_ID, limit_us), plan_.assignment);
  }

  double count_missing_probes(TimeSpan span) const {
    double missing_count = 0;
    std::vector<PacketHop> hops;
    for (const Probe& probe : probes_) {
      if (!span.contains(probe.time_us)) continue;
      truth_.get_forwarding().trace_packet(probe.selector, probe.time_us, hops);
      missing_count += 1 - compute_owned_share(plan_.assignment, hops);
    }
    return missing_count;
  }

  // The flows of the demands from the epoch's start to the end of `span`, and those that the surges
  // which begin at `start_us` add within `span`.
  std::vector<Demand> list_early_demands(int64_t start_us, TimeSpan span) const {
    std::vector<Demand> demands = scenario_.demands;
    for (Demand& demand : demands) {
      double factor = compute_epoch_share({epoch_.begin_us, span.end_us});
      for (const Scenario::Surge& surge : scenario_.surges) {
        if (surge.span.begin_us != start_us || !matches_pair(demand, surge.source, surge.target))
          continue;
        factor += (surge.factor - 1) * compute_epoch_share(surge.span.intersect(span));
      }
      demand.flow_count *= factor;
    }
    return demands;
  }

  const GroundTruth& truth_;
  const Scenario& scenario_;
  TimeSpan epoch_;
  std::vector<Demand> true_demands_;
  std::vector<Probe> probes_;
  controller::Planner planner_;
  controller::Plan plan_;
};

}  // namespace

double estimate_needed_budget(const Topology& topology, std::span<const Demand> demands) {
  std::vector<double> ingress_counts(topology.get_router_count(), 1);
  for (const Demand& demand : demands) ingress_counts[demand.source] += demand.flow_count;
  const auto ingress_budget = static_cast<uint32_t>(std::ranges::max(ingress_counts));
  int check_count = 0;
  controller::Planner planner;
  const controller::PlanInput input = make_plan_input(
      planner, topology, demands, std::vector(ingress_counts.size(), ingress_budget));
  const controller::PlanEvaluation evaluation =
      planner
          .solve(input,
                 [&](double /*share*/) {
                   return [&] { return ++check_count > kMaxDeadlineCheckCount; };
                 })
          .evaluation;
  const bool is_covered = evaluation.min_coverage >= controller::kFullCoverage;
  return ingress_budget * (is_covered ? evaluation.peak_utilization : 1);
}

controller::PlannerOptions parse_planner_options(std::span<const std::string> arguments) {
  const std::string cap_option = "--min-coverage-cap";
  controller::PlannerOptions options;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    options.allow_overlap |= argument == "--allow-overlap" || argument == "--allow-overlap=true";
    if (argument.starts_with(cap_option + "=")) {
      options.min_coverage_cap = std::stod(argument.substr(cap_option.size() + 1));
    } else if (index > 0 && arguments[index - 1] == cap_option) {
      options.min_coverage_cap = std::stod(argument);
    }
  }
  return options;
}

OfflineResult compute_offline_result(const GroundTruth& truth, size_t epoch_index,
                                     const controller::PlannerOptions& options) {
  OfflineEpoch epoch(truth, epoch_index, options);
  OfflineResult result = epoch.plan_link_states();
  result.best_total_coverage = epoch.compute_best_total_coverage();
  result.early_shed_flow_count = epoch.count_early_shed_flows();
  return result;
}

}  // namespace flowstitch::testbed
