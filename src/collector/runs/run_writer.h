// Writes runs in bounded memory. The bytes depend only on the epochs' records and merge results, so
// replicas write equal runs whatever their options and intermediate runs. Functions return
// Run::get_content_checksum. They throw CorruptDataError for a damaged input, and UnavailableError
// after a cancellation.
#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <vector>

#include "collector/rows/row_chunk.h"
#include "collector/runs/run.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

struct RunWriterOptions {
  ThreadOptions threads;
  // For the rows that are sorted at once. An epoch that exceeds it is decoded several times.
  size_t memory_bytes = size_t{448} << 20;
  std::stop_token cancellation;
};

// One merged epoch.
struct EpochRows {
  RunEpoch description;  // The writer sets the counts and flow_bytes.
  int64_t epoch_us = 0;
  std::span<const StoredObject> batches;  // Ascending by id.
  // Passes a chunk with the batch's row numbers. Called on several threads.
  std::function<void(size_t batch_index, RowKind kind, const std::function<void(RowChunk&)>& visit)>
      visit_batch;
  // Ascending. Each other row is the only record of a flow that counts in full.
  std::function<std::vector<uint32_t>(size_t batch_index)> list_changed_rows;
};

// The result is usually merged within an hour, so it is compressed less.
uint64_t write_epoch_run(const EpochRows& epoch, const RunWriterOptions& options,
                         const RunSink& sink);

struct RunInput {
  RunPointer run;
  std::vector<Epoch> epochs;  // Those of its epochs to take.
};

// No epoch may be taken twice, and there must be at least one.
uint64_t merge_runs(std::span<const RunInput> inputs, const RunWriterOptions& options,
                    const RunSink& sink);

}  // namespace flowstitch::collector
