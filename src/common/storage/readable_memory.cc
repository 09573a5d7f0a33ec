#include "common/storage/readable_memory.h"

#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <utility>

namespace flowstitch {
namespace {

// Linux truncates a longer MADV_WILLNEED on a device with the default readahead.
constexpr size_t kMaxReadaheadBytes = size_t{128} << 10;

size_t get_page_offset(const char* address) {
  return reinterpret_cast<uintptr_t>(address) % getpagesize();
}

char* get_first_page(std::string_view bytes) {
  return const_cast<char*>(bytes.data()) - get_page_offset(bytes.data());
}

void start_readahead(std::string_view bytes) {
  if (bytes.size() <= get_page_remainder(bytes.data())) return;
  const size_t size = get_page_offset(bytes.data()) + bytes.size();
  for (size_t begin = 0; begin < size; begin += kMaxReadaheadBytes) {
    madvise(get_first_page(bytes) + begin, std::min(kMaxReadaheadBytes, size - begin),
            MADV_WILLNEED);
  }
}

}  // namespace

bool is_memory_readable(std::string_view bytes) {
  if (bytes.empty()) return true;
  start_readahead(bytes);
  const size_t size = get_page_offset(bytes.data()) + bytes.size();
  return madvise(get_first_page(bytes), size, MADV_POPULATE_READ) == 0 ||
         (errno != EFAULT && errno != EHWPOISON);
}

bool try_copy_memory(std::string_view bytes, char* output) {
  start_readahead(bytes);
  while (!bytes.empty()) {
    const iovec source{const_cast<char*>(bytes.data()), bytes.size()};
    const iovec destination{output, bytes.size()};
    ssize_t copied_bytes = process_vm_readv(getpid(), &destination, 1, &source, 1, 0);
    // A sandbox may refuse the system call, which must not make all data count as unreadable.
    if (copied_bytes < 0 && errno != EFAULT && is_memory_readable(bytes))
      copied_bytes = static_cast<ssize_t>(bytes.copy(output, bytes.size()));
    if (copied_bytes <= 0) return false;
    bytes.remove_prefix(copied_bytes);
    output += copied_bytes;
  }
  return true;
}

std::optional<std::string> try_copy_memory(std::string_view bytes) {
  std::string copy(bytes.size(), '\0');
  return try_copy_memory(bytes, copy.data()) ? std::optional(std::move(copy)) : std::nullopt;
}

size_t get_page_remainder(const char* address) { return getpagesize() - get_page_offset(address); }

}  // namespace flowstitch
