#include "common/formats/row_splitter.h"

#include <algorithm>

#include "common/formats/text.h"

namespace flowstitch {
namespace {

// What Excel and Google Sheets write for #N/A in common languages. Their other errors have one
// form.
constexpr std::string_view kUnavailableValueErrors[] = {"#N/A", "#NV", "#N/B", "#N/D", "#Н/Д"};

}  // namespace

bool is_ignored_line(std::string_view line) {
  line = trim_spaces(line);
  return line.empty() || line.starts_with('#') || line.starts_with("```");
}

bool is_spreadsheet_error(std::string_view cell) {
  constexpr std::string_view kCodePrefix = "Err:";
  if (cell.starts_with(kCodePrefix) && cell.size() == kCodePrefix.size() + 3) {
    return cell.find_first_not_of("0123456789", kCodePrefix.size()) == cell.npos;
  }
  const auto is_prose = [](char byte) { return byte == ' ' || (byte >= 'a' && byte <= 'z'); };
  return cell.starts_with('#') &&
         (std::ranges::count(kUnavailableValueErrors, cell) > 0 ||
          (cell.size() > 2 && (cell.ends_with('!') || cell.ends_with('?')) &&
           std::ranges::none_of(cell, is_prose)));
}

bool is_data_line(std::string_view line, char separator) {
  return !is_ignored_line(line) ||
         is_spreadsheet_error(trim_spaces(line.substr(0, line.find(separator))));
}

RowSplitter::RowSplitter(char separator) {
  csv_init(&parser_, CSV_STRICT);
  csv_set_delim(&parser_, static_cast<unsigned char>(separator));
}

RowSplitter::~RowSplitter() { csv_free(&parser_); }

RowSplitter::Result RowSplitter::add_line(std::string_view line) {
  if (is_complete_) fields_.clear();
  is_complete_ = false;
  for (const std::string_view bytes : {line, std::string_view("\n")}) {
    if (csv_parse(&parser_, bytes.data(), bytes.size(), add_field, end_row, this) != bytes.size()) {
      return Result::kInvalidQuote;
    }
  }
  return is_complete_ ? Result::kComplete : Result::kInsideQuotes;
}

void RowSplitter::add_field(void* data, size_t size, void* splitter) {
  static_cast<RowSplitter*>(splitter)->fields_.emplace_back(
      trim_spaces({static_cast<const char*>(data), size}));
}

void RowSplitter::end_row(int /*terminator*/, void* splitter) {
  static_cast<RowSplitter*>(splitter)->is_complete_ = true;
}

}  // namespace flowstitch
