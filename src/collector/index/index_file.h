// Sorted files that are derived from one epoch, or merged from those of one hour. Each names the
// objects that it describes. See docs/internals/indexes.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "collector/index/sorted_file.h"
#include "collector/index/sorted_file_writer.h"
#include "collector/merge/epoch_identity.h"

namespace flowstitch::collector {

// An hour is this many epochs, whatever their length.
inline constexpr Epoch kEpochsPerHour = 60;
inline Epoch get_hour_begin(Epoch epoch) { return epoch - epoch % kEpochsPerHour; }

struct IndexKind {
  const char* name = nullptr;
  uint32_t version = 0;
  // Appends the value of a key that has `values` in several files, in the order of those files.
  void (*combine_values)(const SortKey& key, std::span<const std::string_view> values,
                         std::string& output) = nullptr;
  // If true, an hour's file is written from its runs and replaces the files of its epochs.
  bool is_derived_from_runs = false;
  bool has_epoch_files = true;          // False requires is_derived_from_runs.
  const char* obsolete_name = nullptr;  // Of an earlier release's files that these replace.
  // Files from this version on only lack tables, so they are read until they have been replaced.
  uint32_t min_version = version;
};

struct IndexMetadata {
  int64_t epoch_us = 0;
  std::vector<EpochIdentity> epochs;  // Ascending, and within one hour.
  uint64_t timing_bounds = 0;         // See kStatedTimingBounds.
};

std::string encode_index_metadata(const IndexKind& kind, const IndexMetadata& metadata);

class IndexFile {
 public:
  // Throws CorruptDataError, also for another version of the format or of the merge rules.
  IndexFile(const IndexKind& kind, FileDescriptor file);

  const SortedFile& get_entries() const { return entries_; }
  uint32_t get_version() const { return version_; }
  int64_t get_epoch_us() const { return metadata_.epoch_us; }
  const std::vector<EpochIdentity>& get_epochs() const { return metadata_.epochs; }
  uint64_t get_timing_bounds() const { return metadata_.timing_bounds; }

 private:
  SortedFile entries_;
  uint32_t version_;
  IndexMetadata metadata_;
};

// Returns nothing if the file cannot be opened. Throws CorruptDataError.
std::optional<IndexFile> open_index_file(const IndexKind& kind, const std::string& path);
// Throws Error instead.
IndexFile open_written_index_file(const IndexKind& kind, const std::string& path);

// Replaces the file at `path`, in constant memory. Throws Error.
void merge_index_files(const IndexKind& kind, std::span<const IndexFile> inputs,
                       const IndexMetadata& metadata, const std::string& path,
                       const std::stop_token& stop);

}  // namespace flowstitch::collector
