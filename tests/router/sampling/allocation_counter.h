#pragma once

#include <cstdint>

namespace flowstitch::router {

// The number of calls of operator new in this process.
uint64_t get_allocation_count();

}  // namespace flowstitch::router
