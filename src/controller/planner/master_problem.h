// The LP that chooses the width of each known pattern. Rows for budgets and paths are added when
// a solution violates them, and rows and patterns that stay unused are removed.
#pragma once

#include <memory>
#include <vector>

#include "controller/planner/linear_program.h"
#include "controller/planner/slice_layout.h"

namespace flowstitch::controller {

// All terms are shares in [0, 1], of a path's hashes, of all flows or of a budget.
struct MasterObjective {
  double min_coverage_weight = 0;
  double total_coverage_weight = 0;
  double headroom_weight = 0;
  double min_coverage_floor = 0;  // Coverage below it outweighs all other terms.
};

struct MasterSolution {
  std::vector<Slice> slices;
  double min_coverage = 0;   // Over all paths, including those without a row.
  double value = 0;          // Of the objective, at that min_coverage.
  double relaxed_value = 0;  // Of the objective, over the paths that have a row.
};

// The LP's duals. A pattern improves the LP if its weight exceeds hash_space_price.
struct Prices {
  std::vector<float> context_weights;
  double hash_space_price = 0;
  std::vector<double> budget_prices;  // By router, for doubling its budget at the margin.
  // The weight of a cut is cut_value minus the record_prices of its contexts.
  double cut_value = 0;
  std::vector<double> record_prices;
};

class MasterProblem {
 public:
  // `problem` must outlive this object.
  explicit MasterProblem(const PlanningProblem& problem);
  ~MasterProblem();

  void set_objective(const MasterObjective& objective);
  void add_pattern(Pattern pattern, bool is_cut = false);

  // Returns a solution within all budgets, or nullopt if the LP solver fails.
  std::optional<MasterSolution> solve();
  // Those of the latest solve.
  const Prices& get_prices() const { return prices_; }

 private:
  struct Row;
  struct Column;

  double compute_coefficient(const Row& row, const Column& column) const;
  double compute_objective(const Column& column) const;
  double get_budget(size_t router) const;
  void add_row(Row row, double upper_bound);
  void add_column(Column column);
  bool add_violated_budget_rows();
  void add_violated_path_rows(MasterSolution& solution, double claimed_min_coverage);
  void update_prices();
  void remove_unused_entries();

  const PlanningProblem& problem_;
  double flow_unit_;  // The share of all flows that one flow is.
  MasterObjective objective_;
  LinearProgram program_;
  std::vector<Row> rows_;
  std::vector<Column> columns_;
  std::vector<uint8_t> has_budget_rows_;  // By router.
  Prices prices_;
};

}  // namespace flowstitch::controller
