#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace flowstitch {

// Loads the pages of `bytes`. Returns false where an access would raise SIGBUS: in a file mapping
// with an unreadable sector, or past the end of a truncated file. Always true before Linux 5.14.
bool is_memory_readable(std::string_view bytes);

// Copies `bytes` to `output` in the kernel, so that a file mapping which is or becomes unreadable
// makes it return false instead of raising SIGBUS.
bool try_copy_memory(std::string_view bytes, char* output);
// The same into a new string.
std::optional<std::string> try_copy_memory(std::string_view bytes);

// The number of bytes from `address` to the end of its page.
size_t get_page_remainder(const char* address);

}  // namespace flowstitch
