#include "common/formats/row_splitter.h"

#include "common/formats/text.h"

namespace flowstitch {

bool is_ignored_line(std::string_view line) {
  line = trim_spaces(line);
  return line.empty() || line.starts_with('#') || line.starts_with("```");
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
