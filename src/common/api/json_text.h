// JSON text for code that does not need the whole JSON library.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace flowstitch {

// Both replace invalid UTF-8 by U+FFFD.
std::string format_json(const nlohmann::ordered_json& value);
std::string format_json_string(std::string_view text);

// {"error": MESSAGE}
std::string format_error_body(std::string_view message);
// Returns the message, or `body` itself if it has another form.
std::string parse_error_body(const std::string& body);

}  // namespace flowstitch
