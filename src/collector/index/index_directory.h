// Where index files lie, and which of them answer for a period.
#pragma once

#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "collector/index/index_file.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

struct IndexLocation {
  Epoch directory_epoch = 0;
  std::string name;

  std::string get_path(ObjectStore& store) const {
    return store.get_cache_path(directory_epoch) + "/" + name;
  }
};

inline IndexLocation locate_epoch_file(const IndexKind& kind, Epoch epoch) {
  return {epoch, kind.name};
}

// It lies with the hour's last epoch, so that it expires after all that it describes.
inline IndexLocation locate_hour_file(const IndexKind& kind, Epoch epoch) {
  return {get_hour_begin(epoch) + kEpochsPerHour - 1, std::string("hour.") + kind.name};
}

// Those of the ascending `epochs` that `file` describes with exactly their objects and with
// `timing_bounds`.
std::vector<EpochIdentity> select_described_epochs(const IndexFile& file,
                                                   std::span<const EpochIdentity> epochs,
                                                   uint64_t timing_bounds);

// Returns false if it has not used the file for `epochs`. It may throw CorruptDataError only before
// it has had any effect.
using IndexFileReader = std::function<bool(
    const IndexFile& file, std::span<const EpochIdentity> epochs, size_t thread_index)>;

// Offers each hour's file to `read_file`, with those of the ascending `epochs` that it describes,
// and then the files of the remaining epochs. Deletes damaged files. Returns the epochs that still
// remain, which the caller must scan. Throws UnavailableError after a cancellation.
std::vector<EpochIdentity> read_index_files(ObjectStore& store, const IndexKind& kind,
                                            const Timing& timing, std::vector<EpochIdentity> epochs,
                                            const ThreadOptions& threads,
                                            const std::stop_token& cancellation,
                                            const IndexFileReader& read_file);

}  // namespace flowstitch::collector
