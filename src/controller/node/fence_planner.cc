#include "controller/node/fence_planner.h"

#include <algorithm>
#include <iterator>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/estimation/table_forecast.h"
#include "controller/planner/takeover.h"

namespace flowstitch::controller {
namespace {

// A partial fence must regain this share of the flows that the reachable routers miss.
constexpr double kMinRegainedShare = 0.01;

auto select_router(const RangeAssignment& assignment, RouterId router) {
  return std::ranges::equal_range(assignment, router, {},
                                  [](const ContextRanges& entry) { return entry.context.router; });
}

// All hashes of each context in which `router` forwards packets.
RangeAssignment list_all_ranges(const Topology& topology, RouterId router) {
  std::set<RouterId> hops = {kNoRouter};
  for (const Link& link : topology.links) {
    if (link.source == router) hops.insert(link.target);
    if (link.target == router) hops.insert(link.source);
  }
  RangeAssignment ranges;
  for (const RouterId previous : hops) {
    for (const RouterId next : hops) ranges.push_back({{previous, router, next}, get_all_hashes()});
  }
  return ranges;
}

}  // namespace

FencePlanner::FencePlanner(const FenceRequests& fences, const Version& current,
                           std::span<const RouterMode> modes, OnlinePlanner& planner)
    : fences_(fences), planner_(planner) {
  for (const auto& [router, fence] : fences) {
    if (fence.is_stopped) continue;
    if (!fence.is_divisible) indivisible_routers_.insert(router);
    const pb::RangeTable& kept = modes[router] == RouterMode::kFrozen
                                     ? current.get_table(router)
                                     : pb::RangeTable::default_instance();
    std::ranges::move(subtract_contexts(decode_range_table(router, fence.former_table),
                                        decode_range_table(router, kept)),
                      std::back_inserter(moved_));
  }
}

double FencePlanner::compute_reachable_coverage(const ControlInput& input,
                                                RangeAssignment assignment) {
  std::erase_if(assignment,
                [&](const ContextRanges& entry) { return fences_.contains(entry.context.router); });
  return assess_plan(input, std::move(assignment)).assessment.evaluation.total_coverage;
}

AssessedPlan FencePlanner::assess_plan(const ControlInput& input, RangeAssignment assignment) {
  PlanAssessment assessment =
      planner_.assess_current_plan({input.network, input.forecast, assignment, input.held});
  return {std::move(assignment), std::move(assessment)};
}

std::optional<AssessedPlan> FencePlanner::return_ranges(const ControlInput& input,
                                                        const RangeAssignment& assignment,
                                                        double min_coverage) {
  if (moved_.empty() || min_coverage >= kFullCoverage) return std::nullopt;
  ControlInput divided = input;
  RangeAssignment result = assignment;
  if (!return_unreplaced_ranges(planner_.get_graph(), planner_.get_options(), indivisible_routers_,
                                divided.network, result, moved_)) {
    return std::nullopt;
  }
  return assess_plan(divided, std::move(result));
}

std::optional<AssessedPlan> FencePlanner::settle_candidates(const ControlInput& input,
                                                            const PlanImprovement& improvement,
                                                            const StageTimer& start_stage) {
  const auto finish_plan = [&](const ControlInput& basis, const AssessedPlan& plan) {
    return return_ranges(basis, plan.assignment, plan.assessment.evaluation.min_coverage)
        .value_or(plan);
  };
  const ContextGraph& graph = planner_.get_graph();
  PlanInput network = input.network;
  std::set<RouterId> partial_routers;
  for (const auto& [context, ranges] :
       find_unreplaced_ranges(graph, improvement.plan.assignment, moved_)) {
    if (!fences_.at(context.router).is_candidate) continue;
    partial_routers.insert(context.router);
    network.routers[context.router].mode = RouterMode::kFrozen;
  }
  if (partial_routers.empty()) return finish_plan(input, improvement.plan);

  std::set<RouterId> givers;
  std::ranges::set_difference(partial_routers, indivisible_routers_,
                              std::inserter(givers, givers.end()));
  const RangeAssignment start =
      move_ranges_to_neighbors({graph, network, input.current, planner_.get_options(), {}}, givers,
                               improvement.current.evaluation.router_loads);
  const bool has_other_candidate = std::ranges::any_of(fences_, [&](const auto& entry) {
    return entry.second.is_candidate && !partial_routers.contains(entry.first);
  });
  const double coverage = compute_reachable_coverage(input, input.current);
  if (!has_other_candidate && compute_reachable_coverage(input, start) - coverage <=
                                  kVersionCost + kMinRegainedShare * (1 - coverage)) {
    return std::nullopt;
  }
  RangeAssignment kept = start;
  std::erase_if(kept,
                [&](const auto& entry) { return !partial_routers.contains(entry.context.router); });
  moved_ = subtract_contexts(moved_, kept);
  const ControlInput basis{network, input.forecast, start, input.held};
  const AssessedPlan plan = assess_plan(basis, start);
  // Other routers may have become excluded with these, and routes may have changed.
  const bool needs_search =
      plan.assessment.needs_repair || std::ranges::any_of(start, [&](const ContextRanges& entry) {
        return network.routers[entry.context.router].mode == RouterMode::kExcluded;
      });
  return finish_plan(basis, needs_search ? planner_.improve_plan(basis, start_stage).plan : plan);
}

// A hash that an overlap with another unreachable router has removed is neither kept nor moved.
void FencePlanner::add_former_tables(const RangeAssignment& assignment,
                                     pb::RangeTables& tables) const {
  for (const auto& [router, fence] : fences_) {
    const auto kept = select_router(assignment, router);
    const auto moved = select_router(moved_, router);
    *tables.add_former_tables() =
        fence.is_stopped ? fence.former_table
                         : encode_range_table(unite_assignments({kept.begin(), kept.end()},
                                                                {moved.begin(), moved.end()}));
  }
}

std::vector<RouterId> FencePlanner::list_unreplaced_routers(const RangeAssignment& assignment,
                                                            double min_coverage,
                                                            const Topology& topology) const {
  RangeAssignment unknown;
  for (const auto& [router, fence] : fences_) {
    if (!fence.is_candidate && !fence.is_stopped && is_range_table_empty(fence.former_table))
      std::ranges::move(list_all_ranges(topology, router), std::back_inserter(unknown));
  }
  if (unknown.empty() || min_coverage >= kFullCoverage) return {};
  std::set<RouterId> routers;
  for (const ContextRanges& entry :
       find_unreplaced_ranges(planner_.get_graph(), assignment, unknown)) {
    routers.insert(entry.context.router);
  }
  return {routers.begin(), routers.end()};
}

}  // namespace flowstitch::controller
