// A page fault costs more than processing the page's records, so each node keeps the heap memory
// that it frees for its next epoch. See journal/page-faults.md.
#pragma once

#include <cstddef>

namespace flowstitch {

inline constexpr int kMaxHeapBlockBytes = 32 << 20;  // The limit of glibc.

// Affects the whole process: blocks of up to `max_block_bytes` stay in the heap when freed.
void retain_freed_memory(int max_block_bytes = kMaxHeapBlockBytes);

// Undoes retain_freed_memory for the free memory at the end of each arena, beyond `max_bytes`.
// trim_heap does not return that memory.
void limit_arena_padding(int max_bytes);

// Affects the whole process, and must precede its second thread. Each arena keeps as much memory as
// its threads ever used, and by default every concurrent thread gets one.
void limit_heap_arenas(int max_arena_count);

// Returns the heap's free memory to the kernel if there is more than `max_free_bytes` of it.
void trim_heap(size_t max_free_bytes);

}  // namespace flowstitch
