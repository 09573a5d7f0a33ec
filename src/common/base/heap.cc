#include "common/base/heap.h"

#include <malloc.h>

#include <algorithm>
#include <climits>

#include "common/base/memory_limit.h"

namespace flowstitch {

void retain_freed_memory(int max_block_bytes) {
  mallopt(M_MMAP_THRESHOLD, max_block_bytes);
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
  mallopt(M_TOP_PAD, 2 * max_block_bytes);  // Otherwise a thread's arena unmaps its empty heaps.
}

void limit_arena_padding(int max_bytes) {
  mallopt(M_TRIM_THRESHOLD, max_bytes);
  mallopt(M_TOP_PAD, max_bytes);
}

void limit_heap_arenas(int max_arena_count) { mallopt(M_ARENA_MAX, max_arena_count); }

void trim_heap(size_t max_free_bytes) {
  static const size_t max_allowed_bytes = [] {
    // If another allocator replaces glibc's, as a sanitizer does, the first call initializes it,
    // which is not thread-safe.
    mallinfo2();
    return read_memory_limit_bytes() / 8;
  }();
  if (mallinfo2().fordblks > std::min(max_free_bytes, max_allowed_bytes)) malloc_trim(0);
}

}  // namespace flowstitch
