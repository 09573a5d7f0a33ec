#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "collector/replication/disk_run_file.h"
#include "collector/runs/run_name.h"
#include "common/protocol/object.h"

namespace flowstitch::collector {

// The synced, verified runs of one replica, and their pages that are known to be damaged.
// Thread-safe.
class SavedRuns {
 public:
  // Removes the partial runs of former processes.
  explicit SavedRuns(Disk& disk);

  // Those that overlap [first, last], ascending.
  std::vector<RunName> list_runs(Epoch first = 0, Epoch last = UINT64_MAX) const;
  bool contains_run(const RunName& name) const;
  uint64_t get_used_bytes() const { return byte_count_; }
  // Has no entry for an intact run.
  std::map<RunName, PageRanges> list_damaged_pages() const;
  bool is_intact(const RunName& name) const;
  // How often an intact run has been found damaged.
  uint64_t get_damage_count() const { return damage_count_; }

  // A read of a damaged page records the damage, and waits up to `repair_timeout_us` for its
  // repair. Throws CorruptDataError.
  RunFilePointer open_file(const RunName& name, int64_t repair_timeout_us = 0);
  // The sorted batches in [first, last]. Throws CorruptDataError.
  std::vector<ObjectId> list_batches(const RunName& name, Epoch first, Epoch last);
  // The same for all runs without known damage. Does not throw.
  std::vector<ObjectId> list_intact_batches(Epoch first, Epoch last);
  // Of the batch before it was replaced. Empty unless a readable run lists it.
  std::optional<uint64_t> find_batch_size(const ObjectId& id);
  // Reads up to kPagesPerChunk pages, and records those that are damaged. In the result, they fail
  // their checksums.
  std::string read_chunk(const RunName& name, uint64_t first_page, uint64_t end_page);
  // The same for the next chunk of `scan`. Returns its size.
  uint64_t verify_next_chunk(RunScan& scan);
  // Verifies the pages around `page_index`, and waits for their repair. Returns true if that page
  // is intact, and false after the timeout or if the run has been removed.
  bool repair_page(const RunName& name, uint64_t page_index, int64_t timeout_us);

  // The remaining methods change files and throw Error.

  // Saves the synced, verified file at `partial_path`, and removes that name.
  void add_run(const RunName& name, const std::string& partial_path);
  void remove_run(const RunName& name);
  // Overwrites damaged pages with valid ones, and syncs them.
  void write_pages(const RunName& name, uint64_t first_page, std::string_view pages);

 private:
  void register_run(const RunName& name);
  void add_damage(const RunName& name, const PageRanges& pages);
  PageRanges find_absent_pages(const RunName& name) const;

  Disk& disk_;
  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<uint64_t> damage_count_ = 0;
  std::mutex file_mutex_;  // Keeps a repair from creating a removed file again.

  mutable std::mutex mutex_;
  std::condition_variable repair_condition_;
  std::set<RunName> names_;
  Epoch max_epoch_span_ = 0;
  std::map<RunName, PageRanges> damaged_pages_;
};

}  // namespace flowstitch::collector
