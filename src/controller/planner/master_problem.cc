#include "controller/planner/master_problem.h"

#include <algorithm>
#include <numeric>

#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {
namespace {

constexpr double kTolerance = 1e-6;
constexpr double kMinSliceWidth = 1e-9;
constexpr double kShortfallCost = 100;
constexpr double kDuplicateCost = 0.01;  // As a share of the value of a flow.
constexpr size_t kMaxNewPathRowCount = 64;
constexpr int kMaxRowIdleCount = 100;
constexpr int kMaxColumnIdleCount = 60;

}  // namespace

enum class ConstraintKind { kHashSpace, kBudget, kPath, kFloor, kColumnBound };
// The first three kinds have one column each, whose index is the enumerator's value.
enum ColumnKind { kMinCoverage, kHeadroom, kShortfall, kPattern };

struct MasterProblem::Row {
  ConstraintKind kind;
  size_t index = 0;  // Of the router.
  std::vector<ContextId> path;
  ColumnKind bounded_kind = kPattern;
  int idle_count = 0;
};

struct MasterProblem::Column {
  ColumnKind kind;
  std::shared_ptr<const Pattern> pattern;
  std::vector<bool> is_member;  // By context.
  std::vector<double> loads;    // By router, at width 1.
  bool is_cut = false;
  double objective = 0;
  int idle_count = 0;
};

MasterProblem::MasterProblem(const PlanningProblem& problem)
    : problem_(problem),
      flow_unit_(1 / std::max(problem.total_flow_count, 1.0)),
      has_budget_rows_(problem.graph.get_router_count()) {
  program_ = LinearProgram(problem.graph.get_threads());
  for (const ColumnKind kind : {kMinCoverage, kHeadroom, kShortfall}) add_column({kind});
  add_row({ConstraintKind::kColumnBound, 0, {}, kMinCoverage}, problem.options.min_coverage_cap);
  add_row({ConstraintKind::kColumnBound, 0, {}, kHeadroom}, 1);
  add_row({ConstraintKind::kHashSpace}, 1);
}

MasterProblem::~MasterProblem() = default;

double MasterProblem::get_budget(size_t router) const {
  return std::max(problem_.input.routers[router].record_budget, 1.0);
}

double MasterProblem::compute_coefficient(const Row& row, const Column& column) const {
  switch (row.kind) {
    case ConstraintKind::kHashSpace:
      return column.kind == kPattern;
    case ConstraintKind::kBudget:
      if (column.kind == kPattern) return column.loads[row.index] / get_budget(row.index);
      return column.kind == kHeadroom;
    case ConstraintKind::kPath:
      if (column.kind != kPattern) return column.kind == kMinCoverage;
      return -std::ranges::any_of(row.path, [&](ContextId id) { return column.is_member[id]; });
    case ConstraintKind::kFloor:
      return -(column.kind == kMinCoverage || column.kind == kShortfall);
    case ConstraintKind::kColumnBound:
      return column.kind == row.bounded_kind;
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
    case kPattern:
      break;
  }
  const double record_share = flow_unit_ * std::reduce(column.loads.begin(), column.loads.end());
  return objective_.total_coverage_weight *
         (column.is_cut ? 1 - kDuplicateCost * (record_share - 1) : record_share);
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

void MasterProblem::add_pattern(Pattern pattern, bool is_cut) {
  const ContextGraph& graph = problem_.graph;
  Column column{.kind = kPattern,
                .pattern = std::make_shared<const Pattern>(std::move(pattern)),
                .is_member = std::vector<bool>(graph.get_routed_count()),
                .loads = std::vector<double>(graph.get_router_count()),
                .is_cut = is_cut};
  for (const ContextId id : *column.pattern) {
    column.is_member[id] = true;
    column.loads[graph.get_router(id)] += problem_.flow_counts[id];
  }
  add_column(std::move(column));
}

bool MasterProblem::add_violated_budget_rows() {
  const size_t router_count = has_budget_rows_.size();
  std::vector<double> utilizations(router_count);
  for (size_t index = 0; index < columns_.size(); ++index) {
    const double value = program_.get_value(index);
    if (value == 0) continue;
    for (size_t router = 0; router < router_count; ++router) {
      const Column& column = columns_[index];
      utilizations[router] +=
          value * compute_coefficient({ConstraintKind::kBudget, router}, column);
    }
  }
  const size_t row_count = rows_.size();
  for (size_t router = 0; router < router_count; ++router) {
    if (has_budget_rows_[router] || utilizations[router] <= 1) continue;
    has_budget_rows_[router] = 1;
    add_row({ConstraintKind::kBudget, router}, 1);
  }
  return rows_.size() > row_count;
}

void MasterProblem::add_violated_path_rows(MasterSolution& solution, double claimed_min_coverage) {
  std::vector<double> widths(problem_.graph.get_routed_count());
  double cut_width = 0;
  for (const Slice& slice : solution.slices) {
    if (slice.is_cut) {
      cut_width += slice.width;
    } else {
      for (const ContextId id : *slice.pattern) widths[id] += slice.width;
    }
  }
  std::vector<CoveredPath> paths = find_worst_paths(
      problem_.graph, widths, claimed_min_coverage - cut_width - kTolerance, kMaxNewPathRowCount);
  solution.min_coverage = paths.empty() ? claimed_min_coverage : cut_width + paths.front().coverage;
  const auto compute_value = [&](double min_coverage) {
    return objective_.min_coverage_weight * min_coverage -
           kShortfallCost * std::max(0.0, objective_.min_coverage_floor - min_coverage);
  };
  solution.value += compute_value(solution.min_coverage) - compute_value(claimed_min_coverage);
  for (CoveredPath& path : paths) add_row({ConstraintKind::kPath, 0, std::move(path.contexts)}, 0);
}

std::optional<MasterSolution> MasterProblem::solve() {
  do {
    if (!program_.solve(problem_.deadline_check)) return std::nullopt;
  } while (add_violated_budget_rows());
  MasterSolution solution;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    const double value = program_.get_value(index);
    solution.value += value * column.objective;
    if (column.kind == kPattern && value > kMinSliceWidth) {
      solution.slices.push_back({column.pattern, value, column.is_cut});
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
             .budget_prices = std::vector<double>(graph.get_router_count())};
  std::vector<double> flow_values(graph.get_router_count(),
                                  objective_.total_coverage_weight * flow_unit_);
  prices_.cut_value = objective_.total_coverage_weight * (1 + kDuplicateCost);
  const double cut_flow_value = prices_.cut_value * flow_unit_;
  for (size_t index = 0; index < rows_.size(); ++index) {
    const Row& row = rows_[index];
    const double dual = program_.get_dual(index);
    for (const ContextId id : row.path) prices_.context_weights[id] += static_cast<float>(dual);
    if (row.kind == ConstraintKind::kHashSpace) {
      prices_.hash_space_price = dual;
    } else if (row.kind == ConstraintKind::kPath) {
      prices_.cut_value += dual;
    } else if (row.kind == ConstraintKind::kBudget) {
      prices_.budget_prices[row.index] = dual;
      flow_values[row.index] -= dual / get_budget(row.index);
    }
  }
  for (ContextId id = 0; id < graph.get_routed_count(); ++id) {
    const double flow_count = problem_.flow_counts[id];
    prices_.context_weights[id] +=
        static_cast<float>(flow_count * flow_values[graph.get_router(id)]);
    prices_.record_prices.push_back(flow_count *
                                    (cut_flow_value - flow_values[graph.get_router(id)]));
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
