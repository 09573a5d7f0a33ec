#include <nlohmann/json.hpp>
#include <vector>

#include "common/address_list/list_rows.h"
#include "common/base/error.h"
#include "common/formats/json_input.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

// Returns false once `handle_row` has.
bool visit_json_value(const nlohmann::json& value, const std::string& name,
                      const ListRowHandler& handle_row) {
  std::vector<ListCell> cells;
  if (value.is_string()) cells.emplace_back(name, value.get_ref<const std::string&>());
  if (value.is_array()) {
    for (const nlohmann::json& element : value) {
      if (!visit_json_value(element, name, handle_row)) return false;
    }
  }
  if (value.is_object()) {
    for (const auto& [key, member] : value.items()) {
      if (member.is_structured() && !visit_json_value(member, normalize_name(key), handle_row)) {
        return false;
      }
      if (member.is_string()) cells.emplace_back(normalize_name(key), member.get<std::string>());
      if (member.is_null()) cells.emplace_back(normalize_name(key), "");
      if (member.is_number()) cells.emplace_back(normalize_name(key), member.dump());
    }
  }
  return handle_row(cells);
}

std::string_view skip_comments(std::string_view text) {
  for (std::string_view remaining = text; !text.empty() && is_list_comment(take_line(remaining));) {
    text = remaining;
  }
  return trim_spaces(text);
}

}  // namespace

bool is_json_list(std::string_view text) {
  text = skip_comments(text);
  if (!text.starts_with('[')) return text.starts_with('{');
  return trim_spaces(text.substr(1)).find_first_of("\"{[]") == 0;  // Not [2001:db8::1]:443.
}

void visit_json_rows(std::string_view text, std::string_view source_name,
                     const ListRowHandler& handle_row) {
  const auto visit_document = [&](std::string_view document, size_t line_number) {
    try {
      return visit_json_value(parse_json_input(document), "1", handle_row);
    } catch (const InputError& error) {
      throw InputError("{}:{}: {}", source_name, line_number, error.what());
    }
  };
  std::string_view content = skip_comments(text);
  const std::string_view first_line = trim_spaces(take_line(content));
  if (!first_line.starts_with('{') || !first_line.ends_with('}')) {
    visit_document(skip_comments(text), 1);
    return;
  }
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = take_line(text);
    if (!is_list_comment(line) && !visit_document(line, line_number)) return;
  }
}

}  // namespace flowstitch
