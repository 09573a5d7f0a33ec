#pragma once

#include <string_view>

namespace flowstitch {

// Loads the pages of `bytes`. Returns false where an access would raise SIGBUS: in a file mapping
// with an unreadable sector, or past the end of a truncated file. Always true before Linux 5.14.
bool is_memory_readable(std::string_view bytes);

// The number of bytes from `address` to the end of its page.
size_t get_page_remainder(const char* address);

}  // namespace flowstitch
