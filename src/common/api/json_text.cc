#include "common/api/json_text.h"

#include <nlohmann/json.hpp>

namespace flowstitch {

std::string format_json(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

std::string format_json_string(std::string_view text) { return format_json(text); }

std::string format_error_body(std::string_view message) {
  return "{\"error\":" + format_json_string(message) + "}\n";
}

std::string parse_error_body(const std::string& body) {
  const auto value = nlohmann::ordered_json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto message = value.find("error");
  return message != value.end() && message->is_string() ? message->get<std::string>() : body;
}

}  // namespace flowstitch
