// Turns the rows of a table into the assignments to save. docs/billing.md states the rules.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "collector/billing/registry.h"

namespace flowstitch::collector {

struct RegistrationMode {
  bool replaces_list = false;  // From now on, only the rows assign resources of their basis.
  bool reinstates = false;     // A row may undo the end of an assignment.
  bool is_dry_run = false;
};

// During the period of `assignment`, its resource passes from `previous_customer` to its customer.
struct OwnerChange {
  pb::CustomerAssignment assignment;
  std::string previous_customer;
};

struct RegistrationPlan {
  Basis basis = Basis::kPrefix;
  pb::Registration registration;  // Only assignments that change an owner.
  size_t changed_count = 0;       // Effective rows, plus resources that replaces_list ends.
  std::vector<OwnerChange> changes;
};

// The time from which a row without `from` applies: `now_us` rounded up to a second, because
// listings have no finer times.
int64_t get_default_from_us(int64_t now_us);

// `table` has rows of one basis that do not overlap. A row with an empty period only ends an
// assignment. Throws InputError for a row that needs mode.reinstates.
RegistrationPlan plan_registration(const Registry& registry, pb::Registration table,
                                   const RegistrationMode& mode, int64_t now_us);

}  // namespace flowstitch::collector
