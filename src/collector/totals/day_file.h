// A partition's totals by series instead of by step, so that a long period reads only what it
// needs. It is derived data.
#pragma once

#include <optional>

#include "collector/index/sorted_file.h"
#include "collector/totals/totals_store.h"

namespace flowstitch::collector {

// The position of a series in a day file.
SortKey make_block_key(SeriesTable table, const std::string& key);

// The steps of a partition's day, for its `totals`, of which there must be one.
SeriesSet make_day_set(const Timing& timing, const pb::Totals& totals);

// `totals` are those of the partition with `digest`. Throws Error.
void write_day_file(const std::string& cache_directory, const Timing& timing, uint64_t digest,
                    std::span<const pb::Totals> totals);

// Functions throw CorruptDataError.
class DayFile {
 public:
  // Empty unless the file exists and describes `partition.digest`.
  static std::optional<DayFile> open_file(ObjectStore& store, const EpochDigest& partition);
  static void remove_file(ObjectStore& store, Epoch partition);

  // A table of one step, with the whole day of each series.
  std::string read_sums(SeriesTable table) const;
  // `keys` must be distinct.
  pb::Totals read_series(SeriesTable table, std::span<const std::string> keys) const;

 private:
  DayFile(SortedFile file, pb::Totals header)
      : file_(std::move(file)), header_(std::move(header)) {}

  SortedFile file_;
  pb::Totals header_;
};

}  // namespace flowstitch::collector
