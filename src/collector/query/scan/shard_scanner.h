#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "collector/index/index_directory.h"
#include "collector/merge/epoch_identity.h"
#include "collector/merge/merge_service.h"
#include "collector/query/scan/condition.h"
#include "collector/query/scan/field_reader.h"
#include "collector/query/scan/scan_progress.h"
#include "collector/samples/sample_scanner.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

// The rows that a query reads.
struct RowSource {
  RowKind kind = RowKind::kFlows;
  EpochRange range;
  Condition filter;
  RouteLookup routes;
  bool needs_snapshots = false;  // Whether FieldReader::get_snapshot is called.
  // Only for RowKind::kSamples.
  SampleEnds sample_ends = SampleEnds::kIngress;
  size_t router_count = 0;
};

// Called on several threads at once. Returns false if it needs no more rows.
using SelectionHandler =
    std::function<bool(FieldReader& reader, RowSelection rows, size_t thread_index)>;

// Saved totals that replace the scan of the epochs for which `read_file` uses them.
struct RollupSource {
  const IndexKind* kind = nullptr;
  IndexFileReader read_file;
};

// Reads this collector's shard.
struct ShardScanner {
  ObjectStore& store;
  MergeService& merge_service;
  ThreadOptions threads;  // With a nice increment, a costly scan continues at the lowest priority.
  size_t open_epoch_bytes = SIZE_MAX;  // Approximately limits the copied objects of open epochs.
  // The SelectionHandler has no effect before its last read of the batch. A scan that finds corrupt
  // data can then wait for the repair and repeat the call.
  bool is_handler_repeatable = false;
  bool may_end_early = false;  // The SelectionHandler needs a limited number of rows.
  std::shared_ptr<ScanProgress> progress = std::make_shared<ScanProgress>();

  // Passes the rows of `source` to `handle_rows`, and returns a hash of the revisions of the
  // scanned epochs. Throws UnavailableError, also within one batch of a cancellation.
  uint64_t scan_rows(const RowSource& source, const std::stop_token& cancellation,
                     const SelectionHandler& handle_rows, const RollupSource& rollups = {}) const;
};

}  // namespace flowstitch::collector
