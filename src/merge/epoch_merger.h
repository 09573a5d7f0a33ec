#pragma once

#include <optional>
#include <string>

#include "base/parallel.h"
#include "merge/merge_input.h"
#include "merge/part_selector.h"

namespace flowstitch {

// Neither option affects the result.
struct MergeOptions {
  ThreadOptions threads;
  // Records that one thread groups by key at a time. The default depends on the batch count.
  std::optional<size_t> partition_size;
};

// Returns the content of the epoch's overlay file. `may_share_path` must be thread-safe. Throws
// CorruptDataError if a batch is corrupt.
std::string merge_epoch(const MergeInput& input, const Timing& timing,
                        const PathPredicate& may_share_path, const MergeOptions& options = {});

}  // namespace flowstitch
