#include "collector/api/table_writer.h"

#include <nlohmann/json.hpp>

#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/invariant.h"
#include "common/formats/csv_field.h"

namespace flowstitch::collector {
namespace {

std::string format_table_cell(const nlohmann::ordered_json& value) {
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

ApiRoute add_table_formats(ApiRoute route) {
  route.parameters.push_back({"format", "json (default), csv or table"});
  route.response_types = {"application/json", "text/csv", "text/plain"};
  return route;
}

TableFormat parse_table_format(const ApiRequest& request) {
  const std::string format = request.get_text("format").value_or("json");
  if (format == "json") return TableFormat::kJson;
  if (format == "csv") return TableFormat::kCsv;
  if (format == "table") return TableFormat::kText;
  throw InputError("format '{}' must be json, csv or table", format);
}

std::map<std::string, std::string> make_period_headers(const EpochRange& range,
                                                       const Timing& timing) {
  return {{"Flowstitch-First-Epoch", std::to_string(range.first)},
          {"Flowstitch-Epoch-Count", std::to_string(range.get_epoch_count())},
          {"Flowstitch-Epoch-Us", std::to_string(timing.epoch_us)}};
}

TableWriter::TableWriter(std::vector<std::string> columns, TableFormat format)
    : columns_(std::move(columns)), format_(format), alignments_(columns_.size(), '<') {
  if (format_ == TableFormat::kJson) return;
  add_row(std::vector<nlohmann::ordered_json>(columns_.begin(), columns_.end()));
}

void TableWriter::add_row(const std::vector<nlohmann::ordered_json>& values) {
  CHECK_INVARIANT(values.size() == columns_.size(), "{} values for {} columns", values.size(),
                  columns_.size());
  if (format_ == TableFormat::kJson) {
    nlohmann::ordered_json row;
    for (size_t index = 0; index < values.size(); ++index) row[columns_[index]] = values[index];
    text_ += (text_.empty() ? "\n" : ",\n") + format_json(row);
  } else if (format_ == TableFormat::kCsv) {
    for (const auto& value : values) {
      append_csv_field(text_, format_table_cell(value));
      text_ += &value == &values.back() ? '\n' : ',';
    }
  } else {
    TextRow& row = text_rows_.emplace_back();
    for (const auto& value : values) {
      if (value.is_number()) alignments_[row.size()] = '>';
      row.push_back(value.is_null() ? "-" : format_table_cell(value));
    }
  }
}

ApiResponse TableWriter::take_response() {
  if (format_ == TableFormat::kJson) return {"[" + text_ + "\n]\n"};
  if (format_ == TableFormat::kCsv) return {std::move(text_), "text/csv; charset=utf-8"};
  return {format_text_table(alignments_, text_rows_), "text/plain; charset=utf-8"};
}

}  // namespace flowstitch::collector
