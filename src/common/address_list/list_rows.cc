#include "common/address_list/list_rows.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <utility>
#include <vector>

#include "common/address_list/address_notation.h"
#include "common/base/error.h"
#include "common/formats/row_splitter.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxPreambleLineCount = 100;
constexpr size_t kMaxListColumnCount = 1000;
constexpr size_t kMaxLinesPerRow = 50;

using ListCells = std::vector<ListCell>;

bool has_address(const ListCell& cell) { return cell.range.has_value(); }

bool is_address_text(std::string_view text) { return has_address(ListCell("", text)); }

bool is_address_column_name(std::string_view text) {
  return ListCell(normalize_name(text), "")
      .has_name_word({"ip", "addr", "address", "cidr", "prefix", "network", "subnet", "start",
                      "first", "host"});
}

// False for a title or a sentence, such as a failed download's `Network error`.
bool is_short_address_column_name(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(trim_spaces(text)), ' ');
  const auto is_name_word = [](const std::string& word) {
    return is_address_column_name(word) ||
           ListCell(normalize_name(word), "")
               .has_name_word({"src", "dst", "source", "destination", "ipv4", "ipv6", "range"});
  };
  return is_address_column_name(text) && words.size() <= 2 &&
         std::ranges::all_of(words, is_name_word);
}

void check_title(std::string_view row) {
  row = trim_spaces(row);
  if (row.starts_with(';') || !find_mentioned_address(row)) return;
  throw InputError(
      "{} is not an IP address, a prefix or an ascending range, but mentions an address; correct "
      "the row, or start it with '# '",
      quote_text(row));
}

// The offset of a comment from `start` on. A cell such as #REF! after another separator is none.
size_t find_comment(std::string_view field, size_t start) {
  size_t mark = field.find('#', start);
  const auto is_error_cell = [&] {
    const std::string_view cell =
        field.substr(mark, field.find_first_of(kFieldSeparators, mark) - mark);
    return mark > 0 && kFieldSeparators.find(field[mark - 1]) != field.npos &&
           is_spreadsheet_error(cell);
  };
  while (mark != field.npos && is_error_cell()) mark = field.find('#', mark + 1);
  return std::min(mark, field.find(" //"));
}

// A spreadsheet may write the prefix length 24 as 24.0 or 2.4E+01.
std::string normalize_cell_text(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_integer = error == std::errc() && end == text.end() && value == std::trunc(value);
  return is_integer ? fmt::to_string(value) : std::string(text);
}

// Removes one row from `text`. A line with unbalanced quotes is split at every separator, because
// block lists do not quote their free text.
std::vector<std::string> take_fields(std::string_view& text, char separator) {
  const std::string line(take_line(text));
  if (line.size() > kMaxRowBytes) throw InputError("the row exceeds {} bytes", kMaxRowBytes);
  if (separator == ' ') return absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
  if (line.find('"') != std::string::npos) {
    RowSplitter splitter(separator);
    std::string_view remaining = text;
    RowSplitter::Result result = splitter.add_line(line);
    for (size_t count = 1; count < kMaxLinesPerRow; ++count) {
      if (result != RowSplitter::Result::kInsideQuotes) break;
      result = splitter.add_line(take_line(remaining));
    }
    if (result == RowSplitter::Result::kComplete) {
      text = remaining;
      return splitter.get_fields();
    }
  }
  return absl::StrSplit(line, separator);
}

class TextRowReader {
 public:
  // Removes one row from `text`. Returns no cells for the rows before the first address.
  ListCells take_row(std::string_view& text) {
    const std::string_view row_start = text;
    if (text.starts_with(';') && !allows_empty_first_cell(text)) {
      has_commented_entry_ |= std::ranges::any_of(split_cells(text, ';'), has_address);
      return {};
    }
    ListCells cells = take_cells(text);
    if (has_entry_) return cells;
    const auto address = std::ranges::find_if(cells, has_address);
    if (address == cells.end()) {
      if (preamble_.size() == kMaxPreambleLineCount) {
        throw InputError("the first {} rows have no IP address", kMaxPreambleLineCount);
      }
      if (preamble_.empty()) header_ = row_start;
      preamble_.push_back(row_start);
      return {};
    }
    has_entry_ = true;
    first_address_index_ = address - cells.begin();
    has_several_addresses_ = std::ranges::count_if(cells, has_address) > 1;
    read_header(first_address_index_);
    checked_row_ = {};
    if (separator_ == ';' && first_address_index_ > 0) check_no_commented_entry();
    text = row_start;
    return split_cells(text, separator_);
  }

  bool has_entry() const { return has_entry_; }
  // After an error in a row above the first entry, the text from that row on. Otherwise empty.
  std::string_view get_invalid_title() const { return checked_row_; }

  // Whether `line`, which starts like a comment, is a row of the table. Throws if it may be both.
  // Call it after the first entry, or after the last row if there is none.
  bool is_marked_row(std::string_view line) const {
    line = trim_spaces(line);
    const size_t mark_size = line.find_first_not_of("#/!%");
    if (mark_size == 0 || mark_size == line.npos || line[mark_size] == ' ') return false;
    const bool starts_with_address = has_entry_ && first_address_index_ == 0;
    if (starts_with_address && !has_columns() && !has_several_addresses_) return false;
    if (!header_.empty() && line.data() < header_.data()) return false;
    for (const char separator : has_entry_ ? std::string_view(&separator_, 1) : kFieldSeparators) {
      std::string_view text = line.substr(mark_size);
      const std::vector<std::string> fields = take_fields(text, separator);
      const auto address = std::ranges::find_if(fields, is_address_text);
      if (address == fields.begin() || address == fields.end()) continue;
      text = header_;
      const bool is_table = has_entry_ || take_fields(text, separator).size() == fields.size();
      if (is_table && is_spreadsheet_error(trim_spaces(line.substr(0, line.find(separator)))))
        return true;
      if (!starts_with_address) {
        throw InputError(
            "the row may be a comment or an entry; put a space after its {}, or its first cell in "
            "quotes",
            line.substr(0, mark_size));
      }
    }
    return false;
  }

  // Call this after the last row.
  void check_end() const {
    if (!has_entry_) check_no_commented_entry();
  }

 private:
  void check_no_commented_entry() const {
    if (!has_commented_entry_) return;
    throw InputError(
        "the ; before the first address may start a comment or follow an empty cell; add a header "
        "such as note;address, or start comments with #");
  }

  // Whether the leading semicolon of the first row of `text` follows a cell, and starts no comment.
  bool allows_empty_first_cell(std::string_view text) const {
    const ListCells cells = split_cells(text, ';');
    if (has_entry_) {
      return separator_ == ';' && (first_address_index_ > 0 || cells.size() <= names_.size());
    }
    const size_t index = std::ranges::find_if(cells, has_address) - cells.begin();
    if (index == cells.size()) return true;  // It may be the header.
    return std::ranges::any_of(preamble_, [&](std::string_view row) {
      const std::vector<std::string> names = take_fields(row, ';');
      return index < names.size() && !names[index].empty() &&
             (!names[0].empty() || is_short_address_column_name(names[index]));
    });
  }

  // Removes one row from `text`. A comment that follows an address ends the row.
  ListCells split_cells(std::string_view& text, char separator) const {
    const std::vector<std::string> fields = take_fields(text, separator);
    if (fields.size() > kMaxListColumnCount) {
      throw InputError("the row has more than {} fields", kMaxListColumnCount);
    }
    ListCells cells;
    bool follows_address = false;
    for (const std::string_view field : fields) {
      const size_t index = cells.size();
      const bool is_named = index < names_.size() && !names_[index].empty();
      // In a table, a cell such as #REF! is a value.
      const bool is_value =
          has_columns() || (separator != ' ' && index > 0 && is_spreadsheet_error(field));
      const size_t comment = find_comment(field, is_value ? 1 : 0);
      cells.emplace_back(is_named ? names_[index] : std::to_string(index + 1),
                         field.substr(0, comment));
      follows_address |= has_address(cells.back());
      if (follows_address && comment != std::string_view::npos && !has_columns()) break;
    }
    return cells;
  }

  // Without a header of several columns, each row may have its own separator.
  ListCells take_cells(std::string_view& text) {
    std::string separators(1, separator_);
    if (!has_columns()) separators.append(kFieldSeparators).push_back(' ');
    for (const char separator : separators) {
      std::string_view remaining = text;
      ListCells cells = split_cells(remaining, separator);
      // Spaces also separate the words of a title, which may mention an address.
      const auto address = std::ranges::find_if(cells, has_address);
      if (address == cells.end() || (separator == ' ' && address != cells.begin())) continue;
      if (separator != ' ' || !has_entry_) separator_ = separator;
      text = remaining;
      return cells;
    }
    return split_cells(text, text.starts_with(';') ? ';' : separator_);
  }

  // The header is the last row before the first entry that has text in the address column. Only a
  // title above a header that names that column may mention an address.
  void read_header(size_t address_index) {
    for (; !preamble_.empty(); preamble_.pop_back()) {
      const std::string_view row = checked_row_ = preamble_.back();
      const std::vector<std::string> fields = take_fields(preamble_.back(), separator_);
      check_title(row.substr(0, row.size() - preamble_.back().size()));
      if (address_index >= fields.size()) continue;
      const std::string_view text = trim_spaces(fields[address_index]);
      if (text.find_first_not_of("-:=") == std::string_view::npos) continue;
      const bool is_address_name = is_address_column_name(text);
      // A host name or a mistyped address is an invalid entry, not a title.
      if (!is_address_name && text.find(' ') == std::string_view::npos &&
          text.find_first_of(".:") < text.size() - 1) {
        parse_range_notation(text);
      }
      if (names_.empty() && (is_address_name || separator_ != ' ')) {
        std::ranges::transform(fields, std::back_inserter(names_), normalize_name);
        header_ = preamble_.back();
      }
      if (is_address_name) header_ = preamble_.back();  // A row below it is no header.
      if (is_short_address_column_name(text)) return;
    }
  }

  bool has_columns() const { return names_.size() > 1; }

  std::vector<std::string_view> preamble_;  // The text from each row before the first entry.
  std::string_view header_;  // The text from the header on, or else from the first of those rows.
  std::string_view checked_row_;
  std::vector<std::string> names_;
  char separator_ = ',';
  bool has_entry_ = false;
  size_t first_address_index_ = 0;
  bool has_several_addresses_ = false;  // Of the first entry.
  bool has_commented_entry_ = false;
};

// Without a `layout`, it skips every line that starts like a comment.
void read_text_rows(std::string_view text, std::string_view source_name,
                    const TextRowReader* layout, TextRowReader& reader,
                    const ListRowHandler& handle_row) {
  for (std::string_view remaining = text; !remaining.empty();) {
    const std::string_view row_start = remaining;
    try {
      const std::string_view line = take_line(remaining);
      if (!is_list_comment(line) || (layout != nullptr && layout->is_marked_row(line))) {
        remaining = row_start;
        if (!handle_row(reader.take_row(remaining))) return;
      }
      if (remaining.empty()) reader.check_end();
    } catch (const InputError& error) {
      const size_t size = std::max(row_start.size(), reader.get_invalid_title().size());
      size_t line_number = 1;
      for (; text.size() > size; ++line_number) take_line(text);
      throw InputError("{}:{}: {}", source_name, line_number, error.what());
    }
  }
}

}  // namespace

ListCell::ListCell(std::string column_name, std::string_view cell_text)
    : column(std::move(column_name)),
      text(normalize_cell_text(trim_spaces(cell_text))),
      range(try_parse_range_notation(remove_port_suffix(text))) {}

bool ListCell::is_named() const { return !try_parse_decimal(column); }

bool ListCell::has_name_word(std::initializer_list<std::string_view> words) const {
  for (const absl::string_view word : absl::StrSplit(column, absl::ByAnyChar("_."))) {
    if (std::ranges::count(words, std::string_view(word.data(), word.size())) > 0) return true;
  }
  return false;
}

bool is_list_comment(std::string_view line) {
  return is_ignored_line(line) || line.starts_with("; ") || line.starts_with('!') ||
         line.starts_with('%') || trim_spaces(line).starts_with("//");
}

void visit_list_lines(std::string_view text, std::string_view source_name,
                      const std::function<bool(std::string_view line)>& handle_line) {
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(text);
    try {
      if (!is_list_comment(line) && !handle_line(line)) return;
    } catch (const InputError& error) {
      throw InputError("{}:{}: {}", source_name, line_number, error.what());
    }
  }
}

bool is_empty_list(std::string_view text) {
  bool has_header = false;
  while (!text.empty()) {
    const std::string line(trim_spaces(take_line(text)));
    if (is_list_comment(line) || line == "[]") continue;
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::ByAnyChar(",;|\t\""), absl::SkipWhitespace());
    if (fields.empty()) continue;
    const bool is_header = std::ranges::any_of(fields, is_short_address_column_name);
    if (has_header || !is_header) return false;
    has_header = true;
  }
  return true;
}

void visit_text_rows(std::string_view text, std::string_view source_name,
                     const ListRowHandler& handle_row) {
  // The columns of the first certain entry tell whether a marked line, also above it, may be one.
  TextRowReader layout;
  read_text_rows(text, source_name, nullptr, layout, [&](ListRow) { return !layout.has_entry(); });
  TextRowReader reader;
  read_text_rows(text, source_name, &layout, reader, handle_row);
}

}  // namespace flowstitch
