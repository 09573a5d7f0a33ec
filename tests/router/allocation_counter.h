#pragma once

#include <cstdint>

namespace flowstitch {

// The number of calls of operator new in this process.
uint64_t get_allocation_count();

}  // namespace flowstitch
