#pragma once

#include <memory>

#include "common/base/concurrency_limiter.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

struct QueryLimits {
  ThreadOptions threads;  // For the scan of the local shard.
  size_t group_memory_bytes = size_t{512} << 20;
  // Copies of the limits share it.
  std::shared_ptr<ConcurrencyLimiter> aggregation_limiter = std::make_shared<ConcurrencyLimiter>(2);
};

}  // namespace flowstitch::collector
