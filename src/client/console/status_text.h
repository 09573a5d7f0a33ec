#pragma once

#include <string>

namespace flowstitch::client {

// Turns the body of /v1/status?replicas=true into tables.
std::string format_status_text(const std::string& body);

}  // namespace flowstitch::client
