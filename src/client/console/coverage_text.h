// Turns the API's coverage responses into tables.
#pragma once

#include <string>

namespace flowstitch::client {

// `body` comes from /v1/report. Paths must have details.
std::string format_report_text(const std::string& body);

// `body` comes from /v1/coverage. The first has a row for each point of the series, and the second
// shows only its last point.
std::string format_series_text(const std::string& body);
std::string format_period_text(const std::string& body);

// The period, coverage and gaps in the summary of a /v1/flows or /v1/records response.
std::string format_query_summary(const std::string& summary_json);

}  // namespace flowstitch::client
