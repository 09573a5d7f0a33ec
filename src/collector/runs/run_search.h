// Finds the blocks of runs that can have the rows of a query, and passes them on as chunks.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "collector/rows/row_chunk.h"
#include "collector/runs/run.h"

namespace flowstitch::collector {

// What every row of interest satisfies. A search may pass on other rows too.
struct RowBounds {
  RowKind kind = RowKind::kFlows;
  // It has an address in these ranges, which are ascending and disjoint.
  std::optional<std::vector<AddressRange>> addresses;
  // It has one of these ports, which ascend.
  std::optional<std::vector<uint16_t>> ports;
  uint64_t min_bytes = 0;
};

// Some stripes of one order, which one thread reads.
struct SearchTask {
  RunOrder order = RunOrder::kByServer;
  bool is_by_address = false;  // If true, it has only the rows whose leading address is searched.
  std::vector<StripeEntry> stripes;
};

struct SearchPlan {
  std::vector<SearchTask> tasks;     // Together they have each row of interest once.
  uint64_t estimated_row_count = 0;  // That they decode. Single addresses count as 0.
};

using ChunkHandler = std::function<void(RowChunk& chunk)>;

// One search of any number of runs. It learns which columns the handler reads, and prefetches
// those. Thread-safe. Functions throw CorruptDataError.
class RunSearch {
 public:
  explicit RunSearch(RowBounds bounds) : bounds_(std::move(bounds)) {}

  SearchPlan plan_search(const Run& run) const;
  // Passes on the task's rows of `epochs`. With `splits_epochs`, each chunk has only one epoch.
  void run_task(const Run& run, std::span<const Epoch> epochs, const SearchTask& task,
                const ChunkHandler& handle_chunk, bool splits_epochs = false);
  // Checks every page that run_task can read, and returns the number of rows in those blocks.
  uint64_t check_task_pages(const Run& run, const SearchTask& task) const;

 private:
  class TaskRunner;

  RunOrder choose_scan_order(const Run& run) const;

  const RowBounds bounds_;
  std::atomic<uint64_t> segment_count_ = 0;
  std::atomic<uint64_t> block_count_ = 0;
  std::array<std::atomic<uint64_t>, kColumnGroupCount> decoded_counts_{};  // Of those blocks.
};

// Passes on all flows or all records of `epochs`, on the calling thread.
void scan_run(const Run& run, std::span<const Epoch> epochs, RowKind kind,
              const ChunkHandler& handle_chunk);

}  // namespace flowstitch::collector
