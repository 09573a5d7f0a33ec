// Functions that keep a router's resident memory close to what it is using.
#pragma once

#include <cstddef>

namespace flowstitch::router {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Returns the whole pages within `size` bytes at `start` to the kernel. Anonymous pages then read
// as zero, and file pages are mapped again on access. Ignores ranges too small to be worth the
// call.
void release_pages(void* start, size_t size);

}  // namespace flowstitch::router
