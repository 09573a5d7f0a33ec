#include "controller/planner/level_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace flowstitch::controller {
namespace {

constexpr uint64_t kHashesPerLevel = kHashSpaceSize / kMaxLevel;
constexpr Level kUnknownLevel = -1;
constexpr double kMovedFlowCost = 0.004;
// Added to each context of a router that cannot record, so that idle paths avoid it too.
constexpr double kMinExcludedFlowCount = 1;

VertexLevels make_uniform_levels(const ContextGraph& graph, Level link_level) {
  VertexLevels levels(graph.get_vertex_count(), link_level);
  for (RouterId router = 0; router < graph.get_router_count(); ++router) {
    levels[graph.get_ingress_vertex(router)] = 0;
    levels[graph.get_egress_vertex(router)] = kMaxLevel;
  }
  return levels;
}

// Raises (`sign` 1) or lowers (`sign` -1) all levels reachable from `root` to at least its own.
void propagate_level(const AdjacencyLists<uint32_t>& neighbors, uint32_t root, int sign,
                     std::vector<LevelVariable>& variables) {
  const Level level = variables[root].level;
  for (std::vector<uint32_t> stack = {root}; !stack.empty();) {
    const uint32_t variable = stack.back();
    stack.pop_back();
    for (const uint32_t neighbor : neighbors[variable]) {
      if (sign * (variables[neighbor].level - level) >= 0) continue;
      variables[neighbor].level = level;
      stack.push_back(neighbor);
    }
  }
}

// Makes `variables` satisfy `order`. Of two in conflict, the one of lower priority changes.
void enforce_order(const LinkOrder& order, const std::vector<double>& priorities,
                   std::vector<LevelVariable>& variables) {
  const AdjacencyLists<uint32_t> successors(variables.size(), [&](const auto& add) {
    for (const OrderArc& arc : order.arcs) add(arc.upstream, arc.downstream);
  });
  const AdjacencyLists<uint32_t> predecessors(variables.size(), [&](const auto& add) {
    for (const OrderArc& arc : order.arcs) add(arc.downstream, arc.upstream);
  });
  std::vector<uint32_t> roots(variables.size());
  std::iota(roots.begin(), roots.end(), 0);
  std::ranges::stable_sort(roots, std::greater{}, [&](uint32_t root) { return priorities[root]; });
  for (const uint32_t root : roots) {
    propagate_level(successors, root, 1, variables);
    propagate_level(predecessors, root, -1, variables);
  }
}

// A component starts at the level of a link of a frozen router, or else of its busiest link.
std::vector<LevelVariable> build_variables(const PlanningProblem& problem, const LinkOrder& order,
                                           const VertexLevels& start, bool is_start_in_force) {
  constexpr double kFixedPriority = std::numeric_limits<double>::infinity();
  const ContextGraph& graph = problem.graph;
  std::vector<double> flow_counts(graph.get_vertex_count());
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    flow_counts[graph.get_arc(id).head] += problem.flow_counts[id];
  }
  const auto is_frozen = [&](RouterId router) {
    return is_start_in_force && problem.input.routers[router].mode == RouterMode::kFrozen;
  };
  std::vector<LevelVariable> variables(order.component_count);
  std::vector<double> priorities(order.component_count, -1);
  const std::vector<Link>& links = graph.get_links();
  for (VertexId vertex = 0; vertex < start.size(); ++vertex) {
    const bool is_fixed = vertex >= links.size() || is_frozen(links[vertex].source) ||
                          is_frozen(links[vertex].target);
    const double priority = is_fixed ? kFixedPriority : flow_counts[vertex];
    const uint32_t component = order.components[vertex];
    if (priority <= priorities[component]) continue;
    priorities[component] = priority;
    variables[component] = {start[vertex], is_fixed};
  }
  enforce_order(order, priorities, variables);
  return variables;
}

void add_context_terms(const PlanningProblem& problem, const LinkOrder& order,
                       double moved_flow_cost, LevelModel& model) {
  // Contexts ascend by router, so a variable's term for a router is always its latest term.
  std::vector<std::pair<uint32_t, LevelTerm>> terms;
  std::vector<size_t> latest_indexes(model.variables.size(), SIZE_MAX);
  const auto get_term = [&](uint32_t variable, RouterId router) -> LevelTerm& {
    size_t& index = latest_indexes[variable];
    if (index == SIZE_MAX || terms[index].second.router != router) {
      index = terms.size();
      terms.emplace_back(variable, LevelTerm{router});
    }
    return terms[index].second;
  };
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    const uint32_t upstream = order.components[problem.graph.get_arc(id).tail];
    const uint32_t downstream = order.components[problem.graph.get_arc(id).head];
    if (upstream == downstream) continue;
    const RouterId router = problem.graph.get_router(id);
    const double added_count = model.router_costs[router].can_record() ? 0 : kMinExcludedFlowCount;
    const double count_per_level = (problem.flow_counts[id] + added_count) / kMaxLevel;
    const Level width = model.variables[downstream].level - model.variables[upstream].level;
    model.router_loads[router].record_count += count_per_level * std::max(width, 0);
    // A range gains what either end moves outward, but an empty one gains only its new width.
    const double offset_count = width > 0 ? 0 : count_per_level;
    const auto add_term = [&](uint32_t variable, double records, double rise, double fall) {
      LevelTerm& term = get_term(variable, router);
      term.records_per_rise += records;
      term.gain_per_rise += rise;
      term.gain_per_fall += fall;
    };
    add_term(upstream, -count_per_level, -offset_count, count_per_level);
    add_term(downstream, count_per_level, count_per_level, -offset_count);
    model.variables[downstream].move_cost += moved_flow_cost * count_per_level;
    if (model.allows_inversion && count_per_level > 0) {
      model.constraints.push_back({upstream, downstream, router, count_per_level});
    }
  }
  model.terms = AdjacencyLists<LevelTerm>(model.variables.size(), [&](const auto& add) {
    for (const auto& [variable, term] : terms) add(variable, term);
  });
}

Level get_width(const VertexLevels& levels, const ContextArc& arc) {
  return std::max(levels[arc.head] - levels[arc.tail], 0);
}

LevelPlan build_plan(const PlanningProblem& problem, const LinkOrder& order,
                     const LevelSolution& solution) {
  LevelPlan plan{.router_loads = std::vector<double>(problem.graph.get_router_count())};
  for (const uint32_t component : order.components) {
    plan.levels.push_back(solution.levels[component]);
  }
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    plan.router_loads[problem.graph.get_router(id)] +=
        problem.flow_counts[id] * get_width(plan.levels, problem.graph.get_arc(id)) / kMaxLevel;
  }
  const PlanInput& input = problem.input;
  for (size_t router = 0; router < input.routers.size(); ++router) {
    const RouterCapacity& capacity = input.routers[router];
    const double budget = problem.get_usable_budget(router);
    const double open_epoch_load =
        input.remaining_epoch_share * plan.router_loads[router] +
        input.rerecorded_flow_share * solution.router_loads[router].gained_count;
    plan.overflow_count += std::max(0.0, plan.router_loads[router] - budget);
    plan.open_epoch_overflow_count +=
        std::max(0.0, open_epoch_load - std::max(0.0, budget - capacity.used_record_count));
  }
  return plan;
}

}  // namespace

std::optional<VertexLevels> infer_levels(const PlanningProblem& problem) {
  if (!problem.has_current_ranges) return std::nullopt;
  const ContextGraph& graph = problem.graph;
  VertexLevels levels = make_uniform_levels(graph, kUnknownLevel);
  const auto match_level = [&](VertexId vertex, uint64_t hash) {
    if (levels[vertex] == kUnknownLevel) levels[vertex] = hash / kHashesPerLevel;
    return levels[vertex] * kHashesPerLevel == hash;
  };
  std::vector<uint8_t> has_ranges(graph.get_router_count());
  for (ContextId id = 0; id < graph.get_context_count(); ++id) {
    const HashRanges& ranges = problem.current_ranges[id];
    if (ranges.empty()) continue;
    has_ranges[graph.get_router(id)] = 1;
    if (!match_level(graph.get_arc(id).tail, ranges.front().begin) ||
        !match_level(graph.get_arc(id).head, ranges.back().end)) {
      return std::nullopt;
    }
  }
  // A source with ranges has an ingress context that reveals every level but 0, and a target with
  // ranges an egress context that reveals every level but kMaxLevel.
  for (VertexId vertex = 0; vertex < graph.get_link_count(); ++vertex) {
    if (levels[vertex] != kUnknownLevel) continue;
    const Link& link = graph.get_links()[vertex];
    levels[vertex] = kMaxLevel / 2 * (1 - has_ranges[link.source] + has_ranges[link.target]);
  }
  return levels;
}

LevelPlan solve_levels(const PlanningProblem& problem, OrderScope scope,
                       const std::optional<VertexLevels>& current) {
  const LinkOrder order = compute_link_order(problem.graph, scope);
  const VertexLevels start = current ? *current : make_uniform_levels(problem.graph, kMaxLevel / 2);
  LevelModel model{.variables = build_variables(problem, order, start, current.has_value()),
                   .allows_inversion = scope == OrderScope::kNone,
                   .router_costs = build_router_costs(problem),
                   .router_loads = std::vector<RouterLoad>(problem.graph.get_router_count())};
  add_context_terms(problem, order, current ? kMovedFlowCost : 0, model);
  for (const OrderArc& arc : order.arcs) {
    const LevelVariable& upstream = model.variables[arc.upstream];
    const LevelVariable& downstream = model.variables[arc.downstream];
    const bool is_implied_by_bounds = (upstream.is_fixed && upstream.level == 0) ||
                                      (downstream.is_fixed && downstream.level == kMaxLevel);
    if (!is_implied_by_bounds) model.constraints.push_back({arc.upstream, arc.downstream});
  }
  return build_plan(problem, order, minimize_level_cost(model, problem.deadline_check));
}

RangesByContext compute_level_ranges(const PlanningProblem& problem, const LevelPlan& plan) {
  RangesByContext ranges(problem.graph.get_context_count());
  for (ContextId id = 0; id < ranges.size(); ++id) {
    const ContextArc arc = problem.graph.get_arc(id);
    if (get_width(plan.levels, arc) == 0 || problem.get_mode(id) == RouterMode::kExcluded) {
      continue;
    }
    const uint64_t begin = plan.levels[arc.tail] * kHashesPerLevel;
    const uint64_t end = plan.levels[arc.head] * kHashesPerLevel;
    const RouterId router = problem.graph.get_router(id);
    const double budget = problem.input.routers[router].record_budget;
    if (problem.is_load_transient() || plan.router_loads[router] <= budget) {
      ranges[id] = {{begin, end}};
      continue;
    }
    // Trimming the middle keeps both ends, from which infer_levels recovers the levels.
    const auto half_width = static_cast<uint64_t>(static_cast<double>(end - begin) * budget /
                                                  plan.router_loads[router] / 2);
    if (half_width > 0) ranges[id] = {{begin, begin + half_width}, {end - half_width, end}};
  }
  return ranges;
}

}  // namespace flowstitch::controller
