// Splits an address list, as delimited text or as JSON, into rows of named cells.
#pragma once

#include <functional>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/batch/address_range.h"

namespace flowstitch {

struct ListCell {
  ListCell(std::string column_name, std::string_view cell_text);

  bool is_named() const;
  // Whether one of the words that make up the column's name is among `words`.
  bool has_name_word(std::initializer_list<std::string_view> words) const;

  std::string column;  // The normalized name, or the number from 1 of a column without one.
  std::string text;
  std::optional<AddressRange> range;  // Set if `text` is an address, a prefix or a range.
};

using ListRow = std::span<const ListCell>;
// Returns false if it needs no more rows.
using ListRowHandler = std::function<bool(ListRow row)>;

// All throw InputError, and add `source_name` and the line to one from `handle_row`.
// The first skips comments, titles and the header.
void visit_text_rows(std::string_view text, std::string_view source_name,
                     const ListRowHandler& handle_row);
// For JSON or JSON Lines. Each object is a row, and so is each string or array in an array.
void visit_json_rows(std::string_view text, std::string_view source_name,
                     const ListRowHandler& handle_row);
// For a registry's delegation file. Each row has one cell, with the block.
void visit_delegation_rows(std::string_view text, std::string_view source_name,
                           const ListRowHandler& handle_row);
// Passes the lines that are neither empty nor comments, until `handle_line` returns false.
void visit_list_lines(std::string_view text, std::string_view source_name,
                      const std::function<bool(std::string_view line)>& handle_line);

// True for `[]`, and for text with nothing but comments, empty rows and a header.
bool is_empty_list(std::string_view text);
bool is_json_list(std::string_view text);
bool is_delegation_file(std::string_view text);
// Also true for an empty line.
bool is_list_comment(std::string_view line);

}  // namespace flowstitch
