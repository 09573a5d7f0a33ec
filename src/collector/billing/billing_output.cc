#include "collector/billing/billing_output.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "collector/api/coverage_json.h"
#include "common/formats/text_table.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

// Rounds down, so that the figure stays a lower bound.
Json truncate_coverage(std::optional<double> coverage) {
  return coverage ? Json(std::floor(*coverage * 1e6 + 1e-6) / 1e6) : Json();
}

const char* get_basis_name(Basis basis) { return basis == Basis::kPrefix ? "prefix" : "port"; }

// Three digits and an SI prefix, such as 1.23G.
std::string format_short_count(uint64_t count) {
  auto value = static_cast<double>(count);
  size_t power = 0;
  for (; value >= 999.5; ++power) value /= 1000;
  return power == 0 ? std::to_string(count) : fmt::format("{:.3g}{}", value, " kMGTPE"[power]);
}

// The byte coverage of the measured epochs, and the number of the others in parentheses.
std::string format_short_coverage(const Json& share, uint64_t unmeasured_epoch_count) {
  const std::string text = share.is_null() ? "-" : format_coverage(share.get<double>());
  return unmeasured_epoch_count == 0 ? text : fmt::format("{} ({})", text, unmeasured_epoch_count);
}

constexpr const char* kUnmeasuredEpochsNote =
    "A coverage omits the number of unmeasured epochs that follows it in parentheses.\n";

Json describe_flood_share(const FloodUsage& floods) {
  return floods.epoch_count == 0 ? Json() : truncate_coverage(floods.retained_share);
}

// The customers that had an address in a flood prefix.
class FloodTable {
 public:
  void add_customer(const std::string& customer, const FloodUsage& floods) {
    if (floods.epoch_count == 0) return;
    rows_.push_back({customer, std::to_string(floods.epoch_count),
                     format_coverage(floods.retained_share),
                     format_short_count(floods.refused_byte_count)});
  }

  std::string format_table() const {
    if (rows_.size() == 1) return "";
    return "\nThese bills may be too low, because routers shed floods from or to their "
           "addresses:\n" +
           format_text_table("<>>>", rows_);
  }

 private:
  std::vector<TextRow> rows_ = {{"customer", "epochs", "retained_flows", "refused_bytes"}};
};

ApiResponse format_bill_table(const Json& bills) {
  std::vector<TextRow> rows{
      {"customer", "basis", "inbound", "outbound", "unproven", "p95_bps", "sum_bps", "coverage"}};
  size_t incomplete_count = 0;
  FloodTable floods;
  bool has_unmeasured_epoch = false;
  for (const Json& bill : bills) {
    TextRow& row = rows.emplace_back();
    for (const char* column : {"customer", "basis"})
      row.push_back(bill.at(column).get<std::string>());
    for (const char* column :
         {"inbound_bytes", "outbound_bytes", "unproven_bytes", "billable_bps", "sum_p95_bps"})
      row.push_back(format_short_count(bill.at(column).get<uint64_t>()));
    // Bills that an earlier release closed may lack these fields.
    const auto unmeasured_count = bill.value<uint64_t>("unmeasured_epoch_count", 0);
    row.push_back(format_short_coverage(
        bill.value("partial_byte_coverage", bill.at("byte_coverage")), unmeasured_count));
    has_unmeasured_epoch |= unmeasured_count > 0;
    incomplete_count += bill.at("missing_epoch_count").get<uint64_t>() > 0 ? 1 : 0;
    if (const auto epoch_count = bill.value<uint32_t>("flood_epoch_count", 0); epoch_count > 0) {
      floods.add_customer(
          row[0], {epoch_count, bill.at("flood_retained_share"), bill.at("flood_refused_bytes")});
    }
  }
  std::string table = format_text_table("<<>>>>>>", rows);
  if (has_unmeasured_epoch) table += kUnmeasuredEpochsNote;
  if (incomplete_count > 0)
    table += fmt::format("{} of {} bills have missing epochs; --format csv shows all columns.\n",
                         incomplete_count, bills.size());
  return {table + floods.format_table(), "text/plain; charset=utf-8"};
}

ApiResponse format_interval_table(std::span<const Statement> statements) {
  std::vector<TextRow> rows{
      {"customer", "basis", "start", "seconds", "in_bps", "out_bps", "coverage"}};
  bool has_unmeasured_epoch = false;
  FloodTable floods;
  for (const Statement& statement : statements) {
    floods.add_customer(statement.account.customer, statement.usage.floods);
    for (const BillingInterval& interval : statement.intervals) {
      const Usage& usage = interval.usage;
      const uint64_t unmeasured_count = usage.epoch_count - usage.byte_coverage.epoch_count;
      has_unmeasured_epoch |= unmeasured_count > 0;
      rows.push_back({statement.account.customer, get_basis_name(statement.account.basis),
                      format_time(interval.start_us),
                      std::to_string(interval.recorded_us / kSecondUs),
                      format_short_count(interval.compute_inbound_rate()),
                      format_short_count(interval.compute_outbound_rate()),
                      format_short_coverage(truncate_coverage(usage.byte_coverage.get_share()),
                                            unmeasured_count)});
    }
  }
  return {format_text_table("<<<>>>>", rows) + (has_unmeasured_epoch ? kUnmeasuredEpochsNote : "") +
              floods.format_table(),
          "text/plain; charset=utf-8"};
}

std::vector<std::string> list_bill_columns() {
  return {"customer",
          "inbound_bytes",
          "outbound_bytes",
          "inbound_p95_bps",
          "outbound_p95_bps",
          "billable_bps",
          "interval_count",
          "min_coverage",
          "expected_coverage",
          "missing_epoch_count",
          "basis",
          "partial_interval_count",
          "measured_flow_coverage",
          "byte_coverage",
          "unmeasured_epoch_count",
          "partial_byte_coverage",
          "unproven_bytes",
          "sum_p95_bps",
          "is_closed",
          "flood_epoch_count",
          "flood_retained_share",
          "flood_refused_bytes"};
}

}  // namespace

ApiResponse format_bills(const std::string& bills, const std::optional<std::string>& customer,
                         TableFormat format) {
  Json selection = Json::parse(bills);
  std::erase_if(selection.get_ref<Json::array_t&>(), [&](const Json& bill) {
    return customer && bill.at("customer").get<std::string>() != *customer;
  });
  if (format == TableFormat::kText) return format_bill_table(selection);
  const std::vector<std::string> columns = list_bill_columns();
  TableWriter writer(columns, format);
  for (Json& bill : selection) {
    std::vector<Json> values;
    for (const std::string& column : columns) values.push_back(bill[column]);
    writer.add_row(values);
  }
  return writer.take_response();
}

std::string encode_bills(std::span<const Statement> statements, bool is_closed) {
  TableWriter writer(list_bill_columns(), TableFormat::kJson);
  for (const Statement& statement : statements) {
    const Usage& usage = statement.usage;
    const uint64_t inbound_bps = statement.inbound_rates.compute_95th_percentile();
    const uint64_t outbound_bps = statement.outbound_rates.compute_95th_percentile();
    writer.add_row({statement.account.customer,
                    usage.bytes.inbound,
                    usage.bytes.outbound,
                    inbound_bps,
                    outbound_bps,
                    std::max(inbound_bps, outbound_bps),
                    statement.inbound_rates.get_rate_count(),
                    truncate_coverage(usage.min_coverage),
                    truncate_coverage(usage.get_expected_coverage()),
                    usage.missing_epoch_count,
                    get_basis_name(statement.account.basis),
                    statement.partial_interval_count,
                    truncate_coverage(usage.get_flow_coverage()),
                    truncate_coverage(usage.get_byte_coverage()),
                    usage.epoch_count - usage.byte_coverage.epoch_count,
                    truncate_coverage(usage.byte_coverage.get_share()),
                    usage.bytes.unproven,
                    statement.sum_rates.compute_95th_percentile(),
                    is_closed,
                    usage.floods.epoch_count,
                    describe_flood_share(usage.floods),
                    usage.floods.refused_byte_count});
  }
  return writer.take_response().body;
}

std::optional<std::string> match_closed_bills(const std::string& bills,
                                              std::vector<Statement>& statements) {
  using ByteCounts = std::pair<uint64_t, uint64_t>;
  std::map<std::pair<std::string, std::string>, ByteCounts> billed_bytes;
  for (const Json& bill : Json::parse(bills)) {
    billed_bytes[{bill.at("customer").get<std::string>(), bill.at("basis").get<std::string>()}] = {
        bill.at("inbound_bytes").get<uint64_t>(), bill.at("outbound_bytes").get<uint64_t>()};
  }
  std::optional<std::string> changed_customer;
  std::erase_if(statements, [&](const Statement& statement) {
    const auto& [customer, basis] = statement.account;
    const auto entry = billed_bytes.find({customer, get_basis_name(basis)});
    if (entry == billed_bytes.end()) return true;
    const AccountBytes& bytes = statement.usage.bytes;
    if (entry->second != ByteCounts{bytes.inbound, bytes.outbound}) changed_customer = customer;
    return false;
  });
  return changed_customer;
}

ApiResponse format_intervals(std::span<const Statement> statements, TableFormat format) {
  if (format == TableFormat::kText) return format_interval_table(statements);
  TableWriter writer({"customer",
                      "start",
                      "inbound_bytes",
                      "outbound_bytes",
                      "min_coverage",
                      "expected_coverage",
                      "epoch_count",
                      "missing_epoch_count",
                      "basis",
                      "seconds",
                      "is_partial",
                      "inbound_bps",
                      "outbound_bps",
                      "measured_flow_coverage",
                      "byte_coverage",
                      "unmeasured_epoch_count",
                      "partial_byte_coverage",
                      "unproven_bytes",
                      "flood_epoch_count",
                      "flood_retained_share",
                      "flood_refused_bytes"},
                     format);
  for (const Statement& statement : statements) {
    for (const BillingInterval& interval : statement.intervals) {
      const Usage& usage = interval.usage;
      writer.add_row({statement.account.customer,
                      format_time(interval.start_us),
                      usage.bytes.inbound,
                      usage.bytes.outbound,
                      truncate_coverage(usage.min_coverage),
                      truncate_coverage(usage.get_expected_coverage()),
                      usage.epoch_count,
                      usage.missing_epoch_count,
                      get_basis_name(statement.account.basis),
                      convert_to_seconds(interval.recorded_us),
                      interval.is_partial,
                      interval.compute_inbound_rate(),
                      interval.compute_outbound_rate(),
                      truncate_coverage(usage.get_flow_coverage()),
                      truncate_coverage(usage.get_byte_coverage()),
                      usage.epoch_count - usage.byte_coverage.epoch_count,
                      truncate_coverage(usage.byte_coverage.get_share()),
                      usage.bytes.unproven,
                      usage.floods.epoch_count,
                      describe_flood_share(usage.floods),
                      usage.floods.refused_byte_count});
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
