#include "controller/planner/level_descent.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "controller/planner/closure.h"

namespace flowstitch::controller {
namespace {

constexpr Level kFirstStep = kMaxLevel / 4;
constexpr Level kStepDivisor = 4;
constexpr int kMaxCycleCount = 60;
constexpr double kMinRelativeCycleGain = 0.002;
constexpr double kRelativeRoundingError = 1e-11;

// Splits `vertices` into the sets that `arcs` connect.
AdjacencyLists<uint32_t> group_connected_vertices(size_t vertex_count,
                                                  std::span<const uint32_t> vertices,
                                                  std::span<const ClosureArc> arcs) {
  constexpr uint32_t kAbsent = UINT32_MAX;
  std::vector<uint32_t> parents(vertex_count, kAbsent);
  for (const uint32_t vertex : vertices) parents[vertex] = vertex;
  const auto find_root = [&](uint32_t vertex) {
    while (parents[vertex] != vertex) {
      parents[vertex] = parents[parents[vertex]];
      vertex = parents[vertex];
    }
    return vertex;
  };
  for (const ClosureArc& arc : arcs) {
    if (parents[arc.tail] == kAbsent || parents[arc.head] == kAbsent) continue;
    const uint32_t root = find_root(arc.head);
    parents[find_root(arc.tail)] = root;
  }
  return {vertex_count, [&](const auto& add) {
            for (const uint32_t vertex : vertices) add(find_root(vertex), vertex);
          }};
}

class LevelDescent {
 public:
  explicit LevelDescent(const LevelModel& model)
      : model_(model),
        constraints_(model.variables.size(),
                     [&](const auto& add) {
                       for (const LevelConstraint& constraint : model.constraints) {
                         add(constraint.upstream, constraint);
                         add(constraint.downstream, constraint);
                       }
                     }),
        loads_(model.router_loads),
        trial_loads_(loads_),
        is_router_changed_(loads_.size()) {
    for (const LevelVariable& variable : model.variables) levels_.push_back(variable.level);
    for (size_t router = 0; router < loads_.size(); ++router) {
      costs_.push_back(model.router_costs[router].compute_cost(loads_[router]));
    }
  }

  std::vector<Level> run_cycles(const DeadlineCheck& is_expired) {
    const bool is_start_late = is_expired && is_expired();
    for (int cycle = 0; cycle < kMaxCycleCount; ++cycle) {
      cycle_gain_ = 0;
      min_move_gain_ = kRelativeRoundingError * std::reduce(costs_.begin(), costs_.end());
      for (Level step = kFirstStep; step > 0; step /= kStepDivisor) {
        for (const Level signed_step : {step, -step}) move_single_variables(signed_step);
        for (const Level signed_step : {step, -step}) move_tied_variables(signed_step);
        if (!is_start_late && is_expired && is_expired()) return levels_;
      }
      if (cycle_gain_ <= kMinRelativeCycleGain * sum_recording_router_costs()) break;
      if (is_start_late) break;
    }
    return levels_;
  }

 private:
  double sum_recording_router_costs() const {
    double sum = 0;
    for (size_t router = 0; router < costs_.size(); ++router) {
      if (model_.router_costs[router].can_record()) sum += costs_[router];
    }
    return sum;
  }

  Level get_slack(const LevelConstraint& constraint) const {
    return levels_[constraint.downstream] - levels_[constraint.upstream];
  }

  EpochCounts& get_trial_load(RouterId router) {
    if (!is_router_changed_[router]) changed_routers_.push_back(router);
    is_router_changed_[router] = 1;
    return trial_loads_[router];
  }

  // Adds a move to the trial. Inversions of constraints within `tie_distance` are not counted.
  void add_trial_move(uint32_t variable, Level step, Level tie_distance = 0) {
    const LevelVariable& start = model_.variables[variable];
    const Level before = levels_[variable] - start.level;
    const Level after = std::clamp(levels_[variable] + step, 0, kMaxLevel) - start.level;
    const Level added_rise = std::max(after, 0) - std::max(before, 0);
    const Level added_fall = std::min(before, 0) - std::min(after, 0);
    trial_cost_ += start.move_cost * (added_rise + added_fall);
    for (const LevelTerm& term : model_.terms[variable]) {
      const double unheld_count = term.count_unheld_flows(after) - term.count_unheld_flows(before);
      get_trial_load(term.router) += term.counts_per_rise * added_rise +
                                     term.counts_per_fall * added_fall + EpochCounts{-unheld_count};
      trial_cost_ += kUnheldFlowCost * unheld_count;
    }
    if (model_.allows_inversion) add_trial_inversions(variable, after - before, tie_distance);
    previous_levels_.emplace_back(variable, levels_[variable]);
    levels_[variable] = start.level + after;
  }

  void add_trial_inversions(uint32_t variable, Level step, Level tie_distance) {
    for (const LevelConstraint& constraint : constraints_[variable]) {
      const Level slack = get_slack(constraint);
      const Level new_slack = slack + (constraint.downstream == variable ? step : -step);
      const Level added_inversion = std::min(slack, 0) - std::min(new_slack, 0);
      if (added_inversion == 0 || std::abs(slack) < tie_distance) continue;
      const EpochCounts duplicate_counts = constraint.duplicate_counts * added_inversion;
      get_trial_load(constraint.router) += duplicate_counts;
      trial_cost_ += model_.duplicate_cost * duplicate_counts.next;
    }
  }

  double compute_trial_gain() const {
    double gain = -trial_cost_;
    for (const RouterId router : changed_routers_) {
      gain += costs_[router] - model_.router_costs[router].compute_cost(trial_loads_[router]);
    }
    return gain;
  }

  void discard_trial() {
    for (const auto& [variable, level] : previous_levels_) levels_[variable] = level;
    for (const RouterId router : changed_routers_) {
      trial_loads_[router] = loads_[router];
      is_router_changed_[router] = 0;
    }
    previous_levels_.clear();
    changed_routers_.clear();
    trial_cost_ = 0;
  }

  // Moves all of `variables` by `step` if that lowers the cost.
  bool try_move(std::span<const uint32_t> variables, Level step) {
    for (const uint32_t variable : variables) add_trial_move(variable, step);
    const double gain = compute_trial_gain();
    const bool is_accepted = gain > min_move_gain_;
    if (is_accepted) {
      cycle_gain_ += gain;
      previous_levels_.clear();
      for (const RouterId router : changed_routers_) {
        loads_[router] = trial_loads_[router];
        costs_[router] = model_.router_costs[router].compute_cost(loads_[router]);
      }
    }
    discard_trial();
    return is_accepted;
  }

  Level limit_step(uint32_t variable, Level step) const {
    if (model_.allows_inversion) return step;
    for (const LevelConstraint& constraint : constraints_[variable]) {
      step = constraint.upstream == variable ? std::min(step, get_slack(constraint))
                                             : std::max(step, -get_slack(constraint));
      if (step == 0) break;
    }
    return step;
  }

  void move_single_variables(Level step) {
    for (uint32_t variable = 0; variable < levels_.size(); ++variable) {
      if (model_.variables[variable].is_fixed) continue;
      const Level feasible_step = limit_step(variable, step);
      if (feasible_step != 0) try_move({&variable, 1}, feasible_step);
    }
  }

  // An arc leads from a variable to another that it would pass if it moved alone.
  std::vector<ClosureArc> list_tie_arcs(Level step) const {
    std::vector<ClosureArc> arcs;
    for (const LevelConstraint& constraint : model_.constraints) {
      if (std::abs(get_slack(constraint)) >= std::abs(step)) continue;
      arcs.push_back(step > 0 ? ClosureArc{constraint.upstream, constraint.downstream}
                              : ClosureArc{constraint.downstream, constraint.upstream});
      if (!model_.allows_inversion) continue;
      const EpochCounts duplicate_counts = constraint.duplicate_counts * std::abs(step);
      const EpochCounts load = loads_[constraint.router] + duplicate_counts;
      arcs.back().penalty = model_.router_costs[constraint.router].compute_cost(load) -
                            costs_[constraint.router] +
                            model_.duplicate_cost * duplicate_counts.next;
    }
    return arcs;
  }

  void move_tied_variables(Level step) {
    std::vector<double> gains(levels_.size(), -std::numeric_limits<double>::infinity());
    for (uint32_t variable = 0; variable < levels_.size(); ++variable) {
      if (model_.variables[variable].is_fixed) continue;
      add_trial_move(variable, step, std::abs(step));
      gains[variable] = compute_trial_gain();
      discard_trial();
    }
    const std::vector<ClosureArc> arcs = list_tie_arcs(step);
    const std::vector<uint32_t> closure = closure_solver_.find_closure(gains, arcs);
    if (closure.empty()) return;
    const AdjacencyLists<uint32_t> groups = group_connected_vertices(levels_.size(), closure, arcs);
    for (const uint32_t root : closure) {
      if (!groups[root].empty()) try_move(groups[root], step);
    }
  }

  const LevelModel& model_;
  AdjacencyLists<LevelConstraint> constraints_;  // By variable.
  std::vector<Level> levels_;
  std::vector<EpochCounts> loads_;
  std::vector<double> costs_;
  double cycle_gain_ = 0;
  double min_move_gain_ = 0;
  ClosureSolver closure_solver_;

  // The trial: moves that are applied to levels_ and can still be discarded.
  std::vector<std::pair<uint32_t, Level>> previous_levels_;
  std::vector<EpochCounts> trial_loads_;
  std::vector<uint8_t> is_router_changed_;
  std::vector<RouterId> changed_routers_;
  double trial_cost_ = 0;
};

}  // namespace

std::vector<Level> minimize_level_cost(const LevelModel& model, const DeadlineCheck& is_expired) {
  return LevelDescent(model).run_cycles(is_expired);
}

}  // namespace flowstitch::controller
