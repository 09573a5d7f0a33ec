// Billing results as a JSON array of rows, CSV or an aligned table.
#pragma once

#include "collector/billing/statement.h"
#include "common/api/route.h"

namespace flowstitch::collector {

enum class BillingFormat { kJson, kCsv, kTable };

// Reads the parameter `format`. Throws InputError.
BillingFormat parse_billing_format(const ApiRequest& request);
std::string get_content_type(BillingFormat format);

std::string format_statements(const Statements& statements, BillingFormat format);
// Throws InputError above a million rows.
std::string format_intervals(const Statements& statements, BillingFormat format);
std::string format_assignments(std::span<const pb::PrefixAssignment> assignments,
                               BillingFormat format);

}  // namespace flowstitch::collector
