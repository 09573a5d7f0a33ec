#include "common/storage/readable_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

namespace flowstitch {
namespace {

// Linux truncates a longer MADV_WILLNEED on a device with the default readahead.
constexpr size_t kMaxReadaheadBytes = size_t{128} << 10;

size_t get_page_offset(const char* address) {
  return reinterpret_cast<uintptr_t>(address) % getpagesize();
}

}  // namespace

bool is_memory_readable(std::string_view bytes) {
  if (bytes.empty()) return true;
  const size_t offset = get_page_offset(bytes.data());
  char* first_page = const_cast<char*>(bytes.data()) - offset;
  const size_t size = offset + bytes.size();
  if (bytes.size() > get_page_remainder(bytes.data())) {
    for (size_t begin = 0; begin < size; begin += kMaxReadaheadBytes) {
      madvise(first_page + begin, std::min(kMaxReadaheadBytes, size - begin), MADV_WILLNEED);
    }
  }
  return madvise(first_page, size, MADV_POPULATE_READ) == 0 ||
         (errno != EFAULT && errno != EHWPOISON);
}

size_t get_page_remainder(const char* address) { return getpagesize() - get_page_offset(address); }

}  // namespace flowstitch
