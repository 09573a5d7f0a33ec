#include "router/resident_memory.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>
#include <span>

namespace flowstitch {
namespace {

constexpr size_t kMinReleaseBytes = size_t{128} << 10;

int release_read_only_segments(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) == 0) {
      release_pages(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_filesz);
    }
  }
  return 0;
}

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

void release_code_pages() { dl_iterate_phdr(release_read_only_segments, nullptr); }

}  // namespace flowstitch
