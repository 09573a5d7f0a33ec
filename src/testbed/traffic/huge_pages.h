#pragma once

#include <vector>

#include "router/memory/resident_memory.h"

namespace flowstitch::testbed {

// For a table with random lookups, which would miss the TLB on small pages.
template <typename Element>
void reserve_huge_pages(std::vector<Element>& elements, size_t count) {
  elements.reserve(count);
  router::request_huge_pages(elements.data(), count * sizeof(Element));
}

}  // namespace flowstitch::testbed
