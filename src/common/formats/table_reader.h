// Reads delimited text tables as people and spreadsheets save them. See docs/input-files.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace flowstitch {

class NumberConventionCheck;

struct TableColumn {
  std::string_view name;                  // Lower case, with underscores between words.
  std::vector<std::string_view> aliases;  // Other accepted names, in the same form.
  bool is_required = true;
};

struct TableSchema {
  std::vector<TableColumn> columns;
  // If true, a table without a header has `columns` in their order. For plain lists.
  bool is_header_optional = false;
  // Optional. Receives each non-empty cell outside `columns`, before its row is handled. It throws
  // InputError if ignoring the cell could change the result. A column without a name in the header
  // is named by its number, from 1.
  std::function<void(std::string_view column_name, std::string_view value)> check_ignored_cell;
};

// One data row. `column` is an index into TableSchema::columns. Every getter throws InputError for
// an empty or invalid cell.
class TableRow {
 public:
  TableRow(const TableSchema& schema, std::span<const std::string_view> cells,
           std::span<const std::optional<size_t>> field_indexes, char separator,
           NumberConventionCheck& convention_check)
      : schema_(schema),
        cells_(cells),
        field_indexes_(field_indexes),
        separator_(separator),
        convention_check_(convention_check) {}

  // False if the table lacks this optional column.
  bool has_column(size_t column) const { return field_indexes_[column].has_value(); }
  // False if the cell is empty or the table lacks this optional column.
  bool has_value(size_t column) const { return !cells_[column].empty(); }
  // Without surrounding spaces. Valid only during the RowHandler call.
  std::string_view get_text(size_t column) const;
  // Finite and not negative.
  double get_number(size_t column) const;
  uint32_t get_integer(size_t column, uint32_t minimum, uint32_t maximum = UINT32_MAX) const;

 private:
  const TableSchema& schema_;
  std::span<const std::string_view> cells_;
  std::span<const std::optional<size_t>> field_indexes_;
  char separator_;
  NumberConventionCheck& convention_check_;
};

using RowHandler = std::function<void(const TableRow& row)>;

// Calls `handle_row` for each data row of the file `path`. Throws InputError. An InputError from
// `handle_row` is rethrown with the prefix "PATH:LINE: ". Logs a warning that names the ignored
// columns: those that have values but are not in `schema`.
void read_table(const std::string& path, const TableSchema& schema, const RowHandler& handle_row);

// The same for UTF-8 text in memory. `source_name` stands for the path in messages. Returns the
// names of the ignored columns, which a server must pass on to its client.
std::vector<std::string> parse_table(std::string_view text, std::string_view source_name,
                                     const TableSchema& schema, const RowHandler& handle_row);

// True if `text` has a header row with the required columns of `schema`.
bool has_table_header(std::string_view text, const TableSchema& schema);

}  // namespace flowstitch
