#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/rows/field.h"
#include "common/rows/prefix_lengths.h"

namespace flowstitch {

// Stands for kDiscardHop in the field `next`.
inline constexpr std::string_view kDiscardHopName = "(discarded)";

enum class ResultFormat { kJsonLines, kJson, kCsv, kTable, kBinary };

struct RowFormatOptions {
  ResultFormat format = ResultFormat::kJsonLines;
  std::vector<Field> fields;
  // Needed only for the fields that name routers.
  std::vector<std::string> router_names;
  std::function<std::vector<RouterId>(Epoch epoch, const Context& context)> find_ingress_routers;
  PrefixLengths source_lengths;
  PrefixLengths destination_lengths;
  // Set only if the route fields come from the cluster's tables. `buffer` may hold the result.
  std::function<std::string_view(Field field, uint64_t value, std::string& buffer)> find_route_text;
  std::map<uint64_t, std::string> port_names;  // By the value of a port field.
};

// Writes rows in one of the text formats. Not thread-safe.
class RowFormatter {
 public:
  explicit RowFormatter(RowFormatOptions options);

  // The line of field names of a CSV file or a table.
  const std::string& get_header() const { return header_; }
  size_t get_max_row_size() const { return max_row_size_; }

  // Returns the end of the line. `output` must have room for get_max_row_size() bytes. In
  // ResultFormat::kJson each row starts with a comma.
  char* write_row(const FlowRow& row, const DerivedValues& derived, char* output);

 private:
  struct OutputColumn {
    Field field = Field::kEpoch;
    std::array<char, 32> prefix{};
    size_t prefix_size = 0;
    size_t table_width = 0;
  };

  bool is_json() const {
    return options_.format == ResultFormat::kJson || options_.format == ResultFormat::kJsonLines;
  }
  const PrefixLengths& get_prefix_lengths(Field field) const {
    return field == Field::kSrcAddr ? options_.source_lengths : options_.destination_lengths;
  }
  void add_column(Field field);
  std::string escape_text(const std::string& text) const;
  size_t get_table_width(Field field) const;
  const std::string& get_router_text(uint64_t router) const;
  const std::string& get_port_text(uint64_t port) const;
  std::string format_router_list(const std::vector<RouterId>& routers) const;
  const std::string& get_ingress_text(const FlowRow& row);
  // Each returns the end of the text that it wrote at `output`.
  char* write_quote(char* output) const;
  char* write_address(Field field, const FlowKey& key, char* output) const;
  char* write_route_field(Field field, uint64_t value, char* output);
  char* write_field(Field field, const FlowRow& row, uint64_t value, char* output);
  char* write_table_cell(const OutputColumn& column, const FlowRow& row, uint64_t value,
                         char* output);

  RowFormatOptions options_;
  // These three are escaped.
  std::vector<std::string> router_texts_;
  std::string no_router_text_;
  std::string discard_text_;
  std::string translation_text_;
  std::unordered_map<uint64_t, std::string> port_texts_;
  size_t max_port_text_size_ = 0;
  std::vector<OutputColumn> columns_;
  std::string header_;
  std::string route_text_buffer_;
  size_t max_row_size_ = 0;
  std::map<Epoch, std::unordered_map<uint64_t, std::string>> ingress_texts_;  // By Context::pack.
  size_t ingress_text_bytes_ = 0;
};

}  // namespace flowstitch
