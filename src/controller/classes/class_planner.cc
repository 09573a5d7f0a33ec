#include "controller/classes/class_planner.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "common/protocol/range_table.h"
#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

// Over all classes, where there is no plan to start from.
constexpr int kInitialPassCount = 3;

double get_owned_share(const VertexLevels& levels, ContextArc arc) {
  return std::max(levels[arc.head] - levels[arc.tail], 0) / double{kMaxLevel};
}

// The share of a class's hashes that `arc` owns under `after` and not under `before`.
double get_gained_share(const VertexLevels& before, const VertexLevels& after, ContextArc arc) {
  const Level kept =
      std::min(before[arc.head], after[arc.head]) - std::max(before[arc.tail], after[arc.tail]);
  return get_owned_share(after, arc) - std::max(kept, 0) / double{kMaxLevel};
}

RangeAssignment list_frozen_ranges(const PlanInput& network, const pb::RangeTables& tables) {
  RangeAssignment assignment;
  for (RouterId router = 0; router < tables.routers_size(); ++router) {
    if (network.routers[router].mode != RouterMode::kFrozen) continue;
    std::ranges::move(decode_range_table(router, tables.routers(router)),
                      std::back_inserter(assignment));
  }
  return assignment;
}

}  // namespace

void ClassPlanner::set_topology(const Topology& topology, const std::vector<RouterId>& edge_routers,
                                std::span<const AddressClass> router_classes) {
  if (!graphs_.empty() && graphs_.front().get_links() == topology.links) return;
  const Routing routing(topology);
  graphs_.clear();
  for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
    std::vector<RouterId> targets = edge_routers;
    std::erase_if(targets, [&](RouterId router) {
      return address_class != kDefaultClass && router_classes[router] != address_class;
    });
    graphs_.emplace_back(topology, routing, PathEndpoints{edge_routers, edge_routers, targets});
  }
}

std::optional<ClassLevels> ClassPlanner::decode_levels(const pb::RangeTables& tables) const {
  const auto& stored = tables.class_levels();
  const auto vertex_count = static_cast<int>(graphs_.front().get_vertex_count());
  if (stored.size() != int{kClassCount} * vertex_count) return std::nullopt;
  ClassLevels levels;
  for (auto first = stored.begin(); first != stored.end(); first += vertex_count)
    levels.emplace_back(first, first + vertex_count);
  return levels;
}

pb::RangeTables ClassPlanner::encode_levels(const PlanInput& network, const ClassLevels& levels,
                                            const pb::RangeTables& current) const {
  const RangeAssignment frozen = list_frozen_ranges(network, current);
  RangeAssignment assignment;
  for (const ContextId id : graphs_.front().get_sorted_ids())
    assignment.push_back({graphs_.front().get_context(id)});
  pb::RangeTables tables;
  for (AddressClass address_class = 0; address_class < kClassCount; ++address_class) {
    const ContextGraph& graph = graphs_[address_class];
    const PlanningProblem problem(graph, network, extract_class_ranges(frozen, address_class), {}, {});
    RangesByContext ranges = compute_level_ranges(problem, levels[address_class]);
    restore_frozen_ranges(problem, ranges);
    auto entry = assignment.begin();
    for (const ContextId id : graph.get_sorted_ids())
      append_class_ranges(ranges[id], address_class, entry++->ranges);
    tables.mutable_class_levels()->Add(levels[address_class].begin(), levels[address_class].end());
  }
  std::erase_if(assignment, [](const ContextRanges& entry) { return entry.ranges.empty(); });
  for (RouterId router = 0; router < network.routers.size(); ++router) {
    *tables.add_routers() = encode_range_table(std::ranges::equal_range(
        assignment, router, {}, [](const ContextRanges& entry) { return entry.context.router; }));
    if (network.routers[router].mode == RouterMode::kFrozen) tables.set_has_frozen_ranges(true);
  }
  return tables;
}

std::vector<std::vector<ClassPlanner::ClassLoad>> ClassPlanner::list_class_loads(
    const ClassInput& input) const {
  std::vector<std::vector<ClassLoad>> loads(kClassCount);
  for (size_t index = 0; index < input.shares.size(); ++index) {
    const ContextId id = graphs_.front().find_context(input.network.loads[index].context);
    if (id == kNoContext) continue;
    for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
      const double share = input.shares[index][address_class];
      if (share > 0) loads[address_class].push_back({index, share, graphs_.front().get_arc(id)});
    }
  }
  return loads;
}

std::vector<RangeChange> ClassPlanner::list_changes(const ClassInput& input,
                                                    const std::optional<ClassLevels>& before,
                                                    const ClassLevels& after) const {
  std::vector<RangeChange> changes;
  for (size_t index = 0; index < input.shares.size(); ++index) {
    RangeChange& change = changes.emplace_back(RangeChange{input.network.loads[index].context});
    const ContextId id = graphs_.front().find_context(change.context);
    if (id == kNoContext) continue;
    const ContextArc arc = graphs_.front().get_arc(id);
    for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
      const double share = input.shares[index][address_class];
      if (share == 0) continue;
      const VertexLevels& levels = after[address_class];
      if (before) {
        change.gained_share += share * get_gained_share((*before)[address_class], levels, arc);
        change.lost_share += share * get_gained_share(levels, (*before)[address_class], arc);
      } else {
        change.gained_share += share * get_owned_share(levels, arc);
      }
    }
  }
  return changes;
}

std::vector<VersionMove> ClassPlanner::list_moves(const ClassInput& input,
                                                  std::span<const VersionPointer> versions) const {
  std::vector<VersionMove> moves;
  std::optional<ClassLevels> previous;
  for (const VersionPointer& version : versions) {
    std::optional<ClassLevels> levels = decode_levels(version->tables);
    if (!levels) continue;
    moves.push_back({version->get_info().commit_us(), version->get_info().cutover_us(),
                     list_changes(input, previous, *levels)});
    previous = std::move(levels);
  }
  return moves;
}

bool ClassPlanner::has_descent(size_t address_class, const ClassLevels& levels) const {
  const ContextGraph& graph = graphs_[address_class];
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    const auto [tail, head] = graph.get_arc(id);
    if (levels[address_class][tail] > levels[address_class][head]) return true;
  }
  return false;
}

PlanAssessment ClassPlanner::assess_levels(const ClassInput& input,
                                           const ClassLevels& levels) const {
  const PlanInput& network = input.network;
  PlanAssessment assessment;
  PlanEvaluation& evaluation = assessment.evaluation;
  for (size_t address_class = 0; address_class < kClassCount; ++address_class)
    evaluation.has_overlap |= has_descent(address_class, levels);
  evaluation.router_loads.resize(network.routers.size());
  std::vector<EpochCounts> planned_counts(network.routers.size());
  const std::vector<RangeChange> owned = list_changes(input, std::nullopt, levels);
  const std::vector<RangeChange> changes = list_changes(input, input.current, levels);
  double flow_count = 1;
  for (size_t index = 0; index < network.loads.size(); ++index) {
    const ContextLoad& load = network.loads[index];
    const ContextForecast& forecast = input.forecast.contexts[index];
    const double gained_share = changes[index].gained_share;
    if (load.context.previous == kNoRouter) flow_count += load.flow_count;
    evaluation.router_loads[load.context.router] += load.flow_count * owned[index].gained_share;
    planned_counts[load.context.router] +=
        forecast.remaining_counts * owned[index].gained_share + forecast.move_counts * gained_share;
    assessment.moved_share += load.flow_count * gained_share;
    assessment.cost +=
        input.forecast.extra_record_cost * forecast.get_extra_record_count() * gained_share;
  }
  evaluation.total_coverage = 1;
  double peak_open_utilization = 1;
  for (size_t router = 0; router < network.routers.size(); ++router) {
    double& load = evaluation.router_loads[router];
    const EpochCounts committed = input.forecast.committed_counts[router];
    const RouterCost cost(network.routers[router], committed, input.forecast.relative_error);
    if (!cost.can_record()) {
      assessment.cost += weigh_epochs(planned_counts[router]);
      evaluation.total_coverage -= std::exchange(load, 0) / flow_count;
      continue;
    }
    const double budget = network.routers[router].record_budget;
    const EpochCounts total = committed + planned_counts[router];
    assessment.cost += cost.compute_cost(planned_counts[router]);
    assessment.has_overflow |= std::max(total.open, total.next) > budget;
    peak_open_utilization = std::max(peak_open_utilization, total.open / budget);
    evaluation.peak_utilization = std::max(evaluation.peak_utilization, load / budget);
    evaluation.total_coverage -= std::max(load - budget, 0.0) / flow_count;
  }
  // Some class usually leaves a whole path to the fullest table, and no path can be worse.
  evaluation.min_coverage = 1 / std::max(evaluation.peak_utilization, 1.0);
  assessment.cost = assessment.cost / flow_count +
                    input.forecast.worst_path_weight * (1 - 1 / peak_open_utilization);
  assessment.moved_share /= flow_count;
  return assessment;
}

ClassLevels ClassPlanner::solve_classes(const ClassInput& input, const ClassLevels& start,
                                        std::span<const size_t> classes,
                                        const StageTimer& start_class) const {
  const std::vector<std::vector<ClassLoad>> class_loads = list_class_loads(input);
  ClassLevels levels = start;
  std::vector<EpochCounts> planned_counts(input.network.routers.size());
  const auto add_class_counts = [&](size_t address_class, double sign) {
    for (const auto& [index, share, arc] : class_loads[address_class]) {
      const ContextForecast& forecast = input.forecast.contexts[index];
      planned_counts[input.network.loads[index].context.router] +=
          (forecast.remaining_counts * get_owned_share(levels[address_class], arc) +
           forecast.move_counts *
               get_gained_share(start[address_class], levels[address_class], arc)) *
          (sign * share);
    }
  };
  for (size_t address_class = 0; address_class < kClassCount; ++address_class)
    add_class_counts(address_class, 1);

  PlanInput network = input.network;
  Forecast forecast = input.forecast;
  for (const size_t address_class : classes) {
    network.loads.clear();
    forecast.contexts.clear();
    for (const auto& [index, share, arc] : class_loads[address_class]) {
      const auto& [context, flow_count] = input.network.loads[index];
      const ContextForecast& whole = input.forecast.contexts[index];
      network.loads.push_back({context, flow_count * share});
      forecast.contexts.push_back({whole.remaining_counts * share, whole.move_counts * share});
    }
    const PlanningProblem problem(graphs_[address_class], network, {}, {}, {});
    CostModel costs = make_forecast_cost_model(problem, forecast);
    add_class_counts(address_class, -1);
    costs.other_class_counts = planned_counts;
    levels[address_class] =
        solve_levels(problem, costs, OrderScope::kRouted, start[address_class], start_class());
    add_class_counts(address_class, 1);
  }
  return levels;
}

ClassLevels ClassPlanner::improve_levels(const ClassInput& input,
                                         const StageTimer& start_class) const {
  // The default class is last, because its moves are the least specific.
  std::vector<size_t> classes(kClassCount);
  std::iota(classes.rbegin(), classes.rend(), 0);
  if (input.current) return solve_classes(input, *input.current, classes, start_class);
  ClassLevels levels(kClassCount, make_uniform_levels(graphs_.front(), kMaxLevel / 2));
  for (int pass = 0; pass < kInitialPassCount; ++pass)
    levels = solve_classes(input, levels, classes, start_class);
  return levels;
}

ClassLevels ClassPlanner::remove_descents(const ClassInput& input) const {
  std::vector<size_t> classes;
  for (size_t address_class = kClassCount; address_class-- > 0;) {
    if (has_descent(address_class, *input.current)) classes.push_back(address_class);
  }
  // The solver makes its start valid even after the deadline.
  return solve_classes(input, *input.current, classes, [] { return [] { return true; }; });
}

}  // namespace flowstitch::controller
