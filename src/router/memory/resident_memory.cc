#include "router/memory/resident_memory.h"

#include "common/base/huge_pages.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMinReleaseBytes = size_t{128} << 10;

}  // namespace

void release_pages(void* start, size_t size) {
  if (size >= kMinReleaseBytes) advise_whole_pages(start, size, MADV_DONTNEED);
}

}  // namespace flowstitch::router
