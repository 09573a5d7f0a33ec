#include "router/memory/resident_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

namespace flowstitch::router {
namespace {

constexpr size_t kMinReleaseBytes = size_t{128} << 10;

void advise_whole_pages(void* start, size_t size, int advice) {
  const size_t page_size = getpagesize();
  if (std::align(page_size, page_size, start, size) != nullptr) {
    madvise(start, size / page_size * page_size, advice);
  }
}

}  // namespace

void release_pages(void* start, size_t size) {
  if (size >= kMinReleaseBytes) advise_whole_pages(start, size, MADV_DONTNEED);
}

void request_huge_pages(void* start, size_t size) {
  advise_whole_pages(start, size, MADV_HUGEPAGE);
}

}  // namespace flowstitch::router
