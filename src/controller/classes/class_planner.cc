#include "controller/classes/class_planner.h"

#include <algorithm>

#include "common/protocol/range_table.h"

namespace flowstitch::controller {
namespace {

double get_owned_share(const VertexLevels& levels, ContextArc arc) {
  return std::max(levels[arc.head] - levels[arc.tail], 0) / double{kMaxLevel};
}

// The share of a class's hashes that `arc` owns under `after` and not under `before`.
double get_gained_share(const VertexLevels& before, const VertexLevels& after, ContextArc arc) {
  const Level kept =
      std::min(before[arc.head], after[arc.head]) - std::max(before[arc.tail], after[arc.tail]);
  return get_owned_share(after, arc) - std::max(kept, 0) / double{kMaxLevel};
}

bool is_frozen_hop(const PlanInput& network, RouterId hop) {
  return is_router(hop) && network.routers[hop].mode == RouterMode::kFrozen;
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

std::optional<ClassLevels> ClassPlanner::decode_levels(const Version& version) const {
  const auto& stored = version.tables.class_levels();
  const auto vertex_count = static_cast<int>(graphs_.front().get_vertex_count());
  if (stored.size() != int{kClassCount} * vertex_count) return std::nullopt;
  ClassLevels levels;
  for (auto first = stored.begin(); first != stored.end(); first += vertex_count)
    levels.emplace_back(first, first + vertex_count);
  return levels;
}

pb::RangeTables ClassPlanner::encode_levels(const PlanInput& network,
                                            const ClassLevels& levels) const {
  constexpr uint64_t kHashesPerClassLevel = kHashesPerClass / kMaxLevel;
  const ContextGraph& graph = graphs_.front();
  std::vector<std::vector<ContextRanges>> contexts(network.routers.size());
  for (const ContextId id : graph.get_sorted_ids()) {
    if (network.routers[graph.get_router(id)].mode == RouterMode::kExcluded) continue;
    HashRanges ranges;
    for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
      const auto get_hash = [&](VertexId vertex) {
        return address_class * kHashesPerClass +
               levels[address_class][vertex] * kHashesPerClassLevel;
      };
      const HashRange range{get_hash(graph.get_arc(id).tail), get_hash(graph.get_arc(id).head)};
      if (range.begin >= range.end) continue;
      if (ranges.empty() || ranges.back().end < range.begin) ranges.push_back(range);
      ranges.back().end = range.end;
    }
    if (!ranges.empty())
      contexts[graph.get_router(id)].push_back({graph.get_context(id), std::move(ranges)});
  }
  pb::RangeTables tables;
  for (const auto& router_contexts : contexts)
    *tables.add_routers() = encode_range_table(router_contexts);
  for (const VertexLevels& entry : levels)
    tables.mutable_class_levels()->Add(entry.begin(), entry.end());
  return tables;
}

void ClassPlanner::visit_class_loads(const ClassInput& input, const auto& visit) const {
  for (size_t index = 0; index < input.shares.size(); ++index) {
    const ContextId id = graphs_.front().find_context(input.network.loads[index].context);
    for (size_t address_class = 0; id != kNoContext && address_class < kClassCount;
         ++address_class) {
      const double share = input.shares[index][address_class];
      if (share > 0) visit(index, address_class, share, graphs_.front().get_arc(id));
    }
  }
}

std::vector<RangeChange> ClassPlanner::list_changes(const ClassInput& input,
                                                    const std::optional<ClassLevels>& before,
                                                    const ClassLevels& after) const {
  std::vector<RangeChange> changes;
  for (const ContextLoad& load : input.network.loads) changes.push_back({load.context});
  visit_class_loads(input, [&](size_t index, size_t address_class, double share, ContextArc arc) {
    const VertexLevels& levels = after[address_class];
    if (before) {
      changes[index].gained_share +=
          share * get_gained_share((*before)[address_class], levels, arc);
      changes[index].lost_share += share * get_gained_share(levels, (*before)[address_class], arc);
    } else {
      changes[index].gained_share += share * get_owned_share(levels, arc);
    }
  });
  return changes;
}

std::vector<VersionMove> ClassPlanner::list_moves(const ClassInput& input,
                                                  std::span<const VersionPointer> versions) const {
  std::vector<VersionMove> moves;
  std::optional<ClassLevels> previous;
  for (const VersionPointer& version : versions) {
    std::optional<ClassLevels> levels = decode_levels(*version);
    if (!levels) continue;
    moves.push_back({version->get_info().commit_us(), version->get_info().cutover_us(),
                     list_changes(input, previous, *levels)});
    previous = std::move(levels);
  }
  return moves;
}

// The levels around an unreachable router cannot change, so a descent there stays.
bool ClassPlanner::has_descent(const PlanInput& network, const ClassLevels& levels) const {
  for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
    const ContextGraph& graph = graphs_[address_class];
    for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
      const auto [tail, head] = graph.get_arc(id);
      if (levels[address_class][tail] <= levels[address_class][head]) continue;
      const auto [previous, router, next] = graph.get_context(id);
      if (!is_frozen_hop(network, previous) && !is_frozen_hop(network, router) &&
          !is_frozen_hop(network, next))
        return true;
    }
  }
  return false;
}

PlanAssessment ClassPlanner::assess_levels(const ClassInput& input,
                                           const ClassLevels& levels) const {
  const PlanInput& network = input.network;
  PlanAssessment assessment;
  PlanEvaluation& evaluation = assessment.evaluation;
  evaluation.has_overlap = has_descent(network, levels);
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
    assessment.cost += kExtraRecordCost * forecast.get_extra_record_count() * gained_share;
  }
  evaluation.total_coverage = 1;
  for (size_t router = 0; router < network.routers.size(); ++router) {
    const double budget = network.routers[router].record_budget;
    const EpochCounts committed = input.forecast.committed_counts[router];
    const EpochCounts total = committed + planned_counts[router];
    assessment.cost += RouterCost(network.routers[router], committed, input.forecast.relative_error)
                           .compute_cost(planned_counts[router]);
    assessment.has_overflow |= std::max(total.open, total.next) > budget;
    evaluation.peak_utilization =
        std::max(evaluation.peak_utilization, evaluation.router_loads[router] / budget);
    evaluation.total_coverage -=
        std::max(evaluation.router_loads[router] - budget, 0.0) / flow_count;
  }
  evaluation.min_coverage = 1 / std::max(evaluation.peak_utilization, 1.0);
  assessment.cost /= flow_count;
  assessment.moved_share /= flow_count;
  return assessment;
}

ClassLevels ClassPlanner::improve_levels(const ClassInput& input, const StageTimer& start_class) {
  struct ClassLoad {
    ContextLoad load;
    ContextForecast forecast;
    ContextArc arc;
  };
  std::vector<std::vector<ClassLoad>> class_loads(kClassCount);
  visit_class_loads(input, [&](size_t index, size_t address_class, double share, ContextArc arc) {
    const auto& [context, flow_count] = input.network.loads[index];
    const ContextForecast& forecast = input.forecast.contexts[index];
    class_loads[address_class].push_back(
        {{context, flow_count * share},
         {forecast.remaining_counts * share, forecast.move_counts * share},
         arc});
  });
  const ClassLevels start = input.current.value_or(
      ClassLevels(kClassCount, VertexLevels(graphs_.front().get_vertex_count())));
  ClassLevels levels = start;
  std::vector<EpochCounts> planned_counts(input.network.routers.size());
  const auto add_class_counts = [&](size_t address_class, double sign) {
    for (const auto& [load, forecast, arc] : class_loads[address_class]) {
      planned_counts[load.context.router] +=
          (forecast.remaining_counts * get_owned_share(levels[address_class], arc) +
           forecast.move_counts *
               get_gained_share(start[address_class], levels[address_class], arc)) *
          sign;
    }
  };
  for (size_t address_class = 0; address_class < kClassCount; ++address_class)
    add_class_counts(address_class, 1);

  PlanInput network = input.network;
  Forecast forecast = input.forecast;
  // The default class is last, because its moves are the least specific.
  for (size_t address_class = kClassCount; address_class-- > 0;) {
    network.loads.clear();
    forecast.contexts.clear();
    for (const ClassLoad& entry : class_loads[address_class]) {
      network.loads.push_back(entry.load);
      forecast.contexts.push_back(entry.forecast);
    }
    const PlanningProblem problem(graphs_[address_class], network, {}, {}, {});
    CostModel costs = make_forecast_cost_model(problem, forecast);
    add_class_counts(address_class, -1);
    costs.other_class_counts = planned_counts;
    levels[address_class] = solve_levels(
        problem, costs, OrderScope::kRouted,
        input.current ? std::optional(start[address_class]) : std::nullopt, start_class());
    const std::vector<Link>& links = problem.graph.get_links();
    for (VertexId vertex = 0; input.current && vertex < links.size(); ++vertex) {
      if (is_frozen_hop(network, links[vertex].source) ||
          is_frozen_hop(network, links[vertex].target))
        levels[address_class][vertex] = start[address_class][vertex];
    }
    add_class_counts(address_class, 1);
  }
  // The first flows of an idle class come from the default class, whose levels suit every route.
  for (size_t address_class = 0; address_class < kClassCount; ++address_class) {
    const auto is_frozen = [](const RouterCapacity& router) {
      return router.mode == RouterMode::kFrozen;
    };
    if (class_loads[address_class].empty() && std::ranges::none_of(network.routers, is_frozen))
      levels[address_class] = levels[kDefaultClass];
  }
  return levels;
}

}  // namespace flowstitch::controller
