#include "common/storage/readable_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>

namespace flowstitch {
namespace {

size_t get_page_offset(const char* address) {
  return reinterpret_cast<uintptr_t>(address) % getpagesize();
}

}  // namespace

bool is_memory_readable(std::string_view bytes) {
  if (bytes.empty()) return true;
  const size_t offset = get_page_offset(bytes.data());
  char* first_page = const_cast<char*>(bytes.data()) - offset;
  return madvise(first_page, offset + bytes.size(), MADV_POPULATE_READ) == 0 ||
         (errno != EFAULT && errno != EHWPOISON);
}

size_t get_page_remainder(const char* address) { return getpagesize() - get_page_offset(address); }

}  // namespace flowstitch
