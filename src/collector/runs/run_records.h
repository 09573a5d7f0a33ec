// Reads the raw records of a run back. Functions throw CorruptDataError, and UnavailableError after
// a cancellation.
#pragma once

#include <span>
#include <stop_token>
#include <vector>

#include "collector/runs/run.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// Decodes the whole run. Throws unless it holds exactly the records that the writer read from each
// of its batches, all orders are sorted and have the same rows, and the flows add up to the totals.
void verify_run(const Run& run, const ThreadOptions& threads = {},
                const std::stop_token& cancellation = {});

// Encodes the batches of `epochs` again, ascending by id, with their records in the same rows. The
// bytes may differ. It scans the whole order by server, and needs about 60 bytes per result record.
std::vector<StoredObject> restore_batches(const Run& run, std::span<const Epoch> epochs,
                                          const ThreadOptions& threads = {},
                                          const std::stop_token& cancellation = {});

struct RunRecord {
  BatchInfo batch;
  FlowRecord record;
};

// The records of `epochs` that have one of `keys`. Those of one key are adjacent, and ascend by
// batch id and row. Reads about one block per key.
std::vector<RunRecord> find_records(const Run& run, std::span<const FlowKey> keys,
                                    std::span<const Epoch> epochs);

}  // namespace flowstitch::collector
