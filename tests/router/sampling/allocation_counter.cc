#include "tests/router/sampling/allocation_counter.h"

#include <atomic>
#include <cstdlib>
#include <new>

#ifdef __has_feature
#if __has_feature(thread_sanitizer)
#define FLOWSTITCH_HAS_THREAD_SANITIZER
#endif
#endif

namespace {

std::atomic<uint64_t> allocation_count;

}  // namespace

uint64_t flowstitch::router::get_allocation_count() { return allocation_count; }

#ifdef FLOWSTITCH_HAS_THREAD_SANITIZER

// TSan's operator new cannot be replaced. It calls this hook, as its malloc does.
extern "C" void __sanitizer_malloc_hook(const volatile void* /*memory*/, size_t /*size*/) {
  allocation_count.fetch_add(1, std::memory_order_relaxed);
}

#else

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  ++allocation_count;
  return malloc(size);
}

void* operator new(size_t size) {
  if (void* memory = operator new(size, std::nothrow)) return memory;
  throw std::bad_alloc();
}

void operator delete(void* memory) noexcept { free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { free(memory); }

#endif
