// The one rule for when to search between two boundaries: the plan in force loses flows, and it no
// longer does what it did when the last search chose it.
#pragma once

#include <optional>
#include <span>

#include "controller/planner/control_objective.h"

namespace flowstitch::controller {

class SolveTrigger {
 public:
  enum class Change : uint8_t {
    kNone,
    kLoss,      // The loss or the tables' loads differ by more than the noise of the estimates.
    kFreeSpace  // As above, and the slots that have become free could hold much of the loss.
  };

  // `plan` is in force after a search. Unless `is_converged`, a further search is due at once.
  void handle_search(const PlanAssessment& plan, bool is_converged);

  // `current` assesses the plan in force, for the capacities in `routers` and `flow_count` flows.
  Change detect_change(const PlanAssessment& current, std::span<const RouterCapacity> routers,
                       double flow_count) const;

 private:
  std::optional<PlanAssessment> chosen_;
  bool is_converged_ = false;
};

}  // namespace flowstitch::controller
