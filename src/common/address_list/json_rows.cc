#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "common/address_list/list_rows.h"
#include "common/base/error.h"
#include "common/formats/json_input.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

std::string format_json_cell(const nlohmann::json& value) {
  if (value.is_string()) return value.get<std::string>();
  return value.is_null() ? "" : value.dump();
}

// MISP joins the parts of a value with vertical bars, and names them in `type`, as in ip-dst|port.
void select_address_part(std::vector<ListCell>& cells) {
  const auto type = std::ranges::find(cells, "type", &ListCell::column);
  const auto value = std::ranges::find(cells, "value", &ListCell::column);
  if (type == cells.end() || value == cells.end()) return;
  const std::vector<std::string> names = absl::StrSplit(type->text, '|');
  const std::vector<std::string> parts = absl::StrSplit(value->text, '|');
  if (names.size() != 2 || parts.size() != 2) return;
  *value = ListCell("value", parts[names[1] == "ip" ? 1 : 0]);
}

bool is_flat_array(const nlohmann::json& value) {
  return value.is_array() && std::ranges::all_of(value, &nlohmann::json::is_primitive);
}

// Returns false once `handle_row` has.
bool visit_json_value(const nlohmann::json& value, const std::string& name, bool is_element,
                      const ListRowHandler& handle_row) {
  std::vector<ListCell> cells;
  if (value.is_string()) {
    cells.emplace_back(name, format_json_cell(value));
  } else if (is_flat_array(value) && name == "range" && value.size() == 2 &&
             format_json_cell(value[0]).find_first_of("/-") == std::string::npos) {
    cells = {{"start", format_json_cell(value[0])}, {"end", format_json_cell(value[1])}};
  } else if (is_flat_array(value) && is_element) {
    for (const nlohmann::json& element : value) {
      cells.emplace_back(std::to_string(cells.size() + 1), format_json_cell(element));
    }
  } else if (value.is_array()) {
    for (const nlohmann::json& element : value) {
      if (!visit_json_value(element, name, /*is_element=*/true, handle_row)) return false;
    }
  } else if (value.is_object()) {
    for (const auto& [key, member] : value.items()) {
      if (member.is_primitive()) {
        if (!member.is_boolean()) cells.emplace_back(normalize_name(key), format_json_cell(member));
      } else if (!visit_json_value(member, normalize_name(key), /*is_element=*/false, handle_row)) {
        return false;
      }
    }
    select_address_part(cells);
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
  const auto visit_document = [&](std::string_view document) {
    return visit_json_value(parse_json_input(document), "1", /*is_element=*/false, handle_row);
  };
  std::string_view content = skip_comments(text);
  const std::string_view first_line = trim_spaces(take_line(content));
  if (first_line.starts_with('{') && first_line.ends_with('}')) {
    return visit_list_lines(text, source_name, visit_document);
  }
  try {
    visit_document(skip_comments(text));
  } catch (const InputError& error) {
    throw InputError("{}: {}", source_name, error.what());
  }
}

}  // namespace flowstitch
