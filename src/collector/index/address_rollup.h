// The totals of each source and destination. See docs/formats/index-files.md.
#pragma once

#include <stop_token>
#include <string>

#include "collector/index/index_file.h"
#include "collector/merge/merged_epoch.h"

namespace flowstitch::collector {

extern const IndexKind kAddressRollup;

// Replaces the file at `path`. An epoch whose addresses exceed `memory_bytes` is summed in several
// parts, which are then merged. Throws Error.
void write_address_rollup(const MergedEpoch& epoch, const IndexMetadata& metadata,
                          size_t memory_bytes, const std::string& path,
                          const std::stop_token& stop);

}  // namespace flowstitch::collector
