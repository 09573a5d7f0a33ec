#pragma once

#include <cstdint>
#include <functional>

#include "common/base/memory_limit.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// No option affects the result.
struct MergeOptions {
  ThreadOptions threads;
  size_t partition_size = 7'500;        // Records that one thread groups by key at a time.
  size_t max_loaded_count = 8'000'000;  // Records in memory at once. The memory limit may lower it.
  uint64_t memory_limit_bytes = UINT64_MAX;                                 // Of the whole process.
  std::function<uint64_t()> read_used_bytes = read_anonymous_memory_bytes;  // Thread-safe.
};

}  // namespace flowstitch::collector
