// The tables that `billing register` and `billing withdraw` read. See docs/billing.md.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "collector/billing/billing.pb.h"

namespace flowstitch::collector {

struct RegistrationOptions {
  std::string file_name;       // For error messages.
  bool is_withdrawal = false;  // The rows get no customer.
  int64_t now_us = 0;
  std::vector<std::string> router_names;
  // Whether a name is registered. It is called only for comments that resemble a row.
  std::function<bool(std::string_view)> is_customer = [](std::string_view) { return false; };
};

struct RegistrationTable {
  pb::Registration registration;
  std::vector<std::string> ignored_columns;
};

// Parses a table of customer and prefix, or of customer, router and port, each optionally with from
// and to. Throws InputError.
RegistrationTable parse_registration_table(std::string_view text,
                                           const RegistrationOptions& options);

}  // namespace flowstitch::collector
