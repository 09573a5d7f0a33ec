#include "common/formats/table_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/formats/csv_field.h"
#include "common/formats/number.h"
#include "common/formats/row_splitter.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxHeaderLineNumber = 100;
constexpr size_t kMaxColumnCount = 1000;

struct Layout {
  char separator = ',';
  size_t header_line_number = 0;                     // 0 if there is no header.
  size_t field_count = SIZE_MAX;                     // Of the header.
  std::vector<std::optional<size_t>> field_indexes;  // By schema column.
  std::vector<std::string> field_names;              // As the header spells them.
  size_t matched_count = 0;
  std::vector<std::string_view> missing_names;
  std::string_view repeated_name;

  bool is_header() const { return matched_count > 0 && missing_names.empty(); }
};

// Interprets `line` as the header.
Layout match_header(std::string_view line, char separator, const TableSchema& schema) {
  Layout layout{.separator = separator};
  if (RowSplitter splitter(separator); splitter.add_line(line) == RowSplitter::Result::kComplete) {
    layout.field_names = splitter.get_fields();
  }
  layout.field_count = layout.field_names.size();
  std::vector<std::string> names;
  std::ranges::transform(layout.field_names, std::back_inserter(names), normalize_name);
  for (const TableColumn& column : schema.columns) {
    auto position = std::ranges::find(names, column.name);
    if (position == names.end()) position = std::ranges::find_first_of(names, column.aliases);
    if (position == names.end()) {
      layout.field_indexes.emplace_back();
      if (column.is_required) layout.missing_names.push_back(column.name);
      continue;
    }
    layout.field_indexes.emplace_back(position - names.begin());
    ++layout.matched_count;
    if (std::ranges::count(names, *position) > 1) layout.repeated_name = column.name;
  }
  return layout;
}

Layout make_headerless_layout(std::string_view text, const TableSchema& schema) {
  std::string_view line;
  while (!text.empty() && is_ignored_line(line)) line = take_line(text);
  Layout layout;
  if (const size_t offset = line.find_first_of(kFieldSeparators);
      offset != std::string_view::npos) {
    layout.separator = line[offset];
  }
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    layout.field_indexes.emplace_back(index);
  }
  return layout;
}

// The header is the first line that has every required column under one of the separators.
// Without one, returns the closest match.
Layout find_header(std::string_view text, const TableSchema& schema) {
  Layout best = match_header("", ',', schema);
  std::string_view remaining = text;
  for (size_t line_number = 1; line_number <= kMaxHeaderLineNumber && !best.is_header();
       ++line_number) {
    const std::string_view line = take_line(remaining);
    if (is_ignored_line(line) || line.size() > kMaxRowBytes) continue;
    for (const char separator : kFieldSeparators) {
      Layout candidate = match_header(line, separator, schema);
      candidate.header_line_number = line_number;
      if (std::pair(candidate.missing_names.size(), best.matched_count) <
          std::pair(best.missing_names.size(), candidate.matched_count)) {
        best = std::move(candidate);
      }
    }
  }
  return best;
}

Layout find_layout(std::string_view text, std::string_view source_name, const TableSchema& schema) {
  Layout best = find_header(text, schema);
  if (!best.is_header()) {
    if (schema.is_header_optional) return make_headerless_layout(text, schema);
    if (text.empty()) throw InputError("{} is empty", source_name);
    throw InputError("{}: the header row lacks these columns: {}", source_name,
                     fmt::join(best.missing_names, ", "));
  }
  if (!best.repeated_name.empty()) {
    throw InputError("{}:{}: column {} appears twice", source_name, best.header_line_number,
                     best.repeated_name);
  }
  return best;
}

// Arranges `fields` in `cells` by schema column. Returns false if every field is empty.
bool select_cells(const std::vector<std::string>& fields, const Layout& layout,
                  std::vector<std::string_view>& cells) {
  size_t field_count = fields.size();
  while (field_count > 0 && fields[field_count - 1].empty()) --field_count;
  if (field_count > layout.field_count) {
    throw InputError("the row has {} fields but the header has {}; quote values that contain {:?}",
                     field_count, layout.field_count, layout.separator);
  }
  if (field_count > kMaxColumnCount) {
    throw InputError("the row has {} fields, and the limit is {}", field_count, kMaxColumnCount);
  }
  for (size_t column = 0; column < cells.size(); ++column) {
    const size_t index = layout.field_indexes[column].value_or(field_count);
    cells[column] = index < field_count ? std::string_view(fields[index]) : std::string_view();
  }
  return field_count > 0;
}

// Collects the columns that have values but are not in the schema.
class IgnoredColumns {
 public:
  IgnoredColumns(const TableSchema& schema, const Layout& layout)
      : schema_(schema), layout_(layout) {}

  void add_row(const std::vector<std::string>& fields) {
    for (size_t index = 0; index < fields.size(); ++index) {
      if (fields[index].empty() ||
          std::ranges::count(layout_.field_indexes, std::optional(index)) > 0) {
        continue;
      }
      if (schema_.check_ignored_cell) schema_.check_ignored_cell(get_name(index), fields[index]);
      field_indexes_.insert(index);
    }
  }

  // Logs a warning if there are any, and returns their names.
  std::vector<std::string> report_columns(std::string_view source_name) const {
    std::vector<std::string> names;
    std::vector<std::string> quoted_names;
    for (const size_t index : field_indexes_) {
      quoted_names.push_back(quote_text(names.emplace_back(get_name(index))));
    }
    if (names.empty()) return names;
    std::vector<std::string_view> known_names;
    std::ranges::transform(schema_.columns, std::back_inserter(known_names), &TableColumn::name);
    log_warning("{}: ignored columns: {}; the known columns are {}", source_name,
                fmt::join(quoted_names, ", "), fmt::join(known_names, ", "));
    return names;
  }

 private:
  std::string get_name(size_t index) const {
    const bool has_name = index < layout_.field_names.size() && !layout_.field_names[index].empty();
    return has_name ? layout_.field_names[index] : std::to_string(index + 1);
  }

  const TableSchema& schema_;
  const Layout& layout_;
  std::set<size_t> field_indexes_;
};

}  // namespace

std::string_view TableRow::get_text(size_t column) const {
  if (!has_value(column)) throw InputError("{} is empty", schema_.columns[column].name);
  if (is_spreadsheet_error(cells_[column])) {
    throw InputError("{} is {}, a spreadsheet's value for a failed formula",
                     schema_.columns[column].name, cells_[column]);
  }
  return remove_formula_escape(cells_[column]);
}

double TableRow::get_number(size_t column) const {
  const double value = parse_number(get_text(column), schema_.columns[column].name, separator_);
  convention_check_.add_number(get_text(column));
  return value;
}

uint32_t TableRow::get_integer(size_t column, uint32_t minimum, uint32_t maximum) const {
  return convert_to_integer(get_number(column), schema_.columns[column].name, minimum, maximum);
}

std::vector<std::string> parse_table(std::string_view text, std::string_view source_name,
                                     const TableSchema& schema, const RowHandler& handle_row) {
  if (text.find('\0') != std::string_view::npos) {
    throw InputError("{} contains NUL bytes; save it as CSV in UTF-8", source_name);
  }
  text = remove_byte_order_mark(text);
  const Layout layout = find_layout(text, source_name, schema);
  RowSplitter splitter(layout.separator);
  NumberConventionCheck convention_check;
  IgnoredColumns ignored_columns(schema, layout);
  std::vector<std::string_view> cells(schema.columns.size());
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(text);
    if (line_number <= layout.header_line_number || !is_data_line(line, layout.separator)) continue;
    const size_t first_line_number = line_number;
    const auto add_line = [&](std::string_view next_line) {
      if (static_cast<size_t>(text.data() - line.data()) > kMaxRowBytes) {
        throw InputError("the row exceeds {} bytes, or a quote is not closed", kMaxRowBytes);
      }
      return splitter.add_line(next_line);
    };
    try {
      RowSplitter::Result result = add_line(line);
      for (; result == RowSplitter::Result::kInsideQuotes && !text.empty(); ++line_number) {
        result = add_line(take_line(text));
      }
      if (result != RowSplitter::Result::kComplete) throw InputError("a quote is not balanced");
      if (select_cells(splitter.get_fields(), layout, cells)) {
        ignored_columns.add_row(splitter.get_fields());
        handle_row(
            TableRow(schema, cells, layout.field_indexes, layout.separator, convention_check));
      }
    } catch (const InputError& error) {
      throw InputError("{}:{}: {}", source_name, first_line_number, error.what());
    }
  }
  return ignored_columns.report_columns(source_name);
}

bool has_table_header(std::string_view text, const TableSchema& schema) {
  return find_header(remove_byte_order_mark(text), schema).is_header();
}

void read_table(const std::string& path, const TableSchema& schema, const RowHandler& handle_row) {
  parse_table(read_file(path, kMaxInputFileBytes), path, schema, handle_row);
}

}  // namespace flowstitch
