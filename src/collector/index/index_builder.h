#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <string>

#include "collector/index/index_directory.h"

namespace flowstitch::collector {

// Keeps one kind of index files current. Calls for one hour must not overlap. They are cheap if the
// files are current, may be interrupted by a crash at any point, and throw Error.
struct IndexBuilder {
  // Replaces the file at `path` with that of the epochs in `metadata`, which are only one unless
  // IndexKind::is_derived_from_runs.
  using FileWriter = std::function<void(const IndexMetadata& metadata, const std::string& path,
                                        const std::stop_token& stop)>;

  ObjectStore& store;
  const IndexKind& kind;
  int64_t epoch_us;
  FileWriter write_file;
  uint64_t timing_bounds;  // A result of pack_timing_bounds.

  void update_epoch(const EpochIdentity& identity, const std::stop_token& stop) const;
  // `epochs` are all non-empty epochs of one hour, ascending.
  void update_hour(std::span<const EpochIdentity> epochs, const std::stop_token& stop) const;
};

}  // namespace flowstitch::collector
