#include "controller/planner/level_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {
namespace {

constexpr Level kUnknownLevel = -1;
// Added to each context of a router that cannot record, so that idle paths avoid it too.
constexpr double kMinExcludedFlowCount = 1;
// Of moving the level of a link that is down across the whole hash space, as a share of a table.
constexpr double kDownLinkMoveCost = 0.1;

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

// The levels above (`direction` 1) or below (-1) `level` that `held_mask` has without a gap.
Level measure_held_distance(const SliceMask& held_mask, Level level, int direction) {
  constexpr Level kLevelsPerSlice = kMaxLevel / kSliceCount;
  const int first = (level + kLevelsPerSlice / 2 - 1) / kLevelsPerSlice - (direction < 0 ? 1 : 0);
  const int slice =
      direction > 0 ? (~held_mask).find_slice(first) : (~held_mask).find_slice_before(first + 1);
  return slice < 0 || slice == kSliceCount ? kMaxLevel : std::abs(slice - first) * kLevelsPerSlice;
}

// For the range [begin, end) of a context between the variables of `upstream` and `downstream`.
// Returns the past flows that the range lacks already.
double add_unheld_rates(const ContextHolding& holding, Level begin, Level end, LevelTerm& upstream,
                        LevelTerm& downstream) {
  const double count = holding.past_count / kMaxLevel;
  if (count <= 0) return 0;
  // The ends of an empty range may move together, so its rates are linear and cancel.
  const auto add_rate = [&](Level distance, UnheldRate& outward, UnheldRate& inward) {
    if (distance == kMaxLevel) return;
    if (begin < end) {
      outward.distant_count += count;
      outward.held_distance += (distance - outward.held_distance) * count / outward.distant_count;
    } else if (distance == 0) {
      outward.count += count;
      inward.count -= count;
    }
  };
  add_rate(measure_held_distance(holding.held_mask, begin, -1), upstream.unheld_fall,
           downstream.unheld_fall);
  add_rate(measure_held_distance(holding.held_mask, end, 1), downstream.unheld_rise,
           upstream.unheld_rise);
  const auto round_level = [](Level level) {
    return (level * kSliceCount + kMaxLevel / 2 - 1) / kMaxLevel;
  };
  const SliceMask mask = SliceMask::make_interval(round_level(begin), round_level(end));
  return holding.past_count * holding.compute_unheld_width(mask, mask);
}

void add_context_terms(const PlanningProblem& problem, const LinkOrder& order,
                       const CostModel& costs, bool is_start_in_force, LevelModel& model) {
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
  for (const ContextId id : problem.graph.get_sorted_ids()) {
    if (id >= costs.contexts.size()) continue;
    const uint32_t upstream = order.components[problem.graph.get_arc(id).tail];
    const uint32_t downstream = order.components[problem.graph.get_arc(id).head];
    if (upstream == downstream) continue;
    const RouterId router = problem.graph.get_router(id);
    const Level width = model.variables[downstream].level - model.variables[upstream].level;
    const Context& context = problem.graph.get_context(id);
    const bool is_spare = id >= problem.graph.get_routed_count();
    const bool is_transit = is_router(context.previous) && is_router(context.next);
    const ContextForecast& forecast = costs.contexts[id];
    // No constraint keeps the width of a spare transit context from becoming negative.
    if (is_spare && (forecast.remaining_counts.next == 0 || (is_transit && width <= 0))) continue;

    EpochCounts counts = forecast.remaining_counts * (1.0 / kMaxLevel);
    if (!model.router_costs[router].can_record()) {
      if (is_spare) continue;
      counts.next += kMinExcludedFlowCount / kMaxLevel;
    }
    model.router_loads[router] += counts * std::max(width, 0);
    // A range gains what either end moves outward, but an empty one gains only its new width.
    const EpochCounts outward =
        counts + forecast.move_counts * (is_start_in_force ? 1.0 / kMaxLevel : 0);
    const EpochCounts inward = (width > 0 ? counts : outward) * -1;
    const auto add_term = [&](uint32_t variable, EpochCounts rise, EpochCounts fall) {
      LevelTerm& term = get_term(variable, router);
      term.counts_per_rise += rise;
      term.counts_per_fall += fall;
    };
    add_term(upstream, inward, outward);
    add_term(downstream, outward, inward);
    if (is_start_in_force && !costs.holdings.empty()) {
      model.router_loads[router].open -= add_unheld_rates(
          costs.holdings[id], model.variables[upstream].level, model.variables[downstream].level,
          get_term(upstream, router), get_term(downstream, router));
    }
    if (is_start_in_force && (width > 0 || !model.allows_inversion)) {
      model.variables[downstream].move_cost +=
          costs.extra_record_cost * forecast.get_extra_record_count() / kMaxLevel;
    }
    if (model.allows_inversion && counts.next > 0) {
      model.constraints.push_back({upstream, downstream, router, inward * -1});
    }
  }
  model.terms = AdjacencyLists<LevelTerm>(model.variables.size(), [&](const auto& add) {
    for (const auto& [variable, term] : terms) add(variable, term);
  });
}

// The last few flows of a failed link would otherwise move its level to an extreme, which overloads
// one of its routers when the link returns.
void add_down_link_move_costs(const PlanningProblem& problem, const LinkOrder& order,
                              LevelModel& model) {
  const std::vector<Link>& links = problem.graph.get_links();
  for (VertexId vertex = 0; vertex < links.size(); ++vertex) {
    if (links[vertex].is_up) continue;
    model.variables[order.components[vertex]].move_cost +=
        kDownLinkMoveCost * problem.input.routers[links[vertex].source].record_budget / kMaxLevel;
  }
}

Level get_width(const VertexLevels& levels, const ContextArc& arc) {
  return std::max(levels[arc.head] - levels[arc.tail], 0);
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

VertexLevels solve_levels(const PlanningProblem& problem, const CostModel& costs, OrderScope scope,
                          const std::optional<VertexLevels>& current,
                          const DeadlineCheck& is_expired) {
  const LinkOrder order = compute_link_order(problem.graph, scope);
  const VertexLevels start = current ? *current : make_uniform_levels(problem.graph, kMaxLevel / 2);
  LevelModel model{.variables = build_variables(problem, order, start, current.has_value()),
                   .allows_inversion = scope == OrderScope::kNone,
                   .duplicate_cost = costs.extra_record_cost,
                   .router_costs = costs.routers,
                   .router_loads = std::vector<EpochCounts>(problem.graph.get_router_count())};
  add_context_terms(problem, order, costs, current.has_value(), model);
  if (current) add_down_link_move_costs(problem, order, model);
  for (const OrderArc& arc : order.arcs) {
    const LevelVariable& upstream = model.variables[arc.upstream];
    const LevelVariable& downstream = model.variables[arc.downstream];
    const bool is_implied_by_bounds = (upstream.is_fixed && upstream.level == 0) ||
                                      (downstream.is_fixed && downstream.level == kMaxLevel);
    if (!is_implied_by_bounds) model.constraints.push_back({arc.upstream, arc.downstream});
  }
  const std::vector<Level> component_levels = minimize_level_cost(model, is_expired);
  VertexLevels levels;
  for (const uint32_t component : order.components) levels.push_back(component_levels[component]);
  return levels;
}

std::vector<double> compute_level_loads(const PlanningProblem& problem,
                                        const VertexLevels& levels) {
  std::vector<double> loads(problem.graph.get_router_count());
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    loads[problem.graph.get_router(id)] +=
        problem.flow_counts[id] * get_width(levels, problem.graph.get_arc(id)) / kMaxLevel;
  }
  return loads;
}

RangesByContext compute_level_ranges(const PlanningProblem& problem, const VertexLevels& levels) {
  RangesByContext ranges(problem.graph.get_context_count());
  visit_indexes(problem.graph.get_threads(), ranges.size(), [&](size_t id) {
    const ContextArc arc = problem.graph.get_arc(id);
    if (get_width(levels, arc) == 0) return;
    ranges[id] = {{levels[arc.tail] * kHashesPerLevel, levels[arc.head] * kHashesPerLevel}};
  });
  clear_excluded_ranges(problem, ranges);
  return ranges;
}

}  // namespace flowstitch::controller
