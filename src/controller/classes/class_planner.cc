#include "controller/classes/class_planner.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/planner/overlap.h"

namespace flowstitch::controller {
namespace {

constexpr size_t kFirstLearnedClass = kDefaultClass + 1;
// Passes over all classes, for a plan in mid-epoch, at an epoch boundary and without a former one.
constexpr int kMidEpochPassCount = 2;
constexpr int kBoundaryPassCount = 3;
constexpr int kInitialPassCount = 6;
// One class at a time moves few flows past a sharp limit, so the first passes of a plan without a
// former one assume this error of the loads, and each later one half of the last.
constexpr double kInitialRelativeError = 0.4;

double get_owned_share(const VertexLevels& levels, ContextArc arc) {
  return std::max(levels[arc.head] - levels[arc.tail], 0) / double{kMaxLevel};
}

// The share of a class's hashes that `arc` owns under `after` and not under `before`.
double get_gained_share(const VertexLevels& before, const VertexLevels& after, ContextArc arc) {
  const Level kept =
      std::min(before[arc.head], after[arc.head]) - std::max(before[arc.tail], after[arc.tail]);
  return get_owned_share(after, arc) - std::max(kept, 0) / double{kMaxLevel};
}

double sum_ingress_flows(std::span<const ContextLoad> loads) {
  double flow_count = 0;
  for (const ContextLoad& load : loads) {
    if (load.context.previous == kNoRouter) flow_count += load.flow_count;
  }
  return std::max(flow_count, 1.0);
}

// Calls visit(index into `loads`, entry) for each of `entries` whose context has a load.
template <typename Entry>
void visit_loaded_entries(std::span<const ContextLoad> loads, std::span<const Entry> entries,
                          const auto& visit) {
  size_t index = 0;
  for (const Entry& entry : entries) {
    while (index < loads.size() && loads[index].context.pack() < entry.context.pack()) ++index;
    if (index < loads.size() && loads[index].context == entry.context) visit(index, entry);
  }
}

// The records that each router plans for the default class under `assignment`.
std::vector<EpochCounts> count_default_records(const ClassInput& input,
                                               const RangeAssignment& assignment) {
  std::vector<EpochCounts> counts(input.network.routers.size());
  const auto add_counts = [&](size_t index, EpochCounts context_counts, double hash_share) {
    counts[input.network.loads[index].context.router] +=
        context_counts * (hash_share * input.shares[index][kDefaultClass]);
  };
  visit_loaded_entries(input.network.loads, std::span(assignment),
                       [&](size_t index, const ContextRanges& entry) {
                         add_counts(index, input.forecast.contexts[index].remaining_counts,
                                    compute_hash_share(entry.ranges));
                       });
  const std::vector<RangeChange> changes =
      list_range_changes(input.held_default_ranges, assignment);
  visit_loaded_entries(
      input.network.loads, std::span(changes), [&](size_t index, const RangeChange& change) {
        add_counts(index, input.forecast.contexts[index].move_counts, change.gained_share);
      });
  return counts;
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

ClassPlanner::ClassPlanner(const ControllerConfig& config, std::vector<AddressClass> router_classes)
    : edge_routers_(config.edge_routers),
      router_classes_(std::move(router_classes)),
      default_planner_(config.planner, config.get_router_count(), config.edge_routers, {}) {}

void ClassPlanner::set_topology(const Topology& topology) {
  if (!graphs_.empty() && get_graph().get_links() == topology.links) return;
  default_planner_.set_topology(topology);
  const Routing routing(topology);
  graphs_.clear();
  for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
    std::vector<RouterId> targets = edge_routers_;
    std::erase_if(targets,
                  [&](RouterId router) { return router_classes_[router] != address_class; });
    graphs_.emplace_back(topology, routing, PathEndpoints{edge_routers_, edge_routers_, targets});
  }
}

std::optional<ClassLevels> ClassPlanner::decode_levels(const pb::RangeTables& tables) const {
  const auto& stored = tables.class_levels();
  const auto vertex_count = static_cast<int>(get_graph().get_vertex_count());
  if (stored.size() != int{kClassCount - kFirstLearnedClass} * vertex_count) return std::nullopt;
  ClassLevels levels(kFirstLearnedClass);
  for (auto first = stored.begin(); first != stored.end(); first += vertex_count)
    levels.emplace_back(first, first + vertex_count);
  return levels;
}

pb::RangeTables ClassPlanner::encode_plan(const PlanInput& network, const ClassPlan& plan,
                                          const pb::RangeTables& current) const {
  RangeAssignment assignment;
  for (const ContextId id : get_graph().get_sorted_ids())
    assignment.push_back({get_graph().get_context(id)});
  const auto append_band = [&](AddressClass address_class, const RangesByContext& ranges) {
    auto entry = assignment.begin();
    for (const ContextId id : graphs_[address_class].get_sorted_ids())
      append_class_ranges(ranges[id], address_class, entry++->ranges);
  };
  append_band(kDefaultClass, index_ranges(get_graph(), plan.default_ranges));
  const RangeAssignment frozen = list_frozen_ranges(network, current);
  pb::RangeTables tables;
  for (AddressClass address_class = kFirstLearnedClass; address_class < kClassCount;
       ++address_class) {
    const VertexLevels& levels = plan.levels[address_class];
    const PlanningProblem problem(graphs_[address_class], network,
                                  extract_class_ranges(frozen, address_class), {}, {});
    RangesByContext ranges = compute_level_ranges(problem, levels);
    restore_frozen_ranges(problem, ranges);
    append_band(address_class, ranges);
    tables.mutable_class_levels()->Add(levels.begin(), levels.end());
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
    const ContextId id = get_graph().find_context(input.network.loads[index].context);
    if (id == kNoContext) continue;
    for (size_t address_class = kFirstLearnedClass; address_class < kClassCount; ++address_class) {
      const double share = input.shares[index][address_class];
      if (share > 0) loads[address_class].push_back({index, share, get_graph().get_arc(id)});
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
    const ContextId id = get_graph().find_context(change.context);
    if (id == kNoContext) continue;
    const ContextArc arc = get_graph().get_arc(id);
    for (size_t address_class = kFirstLearnedClass; address_class < kClassCount; ++address_class) {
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

std::vector<VersionMove> ClassPlanner::list_moves(
    const ClassInput& input, std::span<const VersionPointer> versions,
    std::span<const VersionMove> default_moves) const {
  std::vector<VersionMove> moves;
  std::optional<ClassLevels> previous;
  for (const VersionPointer& version : versions) {
    const VersionMove& default_move = default_moves[moves.size()];
    VersionMove& move =
        moves.emplace_back(VersionMove{default_move.commit_us, default_move.cutover_us});
    if (std::optional<ClassLevels> levels = decode_levels(version->tables)) {
      move.changes = list_changes(input, previous, *levels);
      previous = std::move(levels);
    } else {
      for (const ContextLoad& load : input.network.loads) move.changes.push_back({load.context});
    }
    visit_loaded_entries(input.network.loads, std::span(default_move.changes),
                         [&](size_t index, const RangeChange& change) {
                           move.changes[index].gained_share +=
                               input.shares[index][kDefaultClass] * change.gained_share;
                           move.changes[index].lost_share +=
                               input.shares[index][kDefaultClass] * change.lost_share;
                         });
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

ClassPlanner::RouterCounts ClassPlanner::count_class_records(const ClassInput& input,
                                                             const ClassLevels& levels) const {
  RouterCounts counts(input.network.routers.size());
  const std::vector<RangeChange> owned = list_changes(input, std::nullopt, levels);
  const std::vector<RangeChange> changes = list_changes(input, input.levels, levels);
  for (size_t index = 0; index < owned.size(); ++index) {
    const ContextForecast& forecast = input.forecast.contexts[index];
    counts[owned[index].context.router] += forecast.remaining_counts * owned[index].gained_share +
                                           forecast.move_counts * changes[index].gained_share;
  }
  return counts;
}

ControlInput ClassPlanner::make_default_input(const ClassInput& input,
                                              const ClassLevels& levels) const {
  ControlInput result{input.network, input.forecast, input.default_ranges,
                      input.held_default_ranges, input.is_overload_recent};
  for (size_t index = 0; index < input.shares.size(); ++index) {
    const double share = input.shares[index][kDefaultClass];
    result.network.loads[index].flow_count *= share;
    ContextForecast& forecast = result.forecast.contexts[index];
    forecast = {forecast.remaining_counts * share, forecast.move_counts * share};
  }
  const RouterCounts class_counts = count_class_records(input, levels);
  for (size_t router = 0; router < class_counts.size(); ++router) {
    if (input.network.routers[router].mode != RouterMode::kExcluded)
      result.forecast.committed_counts[router] += class_counts[router];
  }
  // The objective's unit is the flows of its input.
  result.forecast.worst_path_weight *=
      sum_ingress_flows(input.network.loads) / sum_ingress_flows(result.network.loads);
  if (input.is_for_boundary) result.target = &input.default_ranges;
  return result;
}

// `default_part` has the shed flows of all classes already. A level plan leaves no walk uncovered,
// so the other classes add only their moves, the error of their loads, and excluded routers.
PlanAssessment ClassPlanner::assess_plan(const ClassInput& input, const ClassPlan& plan,
                                         PlanAssessment default_part) const {
  const PlanInput& network = input.network;
  const std::vector<RangeChange> owned = list_changes(input, std::nullopt, plan.levels);
  const std::vector<RangeChange> changes = list_changes(input, input.levels, plan.levels);
  std::vector<double> class_loads(network.routers.size());
  double default_count = 0;
  double moved_count = 0;
  double cost = 0;
  for (size_t index = 0; index < network.loads.size(); ++index) {
    const auto& [context, flow_count] = network.loads[index];
    if (context.previous == kNoRouter)
      default_count += flow_count * input.shares[index][kDefaultClass];
    class_loads[context.router] += flow_count * owned[index].gained_share;
    moved_count += flow_count * changes[index].gained_share;
    cost += input.forecast.extra_record_cost *
            input.forecast.contexts[index].get_extra_record_count() * changes[index].gained_share;
  }
  default_count = std::max(default_count, 1.0);

  PlanAssessment assessment = std::move(default_part);
  PlanEvaluation& evaluation = assessment.evaluation;
  double missing_count = default_count * (1 - evaluation.total_coverage);
  const RouterCounts class_counts = count_class_records(input, plan.levels);
  const RouterCounts default_counts = count_default_records(input, plan.default_ranges);
  for (size_t router = 0; router < network.routers.size(); ++router) {
    const RouterCapacity& capacity = network.routers[router];
    const EpochCounts committed = input.forecast.committed_counts[router];
    const RouterCost whole(capacity, committed, input.forecast.relative_error);
    if (!whole.can_record()) {
      cost += weigh_epochs(class_counts[router]);
      missing_count += class_loads[router];
      continue;
    }
    cost += whole.compute_cost(class_counts[router] + default_counts[router]) -
            RouterCost(capacity, committed + class_counts[router], input.forecast.relative_error)
                .compute_cost(default_counts[router]);
    double& load = evaluation.router_loads[router];
    missing_count -= std::max(load - capacity.record_budget, 0.0);
    load += class_loads[router];
    missing_count += std::max(load - capacity.record_budget, 0.0);
    evaluation.peak_utilization =
        std::max(evaluation.peak_utilization, load / capacity.record_budget);
  }
  const double flow_count = sum_ingress_flows(network.loads);
  evaluation.total_coverage = std::clamp(1 - missing_count / flow_count, 0.0, 1.0);
  // Some class usually leaves a whole path to the fullest table.
  evaluation.min_coverage =
      std::min(evaluation.min_coverage, 1 / std::max(evaluation.peak_utilization, 1.0));
  assessment.cost = (assessment.cost * default_count + cost) / flow_count;
  assessment.worst_path_cost *= default_count / flow_count;
  assessment.moved_share = (assessment.moved_share * default_count + moved_count) / flow_count;
  for (size_t address_class = kFirstLearnedClass; address_class < kClassCount; ++address_class)
    assessment.needs_repair |= has_descent(address_class, plan.levels);
  return assessment;
}

ClassLevels ClassPlanner::solve_classes(const ClassInput& input, const ClassLevels& start,
                                        std::span<const size_t> classes, double relative_error,
                                        const PartTimer& start_part) const {
  const std::vector<std::vector<ClassLoad>> class_loads = list_class_loads(input);
  ClassLevels levels = start;
  RouterCounts planned_counts = count_default_records(input, input.default_ranges);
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
  forecast.relative_error = relative_error;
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
    levels[address_class] = solve_levels(problem, costs, OrderScope::kRouted, start[address_class],
                                         start_part(kClassCount));
    add_class_counts(address_class, 1);
  }
  return levels;
}

PlanAssessment ClassPlanner::assess_current_plan(const ClassInput& input) {
  if (!input.levels) return {};
  const ControlInput default_input = make_default_input(input, *input.levels);
  if (!std::exchange(has_default_traffic_, true))
    default_planner_.fit_traffic(default_input.network.loads);
  return assess_plan(input, {*input.levels, input.default_ranges},
                     default_planner_.assess_current_plan(default_input));
}

ClassPlan ClassPlanner::improve_plan(const ClassInput& input, const PartTimer& start_part) {
  const auto list_passes = [](int pass_count) {
    std::vector<size_t> classes;
    for (int pass = 0; pass < pass_count; ++pass) {
      for (size_t address_class = kFirstLearnedClass; address_class < kClassCount; ++address_class)
        classes.push_back(address_class);
    }
    return classes;
  };
  const double error = input.forecast.relative_error;
  ClassPlan plan;
  if (input.levels) {
    const int pass_count = input.is_for_boundary ? kBoundaryPassCount : kMidEpochPassCount;
    plan.levels = solve_classes(input, *input.levels, list_passes(pass_count), error, start_part);
  } else {
    plan.levels.resize(kFirstLearnedClass);
    plan.levels.resize(kClassCount, make_uniform_levels(get_graph(), kMaxLevel / 2));
    for (int pass = 0; pass < kInitialPassCount; ++pass) {
      plan.levels =
          solve_classes(input, plan.levels, list_passes(1),
                        std::max(error, std::ldexp(kInitialRelativeError, -pass)), start_part);
    }
  }
  PlanImprovement result = default_planner_.improve_plan(make_default_input(input, plan.levels),
                                                         std::bind_front(start_part, 1));
  has_default_traffic_ = true;
  if (!input.has_new_owners && !result.current.needs_repair &&
      result.current.cost <= result.plan.assessment.cost)
    result.plan = {input.default_ranges, std::move(result.current)};
  plan.default_ranges = std::move(result.plan.assignment);
  plan.assessment = assess_plan(input, plan, std::move(result.plan.assessment));
  return plan;
}

ClassPlan ClassPlanner::remove_overlaps(const ClassInput& input) {
  std::vector<size_t> classes;
  for (size_t address_class = kFirstLearnedClass; address_class < kClassCount; ++address_class) {
    if (has_descent(address_class, *input.levels)) classes.push_back(address_class);
  }
  // The solver makes its start valid even after the deadline.
  const auto expire_at_once = [](int64_t /*part_count*/) { return [] { return true; }; };
  ClassPlan plan{
      solve_classes(input, *input.levels, classes, input.forecast.relative_error, expire_at_once)};
  const ControlInput default_input = make_default_input(input, plan.levels);
  AssessedPlan result{input.default_ranges, default_planner_.assess_current_plan(default_input)};
  if (result.assessment.needs_repair) result = default_planner_.remove_overlaps(default_input).plan;
  plan.default_ranges = std::move(result.assignment);
  plan.assessment = assess_plan(input, plan, std::move(result.assessment));
  return plan;
}

}  // namespace flowstitch::controller
