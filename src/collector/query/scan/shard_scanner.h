#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "collector/merge/merge_service.h"
#include "collector/query/scan/condition.h"
#include "collector/query/scan/epoch_identity.h"
#include "collector/query/scan/field_reader.h"
#include "common/api/time_range.h"

namespace flowstitch::collector {

// The rows that a query reads.
struct RowSource {
  RowKind kind = RowKind::kFlows;
  EpochRange range;
  Condition filter;
  std::shared_ptr<const AsTable> as_table;  // May be null unless an AS field is read.
};

// Called on several threads at once. Returns false if it needs no more rows.
using SelectionHandler =
    std::function<bool(FieldReader& reader, RowSelection rows, size_t thread_index)>;

// Called on several threads at once. Returns true if the epoch needs no scan.
using EpochSkipper = std::function<bool(const EpochIdentity& epoch, size_t thread_index)>;

// The epochs of `range` that have none of `addresses` by another replica's epoch filters.
using PeerFilterSearch = std::function<std::vector<EpochDigest>(
    const EpochRange& range, std::span<const NumericAddress> addresses)>;

// Reads this collector's shard.
struct ShardScanner {
  ObjectStore& store;
  MergeService& merge_service;
  ThreadOptions threads;
  PeerFilterSearch search_peer_filters;  // May be empty.

  // Passes the rows of `source` to `handle_rows`, and returns a hash of the revisions of the
  // scanned epochs. Throws UnavailableError, also within one batch of a cancellation.
  uint64_t scan_rows(const RowSource& source, const std::stop_token& cancellation,
                     const SelectionHandler& handle_rows,
                     const EpochSkipper& skip_epoch = {}) const;
};

}  // namespace flowstitch::collector
