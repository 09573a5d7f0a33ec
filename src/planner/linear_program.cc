#include "planner/linear_program.h"

#include <ClpSimplex.hpp>
#include <algorithm>

namespace flowstitch {
namespace {

struct SparseVector {
  explicit SparseVector(std::span<const double> dense) {
    for (size_t index = 0; index < dense.size(); ++index) {
      if (dense[index] == 0) continue;
      indexes.push_back(static_cast<int>(index));
      values.push_back(dense[index]);
    }
  }

  std::vector<int> indexes;
  std::vector<double> values;
};

}  // namespace

LinearProgram::LinearProgram() : simplex_(std::make_unique<ClpSimplex>()) {
  simplex_->setLogLevel(0);
  simplex_->scaling(0);
}

LinearProgram::~LinearProgram() = default;

void LinearProgram::add_row(std::span<const double> coefficients, double upper_bound) {
  const SparseVector row(coefficients);
  simplex_->addRow(row.indexes.size(), row.indexes.data(), row.values.data(), -COIN_DBL_MAX,
                   upper_bound);
  has_new_rows_ = true;
}

void LinearProgram::add_column(std::span<const double> coefficients, double objective,
                               double upper_bound) {
  const SparseVector column(coefficients);
  simplex_->addColumn(column.indexes.size(), column.indexes.data(), column.values.data(), 0,
                      upper_bound, -objective);
}

void LinearProgram::remove_rows(const std::vector<int>& rows) {
  simplex_->deleteRows(rows.size(), rows.data());
}

void LinearProgram::remove_columns(const std::vector<int>& columns) {
  simplex_->deleteColumns(columns.size(), columns.data());
}

void LinearProgram::set_objective(size_t column, double objective) {
  simplex_->setObjectiveCoefficient(column, -objective);
}

bool LinearProgram::solve() {
  if (has_new_rows_) simplex_->dual();
  if (!has_new_rows_ || !simplex_->isProvenOptimal()) simplex_->primal();
  has_new_rows_ = false;
  return simplex_->isProvenOptimal();
}

double LinearProgram::get_value(size_t column) const {
  return std::max(0.0, simplex_->getColSolution()[column]);
}

double LinearProgram::get_dual(size_t row) const {
  return std::max(0.0, -simplex_->getRowPrice()[row]);
}

bool LinearProgram::is_column_basic(size_t column) const {
  return simplex_->getColumnStatus(column) == ClpSimplex::basic;
}

bool LinearProgram::is_row_binding(size_t row) const {
  return simplex_->getRowStatus(row) != ClpSimplex::basic;
}

}  // namespace flowstitch
