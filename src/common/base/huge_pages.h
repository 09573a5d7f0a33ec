#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <vector>

namespace flowstitch {

// Calls madvise for the whole pages within `size` bytes at `start`.
inline void advise_whole_pages(void* start, size_t size, int advice) {
  const size_t page_size = getpagesize();
  if (std::align(page_size, page_size, start, size) != nullptr) {
    madvise(start, size / page_size * page_size, advice);
  }
}

// Asks for huge pages within the range, which spare page faults and TLB misses but round the
// resident size up.
inline void request_huge_pages(void* start, size_t size) {
  advise_whole_pages(start, size, MADV_HUGEPAGE);
}

// For a table with random lookups, which would miss the TLB on small pages.
template <typename Element>
void reserve_huge_pages(std::vector<Element>& elements, size_t count) {
  elements.reserve(count);
  request_huge_pages(elements.data(), count * sizeof(Element));
}

}  // namespace flowstitch
