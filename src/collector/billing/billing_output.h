// The columns of billing results. docs/billing.md describes them.
#pragma once

#include "collector/api/table_writer.h"
#include "collector/billing/registration_plan.h"
#include "collector/billing/statement.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// A JSON array with one object per statement.
std::string encode_bills(std::span<const Statement> statements, bool is_closed);
// `bills` is a result of encode_bills.
ApiResponse format_bills(const std::string& bills, const std::optional<std::string>& customer,
                         TableFormat format);
// Omits the statements that the closed `bills` lack. Returns a customer whose bytes differ from
// them.
std::optional<std::string> match_closed_bills(const std::string& bills,
                                              std::vector<Statement>& statements);

ApiResponse format_intervals(std::span<const Statement> statements, TableFormat format);

nlohmann::ordered_json describe_changes(const RegistrationPlan& plan, const Deployment& deployment);

// The assignments of `basis` that remain after overrides, as a table that can be registered again.
ApiResponse format_assignments(const Registry& registry, Basis basis, const Deployment& deployment,
                               TableFormat format);

}  // namespace flowstitch::collector
