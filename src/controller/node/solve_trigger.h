// The one rule for when to search between two boundaries: the plan in force loses flows, and it no
// longer does what it did when the last search chose it.
#pragma once

#include <optional>

#include "controller/planner/control_objective.h"

namespace flowstitch::controller {

class SolveTrigger {
 public:
  // `plan` is in force after a search, which `move_count` moves in flight may have held back.
  // Unless `is_converged`, a further search is due at once.
  void handle_search(const PlanAssessment& plan, size_t move_count, bool is_converged);

  // `current` assesses the plan in force under the loads of `network`.
  bool is_search_due(const PlanAssessment& current, const PlanInput& network,
                     size_t move_count) const;

 private:
  std::optional<PlanAssessment> chosen_;
  size_t move_count_ = 0;
  bool is_converged_ = false;
};

// True if the tables' free slots could hold the flows that `evaluation` misses.
bool has_room_for_loss(const PlanEvaluation& evaluation, const PlanInput& network);

}  // namespace flowstitch::controller
