// Reads the pages of a run through a Disk.
#pragma once

#include "collector/runs/run_file.h"
#include "collector/runs/run_name.h"
#include "common/base/hash_ranges.h"
#include "common/storage/disk.h"

namespace flowstitch::collector {

using PageRanges = HashRanges;  // The same set arithmetic applies to page indexes.

// The pages that one read, request or scrubbing step covers.
inline constexpr uint64_t kPagesPerChunk = 512;

// `disk` must outlive the result. A page that the file lacks counts as damaged.
RunFilePointer open_disk_run_file(Disk& disk, const std::string& path, const RunName& name,
                                  PageRepairer repair_page = {});
// For a run whose name is not known yet.
RunFilePointer open_unsaved_run_file(Disk& disk, const std::string& path);

// Those among `pages` that pass their checksum. The first has the index `first_page`.
PageRanges find_valid_pages(RunTag tag, std::string_view pages, uint64_t first_page);

// Follows a read of a whole run in chunks. A page of another run with an equal tag passes its own
// checksum, but changes that of the content.
class RunScan {
 public:
  explicit RunScan(const RunName& name);

  const RunName& get_name() const { return name_; }
  uint64_t get_next_page() const { return next_page_; }
  uint64_t get_chunk_end() const { return std::min(next_page_ + kPagesPerChunk, name_.page_count); }
  bool is_finished() const { return next_page_ == name_.page_count; }
  // `pages` are what could be read of [get_next_page(), get_chunk_end()).
  void add_chunk(std::string_view pages);
  // Those that fail their checksum, or all pages if a finished scan has found no other damage but
  // the wrong content.
  PageRanges list_damaged_pages() const;

 private:
  RunName name_;
  uint64_t next_page_ = 0;
  PageRanges damaged_pages_;
  PageWriter checksum_writer_;
};

// Empty if the file is unreadable.
std::string read_pages(Disk& disk, const std::string& path, uint64_t first_page, uint64_t end_page);

}  // namespace flowstitch::collector
