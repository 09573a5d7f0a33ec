#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace flowstitch::client {

// Turns an answer of /v1/top into tables.
std::string format_top_text(const nlohmann::json& answer);

}  // namespace flowstitch::client
