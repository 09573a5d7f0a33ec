#pragma once

#include <string>

namespace flowstitch::client {

// The text that follows the rows of a query: the row count if the summary has one, and the
// coverage. If `is_quiet`, it mentions the coverage only for a period without any report.
std::string format_query_notes(const std::string& summary_json, bool is_quiet);

}  // namespace flowstitch::client
