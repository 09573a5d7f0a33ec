#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace flowstitch::client {

// Describes the member `sample` of a query's summary. With `is_quiet`, only what is missing.
std::string format_sample_notes(const nlohmann::json& sample, bool is_quiet);

}  // namespace flowstitch::client
