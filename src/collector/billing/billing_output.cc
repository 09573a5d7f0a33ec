#include "collector/billing/billing_output.h"

#include <nlohmann/json.hpp>

#include "collector/billing/registry.h"
#include "common/api/json_text.h"
#include "common/api/time_range.h"
#include "common/base/error.h"
#include "common/formats/csv_field.h"
#include "common/formats/text_table.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxRowCount = 1'000'000;

class RowWriter {
 public:
  RowWriter(std::vector<std::string> columns, BillingFormat format)
      : columns_(std::move(columns)), format_(format) {
    if (format_ != BillingFormat::kJson) add_row({columns_.begin(), columns_.end()});
  }

  void add_row(const std::vector<Json>& values) {
    if (format_ == BillingFormat::kJson) {
      Json row;
      for (size_t index = 0; index < values.size(); ++index) row[columns_[index]] = values[index];
      text_ += (text_.empty() ? "\n" : ",\n") + format_json(row);
      return;
    }
    if (format_ == BillingFormat::kTable) table_rows_.emplace_back();
    alignments_.clear();
    for (const Json& value : values) {
      std::string cell = value.is_string() ? value.get<std::string>() : value.dump();
      if (value.is_null()) cell.clear();
      if (format_ == BillingFormat::kTable) {
        alignments_ += value.is_number() ? '>' : '<';
        table_rows_.back().push_back(std::move(cell));
      } else {
        append_csv_field(text_, cell);
        text_ += &value == &values.back() ? '\n' : ',';
      }
    }
  }

  std::string take_text() {
    if (format_ == BillingFormat::kTable) return format_text_table(alignments_, table_rows_);
    return format_ == BillingFormat::kJson ? "[" + text_ + "\n]\n" : std::move(text_);
  }

 private:
  std::vector<std::string> columns_;
  BillingFormat format_;
  std::string text_;
  std::vector<TextRow> table_rows_;
  std::string alignments_;
};

// Rounds down, so that the figure stays a lower bound.
double truncate_coverage(double coverage) { return std::floor(coverage * 1e6 + 1e-6) / 1e6; }

}  // namespace

BillingFormat parse_billing_format(const ApiRequest& request) {
  const std::string format = request.get_text("format").value_or("json");
  if (format == "json") return BillingFormat::kJson;
  if (format == "csv") return BillingFormat::kCsv;
  if (format == "table") return BillingFormat::kTable;
  throw InputError("format '{}' must be json, csv or table", format);
}

std::string get_content_type(BillingFormat format) {
  if (format == BillingFormat::kJson) return "application/json";
  return format == BillingFormat::kCsv ? "text/csv; charset=utf-8" : "text/plain; charset=utf-8";
}

std::string format_statements(const Statements& statements, BillingFormat format) {
  RowWriter writer({"customer", "inbound_bytes", "outbound_bytes", "inbound_p95_bps",
                    "outbound_p95_bps", "billable_bps", "interval_count", "min_coverage",
                    "expected_coverage", "missing_epoch_count"},
                   format);
  for (const auto& [customer, intervals] : statements) {
    Usage total;
    for (const Usage& interval : intervals) total.add_usage(interval);
    const auto inbound_bps =
        static_cast<uint64_t>(compute_95th_percentile(intervals, &Usage::inbound_bytes));
    const auto outbound_bps =
        static_cast<uint64_t>(compute_95th_percentile(intervals, &Usage::outbound_bytes));
    writer.add_row({customer, total.inbound_bytes, total.outbound_bytes, inbound_bps, outbound_bps,
                    std::max(inbound_bps, outbound_bps), intervals.size(),
                    truncate_coverage(total.min_coverage),
                    truncate_coverage(total.get_expected_coverage()), total.missing_epoch_count});
  }
  return writer.take_text();
}

std::string format_intervals(const Statements& statements, BillingFormat format) {
  size_t row_count = 0;
  for (const auto& [customer, intervals] : statements) row_count += intervals.size();
  if (row_count > kMaxRowCount) {
    throw InputError("{} intervals exceed the limit of {}; select a customer or a shorter period",
                     row_count, kMaxRowCount);
  }
  RowWriter writer({"customer", "start", "inbound_bytes", "outbound_bytes", "min_coverage",
                    "expected_coverage", "epoch_count", "missing_epoch_count"},
                   format);
  for (const auto& [customer, intervals] : statements) {
    for (const Usage& usage : intervals) {
      writer.add_row({customer, format_time(usage.start_us), usage.inbound_bytes,
                      usage.outbound_bytes, truncate_coverage(usage.min_coverage),
                      truncate_coverage(usage.get_expected_coverage()), usage.epoch_count,
                      usage.missing_epoch_count});
    }
  }
  return writer.take_text();
}

std::string format_assignments(std::span<const pb::PrefixAssignment> assignments,
                               BillingFormat format) {
  RowWriter writer({"customer", "prefix", "from", "to"}, format);
  for (const pb::PrefixAssignment& assignment : assignments) {
    const bool is_open = assignment.to_us() == kOpenEndUs;
    writer.add_row({assignment.customer(), assignment.prefix(), format_time(assignment.from_us()),
                    is_open ? Json() : Json(format_time(assignment.to_us()))});
  }
  return writer.take_text();
}

}  // namespace flowstitch::collector
