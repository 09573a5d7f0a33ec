#pragma once

#include <functional>
#include <optional>
#include <string>

#include "collector/merge/merge_input.h"
#include "collector/merge/part_selector.h"
#include "common/base/memory_limit.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// No option affects the result.
struct MergeOptions {
  ThreadOptions threads;
  // Records that one thread groups by key at a time. The default depends on the batch count.
  std::optional<size_t> partition_size;
  uint64_t memory_limit_bytes = UINT64_MAX;                                 // Of the whole process.
  std::function<uint64_t()> read_used_bytes = read_anonymous_memory_bytes;  // Thread-safe.
};

// Of the epoch and its predecessor.
size_t count_batch_bytes(const MergeInput& input);

// Returns the content of the epoch's overlay file. `may_share_path` must be thread-safe, and is
// used only if input.is_legacy(). Throws CorruptDataError if a batch is corrupt, and
// UnavailableError before the process would reach its memory limit.
std::string merge_epoch(const MergeInput& input, const Timing& timing,
                        const PathPredicate& may_share_path, const MergeOptions& options = {});

}  // namespace flowstitch::collector
