// The second half of a merge: reads the records that KeyJoiner has grouped, batch by batch,
// resolves their flows, and updates the overlays of their batches.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "collector/merge/flow_resolver.h"
#include "collector/merge/key_joiner.h"

namespace flowstitch::collector {

// The state of one batch of the merged epoch, which later merges update.
struct BatchResult {
  std::string overlay;  // A result of encode_batch_overlay.
  uint32_t secondary_count = 0;
  uint64_t removed_bytes = 0;     // Of the parts that do not count.
  std::vector<bool> marked_rows;  // The result of SecondKeys::mark_rows.
};

struct ResolvedBatch {
  const StoredObject* object = nullptr;
  uint32_t record_count = 0;
  BatchResult* result = nullptr;  // Null in the previous epoch.
};

// Runs run_task(task_index, thread_index) as run_tasks does.
using TaskRunner =
    std::function<void(size_t task_count, const std::function<void(size_t, size_t)>& run_task)>;

// The memory that resolve_groups needs for each member, unless it has several parts.
inline constexpr size_t kLoadedRecordBytes = sizeof(MergeRecord) + sizeof(FlowOverride);

// `resolvers` has one element for each thread. Throws CorruptDataError.
void resolve_groups(std::span<const RecordGroups> partitions,
                    std::span<const ResolvedBatch> batches, std::span<FlowResolver> resolvers,
                    const TaskRunner& run_in_parallel);

}  // namespace flowstitch::collector
