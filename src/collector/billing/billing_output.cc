#include "collector/billing/billing_output.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "collector/api/coverage_json.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

// Rounds down, so that the figure stays a lower bound.
Json truncate_coverage(std::optional<double> coverage) {
  return coverage ? Json(std::floor(*coverage * 1e6 + 1e-6) / 1e6) : Json();
}

const char* get_basis_name(Basis basis) { return basis == Basis::kPrefix ? "prefix" : "port"; }

}  // namespace

ApiResponse format_statements(std::span<const Statement> statements, TableFormat format) {
  TableWriter writer(
      {"customer", "inbound_bytes", "outbound_bytes", "inbound_p95_bps", "outbound_p95_bps",
       "billable_bps", "interval_count", "min_coverage", "expected_coverage", "missing_epoch_count",
       "basis", "partial_interval_count", "measured_flow_coverage", "byte_coverage",
       "unmeasured_epoch_count", "partial_byte_coverage", "unproven_bytes", "sum_p95_bps"},
      format);
  for (const Statement& statement : statements) {
    const Usage& usage = statement.usage;
    const uint64_t inbound_bps = statement.inbound_rates.compute_95th_percentile();
    const uint64_t outbound_bps = statement.outbound_rates.compute_95th_percentile();
    writer.add_row({statement.account.customer, usage.bytes.inbound, usage.bytes.outbound,
                    inbound_bps, outbound_bps, std::max(inbound_bps, outbound_bps),
                    statement.inbound_rates.get_rate_count(), truncate_coverage(usage.min_coverage),
                    truncate_coverage(usage.get_expected_coverage()), usage.missing_epoch_count,
                    get_basis_name(statement.account.basis), statement.partial_interval_count,
                    truncate_coverage(usage.get_flow_coverage()),
                    truncate_coverage(usage.get_byte_coverage()),
                    usage.epoch_count - usage.byte_coverage.epoch_count,
                    truncate_coverage(usage.byte_coverage.get_share()), usage.bytes.unproven,
                    statement.sum_rates.compute_95th_percentile()});
  }
  return writer.take_response();
}

ApiResponse format_intervals(std::span<const Statement> statements, TableFormat format) {
  TableWriter writer(
      {"customer", "start", "inbound_bytes", "outbound_bytes", "min_coverage", "expected_coverage",
       "epoch_count", "missing_epoch_count", "basis", "seconds", "is_partial", "inbound_bps",
       "outbound_bps", "measured_flow_coverage", "byte_coverage", "unmeasured_epoch_count",
       "partial_byte_coverage", "unproven_bytes"},
      format);
  for (const Statement& statement : statements) {
    for (const BillingInterval& interval : statement.intervals) {
      const Usage& usage = interval.usage;
      writer.add_row({statement.account.customer, format_time(interval.start_us),
                      usage.bytes.inbound, usage.bytes.outbound,
                      truncate_coverage(usage.min_coverage),
                      truncate_coverage(usage.get_expected_coverage()), usage.epoch_count,
                      usage.missing_epoch_count, get_basis_name(statement.account.basis),
                      convert_to_seconds(interval.recorded_us), interval.is_partial,
                      interval.compute_bits_per_second(usage.bytes.inbound),
                      interval.compute_bits_per_second(usage.bytes.outbound),
                      truncate_coverage(usage.get_flow_coverage()),
                      truncate_coverage(usage.get_byte_coverage()),
                      usage.epoch_count - usage.byte_coverage.epoch_count,
                      truncate_coverage(usage.byte_coverage.get_share()), usage.bytes.unproven});
    }
  }
  return writer.take_response();
}

Json describe_changes(const RegistrationPlan& plan, const Deployment& deployment) {
  const auto describe_customer = [](const std::string& name) {
    return name.empty() ? Json() : Json(name);
  };
  Json rows = Json::array();
  for (const auto& [assignment, previous_customer] : plan.changes) {
    Json& row = rows.emplace_back();
    if (plan.basis == Basis::kPort)
      row["router"] = describe_router(deployment, assignment.router());
    row[get_basis_name(plan.basis)] = assignment.resource();
    row["from"] = format_time(assignment.from_us());
    row["to"] = assignment.to_us() == kOpenEndUs ? Json() : Json(format_time(assignment.to_us()));
    row["previous_customer"] = describe_customer(previous_customer);
    row["customer"] = describe_customer(assignment.customer());
  }
  return rows;
}

ApiResponse format_assignments(const Registry& registry, Basis basis, const Deployment& deployment,
                               TableFormat format) {
  std::vector<std::string> columns{"customer", get_basis_name(basis), "from", "to"};
  if (basis == Basis::kPort) columns.insert(columns.begin() + 1, "router");
  TableWriter writer(std::move(columns), format);
  for (const Registry::Resource& resource : registry.get_resources()) {
    if (resource.id.basis != basis) continue;
    const auto transfers = registry.get_transfers(resource.id);  // The last one is to kNoAccount.
    for (size_t index = 0; index + 1 < transfers.size(); ++index) {
      if (transfers[index].owner == kNoAccount) continue;
      const int64_t to_us = transfers[index + 1].time_us;
      std::vector<Json> row{registry.get_accounts()[transfers[index].owner].customer, resource.text,
                            format_time(transfers[index].time_us),
                            to_us == kOpenEndUs ? Json() : Json(format_time(to_us))};
      if (basis == Basis::kPort)
        row.insert(row.begin() + 1, describe_router(deployment, resource.id.router));
      writer.add_row(row);
    }
  }
  return writer.take_response();
}

}  // namespace flowstitch::collector
