#include "controller/planner/linear_program.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "controller/planner/task_pool.h"

namespace flowstitch::controller {
namespace {

constexpr double kSimplexTolerance = 1e-9;
constexpr double kMinPivot = 1e-7;
constexpr double kNegligible = 1e-13;
constexpr double kMaxResidual = 2e-8;
constexpr size_t kMinEntriesPerThread = 100'000;  // For fewer, waking a thread takes longer.
// Random changes of this size to bounds and costs prevent cycling at degenerate vertices.
constexpr double kPerturbation = 5e-8;

double draw_perturbation(std::minstd_rand& random) {
  return std::uniform_real_distribution(kPerturbation / 4, kPerturbation)(random);
}

// Nearly all of the solver's time is spent here.
#if defined(__x86_64__) && !defined(HAS_THREAD_SANITIZER)
[[gnu::target_clones("avx2", "default")]]
#endif
void subtract_multiple(std::span<double> target, double factor, std::span<const double> source) {
#pragma omp simd
  for (size_t index = 0; index < target.size(); ++index) target[index] -= factor * source[index];
}

// Updates `target` for an exchange at `column`; `pivot_row` is already updated.
void eliminate_column(std::span<double> target, size_t column, std::span<const double> pivot_row) {
  const double factor = target[column];
  target[column] = 0;
  if (std::abs(factor) > kNegligible) subtract_multiple(target, factor, pivot_row);
}

// Devex pricing: the index of the largest sign * violation, relative to its reference weight.
std::optional<size_t> select_violation(std::span<const double> violations, double sign,
                                       std::span<const double> weights) {
  std::optional<size_t> selected;
  double best_score = 0;
  for (size_t index = 0; index < violations.size(); ++index) {
    const double violation = sign * violations[index];
    if (violation <= kSimplexTolerance) continue;
    if (selected && violation * violation <= best_score * weights[index]) continue;
    best_score = violation * violation / weights[index];
    selected = index;
  }
  return selected;
}

// Harris's ratio test: among the nearly least ratios of distance to rate, the largest rate.
template <typename DistanceGetter, typename RateGetter>
std::optional<size_t> select_least_ratio(size_t count, const DistanceGetter& get_distance,
                                         const RateGetter& get_rate) {
  double max_ratio = std::numeric_limits<double>::infinity();
  for (size_t index = 0; index < count; ++index) {
    if (get_rate(index) <= kMinPivot) continue;
    const double distance = std::max(get_distance(index) + kSimplexTolerance, 0.0);
    max_ratio = std::min(max_ratio, distance / get_rate(index));
  }
  std::optional<size_t> selected;
  double best_rate = kMinPivot;
  for (size_t index = 0; index < count; ++index) {
    const double rate = get_rate(index);
    if (rate <= best_rate || get_distance(index) > max_ratio * rate) continue;
    best_rate = rate;
    selected = index;
  }
  return selected;
}

template <typename Value>
void replace_by_last(std::vector<Value>& values, size_t index) {
  std::swap(values[index], values.back());
  values.pop_back();
}

template <typename Value>
void erase_at(std::vector<Value>& values, size_t index) {
  values.erase(values.begin() + static_cast<ptrdiff_t>(index));
}

}  // namespace

double LinearProgram::substitute_basis(std::span<const double> coefficients,
                                       std::vector<double>& result) const {
  result.assign(nonbasic_variables_.size(), 0);
  double constant = 0;
  for (size_t column = 0; column < coefficients.size(); ++column) {
    const auto [is_basic, index] = column_positions_[column];
    if (!is_basic) {
      result[index] += coefficients[column];
    } else if (coefficients[column] != 0) {
      subtract_multiple(result, coefficients[column], tableau_[index]);
      constant += coefficients[column] * values_[index];
    }
  }
  return constant;
}

void LinearProgram::add_row(std::span<const double> coefficients, double bound) {
  basic_variables_.push_back({true, matrix_.size()});
  slack_positions_.push_back({true, tableau_.size()});
  matrix_.emplace_back(coefficients.begin(), coefficients.end());
  bounds_.push_back(bound + draw_perturbation(random_));
  values_.push_back(bounds_.back() - substitute_basis(coefficients, tableau_.emplace_back()));
}

void LinearProgram::add_column(std::span<const double> coefficients, double objective) {
  std::vector<std::pair<size_t, double>> binding_terms;
  for (size_t row = 0; row < matrix_.size(); ++row) {
    matrix_[row].push_back(coefficients[row]);
    if (is_row_binding(row) && coefficients[row] != 0) {
      binding_terms.emplace_back(slack_positions_[row].index, coefficients[row]);
    }
  }
  const auto append_entry = [&](std::vector<double>& entries, double entry) {
    for (const auto& [index, coefficient] : binding_terms) entry += coefficient * entries[index];
    entries.push_back(entry);
  };
  for (size_t row = 0; row < tableau_.size(); ++row) {
    const auto [is_slack, index] = basic_variables_[row];
    append_entry(tableau_[row], is_slack ? coefficients[index] : 0);
  }
  append_entry(reduced_costs_, objective);
  column_positions_.push_back({false, nonbasic_variables_.size()});
  nonbasic_variables_.push_back({false, objective_.size()});
  objective_.push_back(objective);
}

void LinearProgram::renumber_variables(Variable removed) {
  for (const bool is_basic : {false, true}) {
    std::vector<Variable>& variables = is_basic ? basic_variables_ : nonbasic_variables_;
    for (size_t index = 0; index < variables.size(); ++index) {
      Variable& variable = variables[index];
      if (variable.is_slack == removed.is_slack && variable.index > removed.index) --variable.index;
      get_position(variable) = {is_basic, index};
    }
  }
}

void LinearProgram::remove_row(size_t row) {
  const size_t index = slack_positions_[row].index;
  replace_by_last(tableau_, index);
  replace_by_last(values_, index);
  replace_by_last(basic_variables_, index);
  erase_at(matrix_, row);
  erase_at(bounds_, row);
  slack_positions_.pop_back();
  renumber_variables({true, row});
}

void LinearProgram::remove_column(size_t column) {
  const size_t index = column_positions_[column].index;
  for (std::vector<double>& entries : tableau_) replace_by_last(entries, index);
  replace_by_last(reduced_costs_, index);
  replace_by_last(nonbasic_variables_, index);
  for (std::vector<double>& coefficients : matrix_) erase_at(coefficients, column);
  erase_at(objective_, column);
  column_positions_.pop_back();
  renumber_variables({false, column});
}

void LinearProgram::set_objective(std::vector<double> objective) {
  objective_ = std::move(objective);
  substitute_basis(objective_, reduced_costs_);
}

void LinearProgram::apply_pivot(size_t row, size_t column) {
  std::vector<double>& pivot_row = tableau_[row];
  const double inverse = 1 / pivot_row[column];
  pivot_row[column] = 1;
  for (double& entry : pivot_row) entry *= inverse;
  values_[row] *= inverse;
  const size_t row_count = tableau_.size();
  const size_t part_count = std::clamp<size_t>(row_count * pivot_row.size() / kMinEntriesPerThread,
                                               1, threads_.thread_count);
  run_pooled_tasks(part_count, threads_, [&](size_t part, size_t) {
    const size_t end = row_count * (part + 1) / part_count;
    for (size_t other = row_count * part / part_count; other < end; ++other) {
      if (other == row) continue;
      values_[other] -= tableau_[other][column] * values_[row];
      eliminate_column(tableau_[other], column, pivot_row);
    }
  });
  eliminate_column(reduced_costs_, column, pivot_row);
  std::swap(basic_variables_[row], nonbasic_variables_[column]);
  get_position(basic_variables_[row]) = {true, row};
  get_position(nonbasic_variables_[column]) = {false, column};
}

std::optional<size_t> LinearProgram::select_leaving_row(size_t column) const {
  return select_least_ratio(
      tableau_.size(), [&](size_t row) { return values_[row]; },
      [&](size_t row) { return tableau_[row][column]; });
}

std::optional<size_t> LinearProgram::select_entering_column(size_t row,
                                                            std::span<const double> costs) const {
  return select_least_ratio(
      costs.size(), [&](size_t column) { return -costs[column]; },
      [&](size_t column) { return -tableau_[row][column]; });
}

bool LinearProgram::can_pivot(size_t pivot_count) const {
  constexpr size_t kDeadlineCheckInterval = 32;
  if ((pivot_count + 1) % kDeadlineCheckInterval == 0 && is_expired_ && is_expired_()) return false;
  return pivot_count <= 20 * (bounds_.size() + objective_.size());
}

bool LinearProgram::run_dual_simplex() {
  // Reflected costs make the present basis dual feasible even after columns were added.
  std::vector<double> costs;
  for (const double cost : reduced_costs_) {
    costs.push_back(-std::abs(cost) - draw_perturbation(random_));
  }
  std::vector<double> weights(values_.size(), 1);
  for (size_t pivot_count = 0; can_pivot(pivot_count); ++pivot_count) {
    const std::optional<size_t> row = select_violation(values_, -1, weights);
    if (!row) return true;
    const std::optional<size_t> column = select_entering_column(*row, costs);
    if (!column) return false;
    apply_pivot(*row, *column);
    eliminate_column(costs, *column, tableau_[*row]);
    const double pivot_weight = std::exchange(weights[*row], 1);
    for (size_t other = 0; other < weights.size(); ++other) {
      const double entry = tableau_[other][*column];
      weights[other] = std::max(weights[other], entry * entry * pivot_weight);
    }
  }
  return false;
}

bool LinearProgram::run_primal_simplex() {
  std::vector<double> weights(reduced_costs_.size(), 1);
  for (size_t pivot_count = 0; can_pivot(pivot_count); ++pivot_count) {
    const std::optional<size_t> column = select_violation(reduced_costs_, 1, weights);
    if (!column) return true;
    const std::optional<size_t> row = select_leaving_row(*column);
    if (!row) return false;
    apply_pivot(*row, *column);
    const double pivot_weight = std::exchange(weights[*column], 1);
    for (size_t other = 0; other < weights.size(); ++other) {
      const double entry = tableau_[*row][other];
      weights[other] = std::max(weights[other], entry * entry * pivot_weight);
    }
  }
  return false;
}

bool LinearProgram::is_accurate() const {
  std::vector<std::pair<size_t, double>> solution;
  for (size_t row = 0; row < values_.size(); ++row) {
    const auto [is_slack, column] = basic_variables_[row];
    if (values_[row] < -kMaxResidual) return false;
    if (!is_slack) solution.emplace_back(column, values_[row]);
  }
  for (size_t row = 0; row < matrix_.size(); ++row) {
    double sum = is_row_binding(row) ? 0 : values_[slack_positions_[row].index];
    for (const auto& [column, value] : solution) sum += matrix_[row][column] * value;
    if (!(std::abs(sum - bounds_[row]) <= kMaxResidual)) return false;
  }
  return true;
}

void LinearProgram::reset_basis() {
  tableau_ = matrix_;
  values_ = bounds_;
  reduced_costs_ = objective_;
  for (size_t row = 0; row < bounds_.size(); ++row) {
    basic_variables_[row] = {true, row};
    slack_positions_[row] = {true, row};
  }
  for (size_t column = 0; column < objective_.size(); ++column) {
    nonbasic_variables_[column] = {false, column};
    column_positions_[column] = {false, column};
  }
}

void LinearProgram::rebuild_tableau() {
  const std::vector<Variable> basis = basic_variables_;
  std::vector<size_t> binding_rows;
  for (const auto& [is_slack, row] : nonbasic_variables_) {
    if (is_slack) binding_rows.push_back(row);
  }
  reset_basis();
  for (const Variable& variable : basis) {
    if (variable.is_slack) continue;
    const auto get_magnitude = [&](size_t row) { return std::abs(tableau_[row][variable.index]); };
    const auto row = std::ranges::max_element(binding_rows, {}, get_magnitude);
    if (get_magnitude(*row) <= kMinPivot) continue;
    apply_pivot(*row, variable.index);
    binding_rows.erase(row);
  }
}

bool LinearProgram::solve(const std::function<bool()>& is_expired) {
  is_expired_ = is_expired;
  const auto find_optimum = [&] {
    return run_dual_simplex() && run_primal_simplex() && is_accurate();
  };
  if (find_optimum()) return true;
  if (is_expired && is_expired()) return false;
  rebuild_tableau();
  if (find_optimum()) return true;
  reset_basis();
  return find_optimum();
}

double LinearProgram::get_value(size_t column) const {
  return is_column_basic(column) ? std::max(0.0, values_[column_positions_[column].index]) : 0;
}

double LinearProgram::get_dual(size_t row) const {
  return is_row_binding(row) ? std::max(0.0, -reduced_costs_[slack_positions_[row].index]) : 0;
}

}  // namespace flowstitch::controller
