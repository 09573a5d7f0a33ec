#include "controller/planner/offline_plan.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>

#include "common/base/deadline.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/time.h"
#include "common/formats/network_files.h"
#include "controller/planner/alternatives.h"
#include "controller/planner/context_graph.h"
#include "controller/planner/failure_analysis.h"
#include "controller/planner/objective.h"

namespace flowstitch::controller {
namespace {

constexpr int kPlanFormatVersion = 1;
constexpr size_t kMaxSummaryRowCount = 10;
constexpr double kUsableTimeShare = 0.95;
constexpr double kPlanTimeShare = 0.82;
// Of the time that remains after the plan. The two alternatives share the rest.
constexpr double kBoundTimeShare = 0.3;
constexpr double kRepairTimeShare = 0.05;  // For each stage of the repair of one link failure.

struct PlanReport {
  Plan plan;
  CoverageBound bound;
  std::optional<Alternatives> alternatives;  // Absent at full coverage.
  std::vector<LinkFailure> link_failures;
};

// A generous bound on the time to lay out, evaluate and write a plan after the search has ended.
double estimate_output_seconds(const PlanInput& input) {
  constexpr double kSecondsPerContext = 2e-6;
  constexpr double kSecondsPerRouterAndLink = 2e-8;
  return kSecondsPerContext * static_cast<double>(input.loads.size()) +
         kSecondsPerRouterAndLink *
             static_cast<double>(input.routers.size() * input.topology.links.size());
}

nlohmann::ordered_json build_plan_header(const PlanInput& input, const PlanReport& report) {
  const PlanEvaluation& evaluation = report.plan.evaluation;
  const std::vector<std::string>& names = input.topology.router_names;
  nlohmann::ordered_json header = {{"format_version", kPlanFormatVersion},
                                   {"min_coverage", evaluation.min_coverage},
                                   {"total_coverage", evaluation.total_coverage},
                                   {"min_coverage_bound", report.bound.min_coverage},
                                   {"total_coverage_bound", report.bound.total_coverage},
                                   {"peak_utilization", evaluation.peak_utilization},
                                   {"has_overlap", evaluation.has_overlap},
                                   {"is_converged", report.plan.is_converged},
                                   {"limiting_routers", nlohmann::ordered_json::array()}};
  for (const auto& [router, weight] : report.plan.limiting_routers) {
    header["limiting_routers"].push_back({{"router", names[router]}, {"weight", weight}});
  }
  for (size_t router = 0; router < names.size(); ++router) {
    header["routers"].push_back(
        {{"router", names[router]},
         {"budget", std::llround(input.routers[router].record_budget)},
         {"expected_record_count", std::llround(evaluation.router_loads[router])},
         {"full_coverage_budget", std::llround(report.plan.full_coverage_budgets[router])}});
  }
  if (const std::optional<Alternatives>& other = report.alternatives) {
    header["alternatives"] = {{"total_coverage_with_cap_0", other->total_coverage_with_cap_0},
                              {"min_coverage_with_overlap", other->min_coverage_with_overlap},
                              {"total_coverage_with_overlap", other->total_coverage_with_overlap}};
  }
  for (const LinkFailure& failure : report.link_failures) {
    header["link_failures"].push_back(
        {{"source", names[failure.link.source]},
         {"target", names[failure.link.target]},
         {"unroutable_flow_count", std::llround(failure.unroutable_flow_count)},
         {"total_coverage_before_repair", failure.before_repair.total_coverage},
         {"min_coverage", failure.after_repair.min_coverage},
         {"total_coverage", failure.after_repair.total_coverage},
         {"peak_utilization", failure.after_repair.peak_utilization}});
  }
  return header;
}

// The contexts bypass the JSON document tree, which takes seconds for a million ranges.
std::string format_plan_file(const PlanInput& input, const PlanReport& report) {
  std::vector<std::string> quoted_names;
  for (const std::string& name : input.topology.router_names) {
    quoted_names.push_back(nlohmann::ordered_json(name).dump());
  }
  const auto get_name = [&](RouterId router) {
    return is_router(router) ? std::string_view(quoted_names[router]) : "null";
  };
  std::string header = build_plan_header(input, report).dump();
  header.pop_back();  // The closing brace.
  fmt::memory_buffer text;
  const fmt::appender output(text);
  text.append(header);
  for (const bool lists_discards : {false, true}) {
    fmt::format_to(output, R"(,"{}":[)", lists_discards ? "discard_contexts" : "contexts");
    const char* separator = "";
    for (const auto& [context, ranges] : report.plan.assignment) {
      if ((context.next == kDiscardHop) != lists_discards) continue;
      fmt::format_to(output,
                     FMT_COMPILE("{}\n{{\"previous\":{},\"router\":{},\"next\":{},\"ranges\":"),
                     std::exchange(separator, ","), get_name(context.previous),
                     get_name(context.router), get_name(context.next));
      char prefix = '[';
      for (const auto& [begin, end] : ranges) {
        fmt::format_to(output, FMT_COMPILE("{}[{},{}]"), std::exchange(prefix, ','), begin, end);
      }
      text.append(std::string_view("]}"));
    }
    text.append(std::string_view("\n]"));
  }
  text.append(std::string_view("}\n"));
  return fmt::to_string(text);
}

// What each router lacks for full coverage, in descending order.
std::vector<std::pair<double, RouterId>> list_budget_increases(const PlanInput& input,
                                                               const PlanReport& report) {
  std::vector<std::pair<double, RouterId>> increases;
  for (size_t router = 0; router < input.routers.size(); ++router) {
    const double increase =
        report.plan.full_coverage_budgets[router] - input.routers[router].record_budget;
    if (increase > 0) increases.emplace_back(increase, router);
  }
  std::ranges::sort(increases, std::greater{});
  return increases;
}

// The linear program prices a relative increase of a budget, which is worthless for the budget 0.
std::vector<LimitingRouter> rank_by_budget_increase(const PlanInput& input,
                                                    const PlanReport& report) {
  const auto increases = list_budget_increases(input, report);
  double sum = 0;
  for (const auto& [increase, router] : increases) sum += increase;
  std::vector<LimitingRouter> routers;
  routers.reserve(increases.size());
  for (const auto& [increase, router] : increases) routers.push_back({router, increase / sum});
  return routers;
}

std::string format_limits(const PlanInput& input, const PlanReport& report) {
  const std::vector<std::string>& names = input.topology.router_names;
  std::vector<std::string> limiting_lines;
  for (const auto& [router, weight] : report.plan.limiting_routers) {
    limiting_lines.push_back(fmt::format("{:<20} {:5.1f}%", names[router], 100 * weight));
  }
  std::vector<std::string> budget_lines;
  for (const auto& [increase, router] : list_budget_increases(input, report)) {
    budget_lines.push_back(fmt::format("{:<20} {:.0f} (+{:.0f})", names[router],
                                       report.plan.full_coverage_budgets[router], increase));
  }
  const auto format_list = [](std::string_view title, std::vector<std::string> lines) {
    if (const size_t line_count = lines.size(); line_count > kMaxSummaryRowCount) {
      lines.resize(kMaxSummaryRowCount);
      lines.push_back(fmt::format("and {} more in the plan file", line_count - lines.size()));
    }
    return lines.empty() ? "" : fmt::format("\n{}:\n  {}\n", title, fmt::join(lines, "\n  "));
  };
  return format_list("Routers that limit coverage, by share of the limit", limiting_lines) +
         format_list("Budgets that would give full coverage", budget_lines);
}

std::string format_alternatives(const PlannerOptions& options, const Alternatives& other) {
  std::string text;
  if (options.min_coverage_cap > 0) {
    text += fmt::format(
        "The worst path costs {:.4f} of total coverage: --min-coverage-cap 0 reaches {:.4f}.\n",
        other.total_coverage_with_cap_0 - other.total_coverage, other.total_coverage_with_cap_0);
  }
  if (!options.allow_overlap) {
    text += fmt::format("--allow-overlap reaches {:.4f} on the worst path and {:.4f} in total.\n",
                        other.min_coverage_with_overlap, other.total_coverage_with_overlap);
  }
  return text;
}

std::string format_link_failures(const PlanInput& input, std::span<const LinkFailure> failures) {
  if (failures.empty()) return "";
  const auto format_link = [&](const Link& link) {
    return fmt::format("{} - {}", input.topology.router_names[link.source],
                       input.topology.router_names[link.target]);
  };
  std::string text = fmt::format("\nWorst of {} single link failures: {}\n", failures.size(),
                                 format_link(failures[0].link));
  text += fmt::format("  {:<32} {:>14} {:>13} {:>16} {:>16}\n", "Link", "Total coverage",
                      "Before repair", "Peak utilization", "Unroutable flows");
  for (const LinkFailure& failure :
       failures.first(std::min(failures.size(), kMaxSummaryRowCount))) {
    text +=
        fmt::format("  {:<32} {:>14.4f} {:>13.4f} {:>16.4f} {:>16.0f}\n", format_link(failure.link),
                    failure.after_repair.total_coverage, failure.before_repair.total_coverage,
                    failure.after_repair.peak_utilization, failure.unroutable_flow_count);
  }
  return text;
}

std::string format_summary(const OfflinePlanRequest& request, const PlanInput& input,
                           const PlanReport& report) {
  const PlanEvaluation& evaluation = report.plan.evaluation;
  std::string text = fmt::format(
      "Minimum path coverage  {:.4f}\nTotal coverage         {:.4f}\nPeak utilization       "
      "{:.4f}\n",
      evaluation.min_coverage, evaluation.total_coverage, evaluation.peak_utilization);
  if (evaluation.min_coverage < kFullCoverage) {
    text += fmt::format("No plan exceeds {:.4f} on the worst path or {:.4f} in total.\n",
                        report.bound.min_coverage, report.bound.total_coverage);
  }
  if (request.demands_path.empty()) {
    text += fmt::format("Assumed equal demands that total {:.0f}% of the budgets; see --demands.\n",
                        100 * kAssumedUtilization);
  }
  if (const double flow_count = count_unroutable_flows(input); flow_count > 0) {
    text += fmt::format("{:.0f} flows have no route and are not counted.\n", flow_count);
  }
  if (evaluation.has_overlap) text += "Ranges overlap: some flows are recorded more than once.\n";
  if (report.alternatives) text += format_alternatives(request.options, *report.alternatives);
  if (!report.plan.is_converged) text += "A longer --time-limit may give a better plan.\n";
  return text + format_limits(input, report) + format_link_failures(input, report.link_failures);
}

}  // namespace

PlanInput read_plan_input(const OfflinePlanRequest& request, Planner& planner) {
  PlanInput input{.topology = read_topology(request.topology_path)};
  ContextGraph::check_size(input.topology);
  std::vector<uint32_t> budgets(input.topology.get_router_count(), request.default_budget);
  if (!request.budgets_path.empty()) {
    budgets = read_budgets(request.budgets_path, input.topology, request.default_budget);
  }
  for (const uint32_t budget : budgets) input.routers.push_back({static_cast<double>(budget)});
  std::vector<RouterId> routers(budgets.size());
  std::iota(routers.begin(), routers.end(), 0);
  input.demands = request.demands_path.empty() ? make_uniform_demands(input.routers, routers)
                                               : read_demands(request.demands_path, input.topology);
  for (Demand& demand : input.demands) demand.flow_count *= request.growth_factor;
  input.edge_routers = list_edge_routers(input.demands);
  input.loads = planner.compute_context_loads(input.topology, input.demands);
  return input;
}

std::string write_offline_plan(const OfflinePlanRequest& request) {
  if (std::isnan(request.time_limit_seconds) || std::isnan(request.growth_factor) ||
      std::isnan(request.options.min_coverage_cap)) {
    throw InputError("--time-limit, --growth-factor and --min-coverage-cap must be numbers");
  }
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  Planner planner(request.options);
  const PlanInput input = read_plan_input(request, planner);
  int64_t end_us = start_us + convert_to_us(kUsableTimeShare * request.time_limit_seconds -
                                            estimate_output_seconds(input));
  // For a solve that may take `time_share` of the time that remains now. None runs beyond `end_us`.
  const auto make_timer = [&](double time_share) -> SolveTimer {
    const double limit_us =
        time_share * static_cast<double>(end_us - read_clock_us(CLOCK_MONOTONIC));
    return [=](double share) {
      return make_deadline_check(CLOCK_MONOTONIC,
                                 std::min<int64_t>(std::llround(share * limit_us),
                                                   end_us - read_clock_us(CLOCK_MONOTONIC)));
    };
  };
  PlanReport report;
  report.plan = planner.solve(input, make_timer(kPlanTimeShare));
  if (report.plan.evaluation.min_coverage < kFullCoverage) {
    report.bound = planner.compute_upper_bound(input, make_timer(kBoundTimeShare));
    // A solve with overlap takes about three times as long to evaluate its result.
    end_us -= convert_to_us(2 * estimate_output_seconds(input));
    report.alternatives = solve_alternatives(planner, input, report.plan, make_timer(0.5));
  }
  if (report.plan.limiting_routers.empty() && report.alternatives) {
    report.plan.limiting_routers = rank_by_budget_increase(input, report);
  } else if (report.plan.limiting_routers.empty()) {
    std::ranges::transform(input.routers, report.plan.full_coverage_budgets.begin(),
                           &RouterCapacity::record_budget);
  }
  if (request.analyzes_link_failures) {
    report.link_failures =
        analyze_link_failures(input, report.plan.assignment, request.options, [&] {
          return make_deadline_check(CLOCK_MONOTONIC,
                                     convert_to_us(kRepairTimeShare * request.time_limit_seconds));
        });
  }
  write_file(request.output_path, format_plan_file(input, report));
  return format_summary(request, input, report);
}

}  // namespace flowstitch::controller
