// The totals of each source and destination. See docs/formats/index-files.md.
#pragma once

#include <span>
#include <stop_token>
#include <string>

#include "collector/index/index_file.h"
#include "collector/runs/run_writer.h"

namespace flowstitch::collector {

extern const IndexKind kAddressRollup;

// Replaces the file at `path` with the totals of `runs`. Addresses that exceed the memory limit are
// written in several parts, which are then merged. Throws Error.
void write_address_rollup(std::span<const RunInput> runs, const IndexMetadata& metadata,
                          const RunWriterOptions& options, const std::string& path);

}  // namespace flowstitch::collector
