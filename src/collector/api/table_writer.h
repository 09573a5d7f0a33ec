// Small results as a JSON array of rows, CSV or an aligned table.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/api/route.h"
#include "common/api/time_range.h"
#include "common/formats/text_table.h"

namespace flowstitch::collector {

enum class TableFormat { kJson, kCsv, kText };

// Returns `route` with the parameter `format` and the response types.
ApiRoute add_table_formats(ApiRoute route);
// Reads the parameter `format`. Throws InputError.
TableFormat parse_table_format(const ApiRequest& request);

// The response headers that name the epochs of its rows.
std::map<std::string, std::string> make_period_headers(const EpochRange& range,
                                                       const Timing& timing);

class TableWriter {
 public:
  TableWriter(std::vector<std::string> columns, TableFormat format);

  // One string, number, Boolean or null per column.
  void add_row(const std::vector<nlohmann::ordered_json>& values);
  ApiResponse take_response();

 private:
  std::vector<std::string> columns_;
  TableFormat format_;
  std::string text_;
  std::vector<TextRow> text_rows_;
  std::string alignments_;
};

}  // namespace flowstitch::collector
