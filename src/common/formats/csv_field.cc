#include "common/formats/csv_field.h"

#include <csv.h>

namespace flowstitch {
namespace {

// Skips leading apostrophes, so that escaping is reversible for text that has them already.
bool is_formula(std::string_view text) {
  const size_t start = text.find_first_not_of("' ");
  return start != std::string_view::npos &&
         std::string_view("=+-@\t\r").find(text[start]) != std::string_view::npos;
}

}  // namespace

void append_csv_field(std::string& output, std::string_view text) {
  const size_t offset = output.size();
  if (is_formula(text)) output += '\'';
  output += text;
  if (text.find_first_of(",;|\t\"\r\n#`") == std::string_view::npos) return;
  const std::string field = output.substr(offset);
  const size_t quoted_size = csv_write(nullptr, 0, field.data(), field.size());
  output.resize(offset + quoted_size);
  csv_write(output.data() + offset, quoted_size, field.data(), field.size());
}

std::string format_csv_field(std::string_view text) {
  std::string field;
  append_csv_field(field, text);
  return field;
}

std::string_view remove_formula_escape(std::string_view field) {
  return field.starts_with('\'') && is_formula(field) ? field.substr(1) : field;
}

}  // namespace flowstitch
