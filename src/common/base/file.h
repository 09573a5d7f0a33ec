#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace flowstitch {

// Reads a whole file or pipe. Throws InputError if it is unreadable or exceeds `max_bytes`.
std::string read_file(const std::string& path, size_t max_bytes = size_t{256} << 20);

// Replaces `path` atomically and durably, creating parent directories. Throws Error.
void write_file(const std::string& path, std::string_view content, mode_t mode = 0644);

}  // namespace flowstitch
