#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace flowstitch::client {

// The text that follows the rows of a query: the row count if the summary has one, and the
// coverage. If `is_quiet`, it mentions the coverage only for a period without any report.
std::string format_query_notes(const std::string& summary_json, bool is_quiet);

// Names the periods without a route table, or is empty. `answer` may have "route_tables".
std::string describe_route_gaps(const nlohmann::json& answer);

}  // namespace flowstitch::client
