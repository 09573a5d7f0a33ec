// Compares a new registration with the saved ones.
#pragma once

#include <optional>
#include <string>

#include "collector/billing/registry.h"

namespace flowstitch::collector {

// Throws InputError if a customer that is new in `after` differs from another one only by letter
// case or spacing.
void check_customer_names(const Registry& before, const Registry& after);

struct AccountChange {
  std::string customer;
  int64_t time_us = 0;
};

// The first time from `start_us` on at which an account has resources in `before`, and other
// addresses or ports in `after`. `after` is `before` with further registrations.
// With `includes_new_accounts`, an account without resources in `before` counts too.
std::optional<AccountChange> find_first_change(const Registry& before, const Registry& after,
                                               int64_t start_us,
                                               bool includes_new_accounts = false);

}  // namespace flowstitch::collector
