#pragma once

#include <cstdint>
#include <string>

namespace flowstitch::client {

// Turns the body of /v1/status?replicas=true into tables.
std::string format_status_text(const std::string& body);

// `body` is the answer of /v1/revision.
std::string format_revision_text(const std::string& body, int64_t now_us);

}  // namespace flowstitch::client
