// What replication needs to know of a run's content. Every function throws CorruptDataError.
#pragma once

#include <map>
#include <stop_token>

#include "collector/runs/run_file.h"
#include "collector/runs/run_name.h"
#include "common/base/parallel.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

struct RunSummary {
  RunName name;
  std::vector<EpochDigest> epochs;  // Ascending, with their digests when the run was written.
};

RunSummary read_run_summary(const RunFilePointer& file);
// The sorted batches in [first, last] that the run can replace.
std::vector<ObjectId> list_run_batches(const RunFilePointer& file, Epoch first, Epoch last);
// The batches in [first, last], sorted by id.
std::vector<StoredObject> restore_run_batches(const RunFilePointer& file, Epoch first, Epoch last,
                                              const ThreadOptions& threads);

}  // namespace flowstitch::collector
