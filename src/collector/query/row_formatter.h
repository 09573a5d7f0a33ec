#pragma once

#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "collector/query/query.h"

namespace flowstitch::collector {

using IngressFinder = std::function<std::vector<RouterId>(Epoch epoch, const Context& context)>;

// Writes rows in one of the text formats. Not thread-safe.
class RowFormatter {
 public:
  RowFormatter(ResultFormat format, const std::vector<Field>& fields,
               std::vector<std::string> router_names, IngressFinder find_ingress_routers);

  // The line of field names of a CSV file or a table.
  const std::string& get_header() const { return header_; }

  // In ResultFormat::kJson each row starts with a comma.
  void append_row(const FlowRow& row, const GroupCounts& counts, std::string& output);

 private:
  struct OutputColumn {
    Field field = Field::kEpoch;
    std::string prefix;
    size_t table_width = 0;
  };

  bool is_json() const {
    return format_ == ResultFormat::kJson || format_ == ResultFormat::kJsonLines;
  }
  std::string escape_text(const std::string& text) const;
  size_t get_table_width(Field field) const;
  const std::string& get_router_text(uint64_t router) const;
  std::string format_router_list(const std::vector<RouterId>& routers) const;
  const std::string& get_ingress_text(const FlowRow& row);
  // Each returns the end of the text that it wrote at `output`.
  char* write_field(Field field, const FlowRow& row, uint64_t value, char* output);
  char* write_table_cell(const OutputColumn& column, const FlowRow& row, uint64_t value,
                         char* output);

  ResultFormat format_;
  std::vector<std::string> router_names_;
  IngressFinder find_ingress_routers_;
  std::vector<std::string> router_texts_;  // Escaped. The last one stands for no router.
  std::vector<OutputColumn> columns_;
  std::string header_;
  std::string line_;  // Has room for any row.
  std::map<Epoch, std::unordered_map<uint64_t, std::string>> ingress_texts_;  // By Context::pack.
  size_t ingress_text_bytes_ = 0;
};

}  // namespace flowstitch::collector
