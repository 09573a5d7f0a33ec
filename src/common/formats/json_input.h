// Access to JSON from outside the deployment. Every function reports failure as InputError.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace flowstitch {

// Refuses more than kMaxNestingDepth levels before it allocates them.
nlohmann::json parse_json_input(std::string_view text);

const nlohmann::json& get_json_member(const nlohmann::json& object, const char* key);
const nlohmann::json& get_json_array(const nlohmann::json& object, const char* key);
const std::string& get_json_string(const nlohmann::json& object, const char* key);
int64_t get_json_integer(const nlohmann::json& object, const char* key, int64_t minimum,
                         int64_t maximum);

}  // namespace flowstitch
