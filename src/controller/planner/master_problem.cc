#include "controller/planner/master_problem.h"

#include <algorithm>
#include <numeric>

#include "common/base/hash_ranges.h"
#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {
namespace {

constexpr double kTolerance = 1e-6;
constexpr double kMinSliceWidth = 1e-9;
constexpr double kShortfallCost = 100;
constexpr size_t kMaxNewPathRowCount = 64;
constexpr int kMaxRowIdleCount = 100;
constexpr int kMaxColumnIdleCount = 60;
// A transient load may end before a table fills, so overloading costs less than a gap.
constexpr double kTransientOverloadCost = 0.9;
constexpr double kMaxTransientOverload = 0.25;

}  // namespace

enum class ConstraintKind { kBlock, kBudget, kOpenEpochBudget, kPath, kFloor, kColumnBound };
// The first three kinds have one column each, whose index is the enumerator's value.
enum ColumnKind { kMinCoverage, kHeadroom, kShortfall, kOverload, kOpenEpochOverflow, kPattern };

struct MasterProblem::Row {
  ConstraintKind kind;
  size_t index = 0;  // Of the block or router.
  std::vector<ContextId> path;
  ColumnKind bounded_kind = kPattern;
  int idle_count = 0;
};

struct MasterProblem::Column {
  ColumnKind kind;
  size_t index = 0;  // Of the block or router.
  std::shared_ptr<const Pattern> pattern;
  std::vector<bool> is_member;       // By context.
  std::vector<double> loads;         // By router, at width 1.
  std::vector<double> gained_loads;  // The part of `loads` on contexts that are new to the block.
  double objective = 0;
  int idle_count = 0;
};

MasterProblem::MasterProblem(const PlanningProblem& problem, const std::vector<Block>& blocks,
                             bool is_resolve)
    : problem_(problem),
      blocks_(blocks),
      is_resolve_(is_resolve),
      flow_unit_(1 / std::max(problem.total_flow_count, 1.0)),
      has_budget_rows_(problem.graph.get_router_count()) {
  for (const ColumnKind kind : {kMinCoverage, kHeadroom, kShortfall}) add_column({kind});
  add_row({ConstraintKind::kColumnBound, 0, {}, kMinCoverage}, problem.options.min_coverage_cap);
  add_row({ConstraintKind::kColumnBound, 0, {}, kHeadroom}, 1);
  for (size_t block = 0; block < blocks.size(); ++block) {
    add_row({ConstraintKind::kBlock, block}, compute_hash_share({blocks[block].range}));
  }
}

MasterProblem::~MasterProblem() = default;

double MasterProblem::get_budget(size_t router) const {
  return std::max(problem_.input.routers[router].record_budget, 1.0);
}

double MasterProblem::compute_coefficient(const Row& row, const Column& column) const {
  const bool has_same_index = row.index == column.index;
  switch (row.kind) {
    case ConstraintKind::kBlock:
      return column.kind == kPattern && has_same_index;
    case ConstraintKind::kBudget:
      if (column.kind == kPattern) return column.loads[row.index] / get_budget(row.index);
      return (column.kind == kHeadroom) - (column.kind == kOverload && has_same_index);
    case ConstraintKind::kOpenEpochBudget:
      if (column.kind != kPattern) return -(column.kind == kOpenEpochOverflow && has_same_index);
      return (problem_.input.remaining_epoch_share * column.loads[row.index] +
              problem_.input.rerecorded_flow_share * column.gained_loads[row.index]) /
             get_budget(row.index);
    case ConstraintKind::kPath:
      if (column.kind != kPattern) return column.kind == kMinCoverage;
      return -std::ranges::any_of(row.path, [&](ContextId id) { return column.is_member[id]; });
    case ConstraintKind::kFloor:
      return -(column.kind == kMinCoverage || column.kind == kShortfall);
    case ConstraintKind::kColumnBound:
      return column.kind == row.bounded_kind && has_same_index;
  }
  return 0;
}

double MasterProblem::compute_objective(const Column& column) const {
  switch (column.kind) {
    case kMinCoverage:
      return objective_.min_coverage_weight;
    case kHeadroom:
      return objective_.headroom_weight - kTolerance;
    case kShortfall:
      return -kShortfallCost;
    case kOverload:
      // The open epoch's part of the total weight is charged through kOpenEpochOverflow.
      return -(objective_.total_coverage_weight - problem_.input.remaining_epoch_share) *
             kTransientOverloadCost * get_budget(column.index) * flow_unit_;
    case kOpenEpochOverflow:
      return -get_budget(column.index) * flow_unit_;
    case kPattern:
      return flow_unit_ * (objective_.total_coverage_weight *
                               std::reduce(column.loads.begin(), column.loads.end()) -
                           objective_.moved_flow_cost *
                               std::reduce(column.gained_loads.begin(), column.gained_loads.end()));
  }
  return 0;
}

void MasterProblem::add_row(Row row, double upper_bound) {
  std::vector<double> coefficients;
  for (const Column& column : columns_) coefficients.push_back(compute_coefficient(row, column));
  program_.add_row(coefficients, upper_bound);
  rows_.push_back(std::move(row));
}

void MasterProblem::add_column(Column column) {
  std::vector<double> coefficients;
  for (const Row& row : rows_) coefficients.push_back(compute_coefficient(row, column));
  column.objective = compute_objective(column);
  program_.add_column(coefficients, column.objective);
  columns_.push_back(std::move(column));
}

void MasterProblem::set_objective(const MasterObjective& objective) {
  objective_ = objective;
  std::vector<double> coefficients;
  for (Column& column : columns_) {
    column.objective = compute_objective(column);
    coefficients.push_back(column.objective);
  }
  program_.set_objective(std::move(coefficients));
  if (objective.min_coverage_floor > 0)
    add_row({ConstraintKind::kFloor}, -objective.min_coverage_floor);
}

void MasterProblem::add_pattern(size_t block, Pattern pattern) {
  const ContextGraph& graph = problem_.graph;
  Column column{.kind = kPattern,
                .index = block,
                .pattern = std::make_shared<const Pattern>(std::move(pattern)),
                .is_member = std::vector<bool>(graph.get_routed_count()),
                .loads = std::vector<double>(graph.get_router_count())};
  for (const ContextId id : *column.pattern) {
    column.is_member[id] = true;
    // A frozen router's load cannot change, so its budget must not shrink a block.
    if (problem_.get_mode(id) == RouterMode::kFrozen) continue;
    column.loads[graph.get_router(id)] += problem_.flow_counts[id];
  }
  column.gained_loads = column.loads;
  for (const ContextId id : blocks_[block].current_owners) {
    if (column.is_member[id]) column.gained_loads[graph.get_router(id)] -= problem_.flow_counts[id];
  }
  for (double& load : column.gained_loads) load = load < kTolerance ? 0 : load;
  add_column(std::move(column));
}

bool MasterProblem::add_violated_budget_rows() {
  const size_t router_count = has_budget_rows_.size();
  std::vector<double> utilizations(router_count);
  std::vector<double> open_utilizations(router_count);
  for (size_t index = 0; index < columns_.size(); ++index) {
    const double value = program_.get_value(index);
    if (value == 0) continue;
    for (size_t router = 0; router < router_count; ++router) {
      const Column& column = columns_[index];
      utilizations[router] +=
          value * compute_coefficient({ConstraintKind::kBudget, router}, column);
      if (!is_resolve_) continue;
      open_utilizations[router] +=
          value * compute_coefficient({ConstraintKind::kOpenEpochBudget, router}, column);
    }
  }
  const size_t row_count = rows_.size();
  for (size_t router = 0; router < router_count; ++router) {
    const double unused_share =
        std::max(0.0, 1 - problem_.input.routers[router].used_record_count / get_budget(router));
    if (has_budget_rows_[router]) continue;
    if (utilizations[router] <= 1 && open_utilizations[router] <= unused_share) continue;
    has_budget_rows_[router] = 1;
    add_row({ConstraintKind::kBudget, router}, 1);
    if (!is_resolve_) continue;
    add_row({ConstraintKind::kOpenEpochBudget, router}, unused_share);
    add_column({kOpenEpochOverflow, router});
    if (problem_.is_load_transient()) {
      add_column({kOverload, router});
      add_row({ConstraintKind::kColumnBound, router, {}, kOverload}, kMaxTransientOverload);
    }
  }
  return rows_.size() > row_count;
}

void MasterProblem::add_violated_path_rows(MasterSolution& solution, double claimed_min_coverage) {
  std::vector<double> widths(problem_.graph.get_routed_count());
  for (const Slice& slice : solution.slices) {
    for (const ContextId id : *slice.pattern) widths[id] += slice.width;
  }
  std::vector<CoveredPath> paths = find_worst_paths(
      problem_.graph, widths, claimed_min_coverage - kTolerance, kMaxNewPathRowCount);
  solution.min_coverage = paths.empty() ? claimed_min_coverage : paths.front().coverage;
  const auto compute_value = [&](double min_coverage) {
    return objective_.min_coverage_weight * min_coverage -
           kShortfallCost * std::max(0.0, objective_.min_coverage_floor - min_coverage);
  };
  solution.value += compute_value(solution.min_coverage) - compute_value(claimed_min_coverage);
  for (CoveredPath& path : paths) add_row({ConstraintKind::kPath, 0, std::move(path.contexts)}, 0);
}

std::optional<MasterSolution> MasterProblem::solve() {
  do {
    if (!program_.solve()) return std::nullopt;
  } while (add_violated_budget_rows());
  MasterSolution solution;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    const double value = program_.get_value(index);
    solution.value += value * column.objective;
    if (column.kind == kPattern && value > kMinSliceWidth) {
      solution.slices.push_back({column.index, column.pattern, value});
    }
  }
  solution.relaxed_value = solution.value;
  const double claimed_min_coverage = program_.get_value(kMinCoverage);
  update_prices();
  remove_unused_entries();
  add_violated_path_rows(solution, claimed_min_coverage);
  return solution;
}

void MasterProblem::update_prices() {
  const ContextGraph& graph = problem_.graph;
  prices_ = {.context_weights = std::vector<float>(graph.get_routed_count()),
             .move_costs = std::vector<float>(graph.get_routed_count()),
             .block_prices = std::vector<double>(blocks_.size()),
             .budget_prices = std::vector<double>(graph.get_router_count())};
  std::vector<double> flow_values(graph.get_router_count(),
                                  objective_.total_coverage_weight * flow_unit_);
  std::vector<double> move_costs(graph.get_router_count(), objective_.moved_flow_cost * flow_unit_);
  for (size_t index = 0; index < rows_.size(); ++index) {
    const Row& row = rows_[index];
    const double dual = program_.get_dual(index);
    for (const ContextId id : row.path) prices_.context_weights[id] += static_cast<float>(dual);
    if (row.kind == ConstraintKind::kBlock) {
      prices_.block_prices[row.index] = dual;
    } else if (row.kind == ConstraintKind::kBudget) {
      prices_.budget_prices[row.index] = dual;
      flow_values[row.index] -= dual / get_budget(row.index);
    } else if (row.kind == ConstraintKind::kOpenEpochBudget) {
      flow_values[row.index] -= problem_.input.remaining_epoch_share * dual / get_budget(row.index);
      move_costs[row.index] += problem_.input.rerecorded_flow_share * dual / get_budget(row.index);
    }
  }
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    const double flow_count = problem_.flow_counts[id];
    prices_.context_weights[id] +=
        static_cast<float>(flow_count * flow_values[graph.get_router(id)]);
    prices_.move_costs[id] = static_cast<float>(flow_count * move_costs[graph.get_router(id)]);
  }
}

void MasterProblem::remove_unused_entries() {
  for (auto row = rows_.end(); row != rows_.begin();) {
    const size_t index = --row - rows_.begin();
    if (row->kind != ConstraintKind::kPath || program_.is_row_binding(index)) row->idle_count = 0;
    if (++row->idle_count <= kMaxRowIdleCount) continue;
    program_.remove_row(index);
    row = rows_.erase(row);
  }
  for (auto column = columns_.end(); column != columns_.begin();) {
    const size_t index = --column - columns_.begin();
    if (column->kind != kPattern || program_.is_column_basic(index)) column->idle_count = 0;
    if (++column->idle_count <= kMaxColumnIdleCount) continue;
    program_.remove_column(index);
    column = columns_.erase(column);
  }
}

}  // namespace flowstitch::controller
