// Reads the pages of a run through a Disk.
#pragma once

#include "collector/runs/run_file.h"
#include "common/base/hash_ranges.h"
#include "common/storage/disk.h"

namespace flowstitch::collector {

using PageRanges = HashRanges;  // The same set arithmetic applies to page indexes.

// The pages that one read, request or scrubbing step covers.
inline constexpr uint64_t kPagesPerChunk = 512;

// `disk` must outlive the result. A page that the file lacks counts as damaged.
RunFilePointer open_disk_run_file(Disk& disk, const std::string& path, uint64_t page_count,
                                  PageRepairer repair_page = {});

// Those among `pages` that pass their checksum. The first has the index `first_page`.
PageRanges find_valid_pages(std::string_view pages, uint64_t first_page);

// Empty if the file is unreadable.
std::string read_pages(Disk& disk, const std::string& path, uint64_t first_page, uint64_t end_page);

}  // namespace flowstitch::collector
