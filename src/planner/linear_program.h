#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

class ClpSimplex;

namespace flowstitch {

// Maximizes objective * x subject to matrix * x <= row bounds and 0 <= x <= column bounds. Each
// solve starts from the previous basis. Rows and columns are numbered in the order of addition,
// and a removal closes the gaps.
class LinearProgram {
 public:
  LinearProgram();
  ~LinearProgram();

  // `coefficients` has one value per column.
  void add_row(std::span<const double> coefficients, double upper_bound);
  // `coefficients` has one value per row.
  void add_column(std::span<const double> coefficients, double objective, double upper_bound);
  // The indexes ascend.
  void remove_rows(const std::vector<int>& rows);
  void remove_columns(const std::vector<int>& columns);
  void set_objective(size_t column, double objective);

  // Returns false if it found no optimum; the values and duals are then unusable.
  bool solve();

  double get_value(size_t column) const;
  double get_dual(size_t row) const;  // Not negative.
  bool is_column_basic(size_t column) const;
  bool is_row_binding(size_t row) const;

 private:
  std::unique_ptr<ClpSimplex> simplex_;
  bool has_new_rows_ = false;
};

}  // namespace flowstitch
