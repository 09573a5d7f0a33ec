// A simplex solver on a dense tableau. The master LP has a few hundred dense rows and is re-solved
// a thousand times after small changes, which a sparse solver does slowly (journal/master-lp.md).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "common/base/parallel.h"

namespace flowstitch::controller {

// Maximizes objective * x subject to matrix * x <= bounds and x >= 0. Coefficients should be
// scaled to about 1; a solution may then exceed a bound by 1e-7. Each solve starts from the
// previous basis. Rows and columns are numbered in order of addition, and removal closes the gaps.
class LinearProgram {
 public:
  // The threads do not affect any result.
  explicit LinearProgram(const ThreadOptions& threads = {}) : threads_(threads) {}

  // `coefficients` has one value per column.
  void add_row(std::span<const double> coefficients, double bound);
  // `coefficients` has one value per row.
  void add_column(std::span<const double> coefficients, double objective);
  void remove_row(size_t row);        // Requires !is_row_binding(row).
  void remove_column(size_t column);  // Requires !is_column_basic(column).
  void set_objective(std::vector<double> objective);

  // Returns false if it found no optimum in time; the values and duals are then unusable.
  bool solve(const std::function<bool()>& is_expired = {});

  double get_value(size_t column) const;
  double get_dual(size_t row) const;  // Not negative.
  bool is_column_basic(size_t column) const { return column_positions_[column].is_basic; }
  bool is_row_binding(size_t row) const { return !slack_positions_[row].is_basic; }

 private:
  struct Variable {
    bool is_slack = false;
    size_t index = 0;  // Of its row or column in the matrix.
  };
  struct Position {
    bool is_basic = false;
    size_t index = 0;  // Of its row or column in the tableau.
  };

  Position& get_position(Variable variable) {
    return (variable.is_slack ? slack_positions_ : column_positions_)[variable.index];
  }
  void renumber_variables(Variable removed);
  // Expresses a linear function of the columns by the nonbasic variables; returns its constant.
  double substitute_basis(std::span<const double> coefficients, std::vector<double>& result) const;
  void apply_pivot(size_t row, size_t column);
  std::optional<size_t> select_leaving_row(size_t column) const;
  std::optional<size_t> select_entering_column(size_t row, std::span<const double> costs) const;
  bool run_dual_simplex();
  bool run_primal_simplex();
  bool can_pivot(size_t pivot_count) const;
  bool is_accurate() const;
  void reset_basis();
  // Recomputes the tableau of the present basis from the matrix, which removes rounding errors.
  void rebuild_tableau();

  ThreadOptions threads_;
  std::vector<std::vector<double>> matrix_;
  std::vector<double> bounds_;
  std::vector<double> objective_;

  // basic[row] = values_[row] - sum over columns of tableau_[row][column] * nonbasic[column].
  std::vector<std::vector<double>> tableau_;
  std::vector<double> values_;
  std::vector<double> reduced_costs_;
  std::vector<Variable> basic_variables_;
  std::vector<Variable> nonbasic_variables_;
  std::vector<Position> slack_positions_;
  std::vector<Position> column_positions_;
  std::minstd_rand random_;
  std::function<bool()> is_expired_;
};

}  // namespace flowstitch::controller
