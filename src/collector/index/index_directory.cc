#include "collector/index/index_directory.h"

#include <algorithm>

#include "common/base/cancellation.h"
#include "common/base/log.h"

namespace flowstitch::collector {
namespace {

// Returns the epochs for which the file was used.
std::vector<EpochIdentity> offer_index_file(ObjectStore& store, const IndexKind& kind,
                                            const Timing& timing, const IndexLocation& location,
                                            std::span<const EpochIdentity> epochs,
                                            size_t thread_index, const IndexFileReader& read_file) {
  const std::string path = location.get_path(store);
  try {
    const std::optional<IndexFile> file = open_index_file(kind, path);
    if (!file) return {};
    std::vector<EpochIdentity> described =
        select_described_epochs(*file, epochs, pack_timing_bounds(timing));
    if (!described.empty() && read_file(*file, described, thread_index)) return described;
  } catch (const CorruptDataError& error) {
    log_warning("deleting {}: {}", path, error.what());
    unlink(path.c_str());
  }
  return {};
}

}  // namespace

std::vector<EpochIdentity> select_described_epochs(const IndexFile& file,
                                                   std::span<const EpochIdentity> epochs,
                                                   uint64_t timing_bounds) {
  std::vector<EpochIdentity> described;
  if (!are_bounds_current(file.get_timing_bounds(), timing_bounds)) return described;
  std::ranges::copy_if(epochs, std::back_inserter(described), [&](const EpochIdentity& identity) {
    return std::ranges::count(file.get_epochs(), identity) > 0;
  });
  return described;
}

std::vector<EpochIdentity> read_index_files(ObjectStore& store, const IndexKind& kind,
                                            const Timing& timing, std::vector<EpochIdentity> epochs,
                                            const ThreadOptions& threads,
                                            const std::stop_token& cancellation,
                                            const IndexFileReader& read_file) {
  for (const auto locate_file : {locate_hour_file, locate_epoch_file}) {
    std::vector<std::pair<IndexLocation, std::vector<EpochIdentity>>> files;
    for (const EpochIdentity& identity : epochs) {
      IndexLocation location = locate_file(kind, identity.epoch);
      if (files.empty() || files.back().first.directory_epoch != location.directory_epoch) {
        files.push_back({std::move(location), {}});
      }
      files.back().second.push_back(identity);
    }
    run_tasks(files.size(), threads, [&](size_t index, size_t thread_index) {
      check_not_cancelled(cancellation);
      auto& [location, file_epochs] = files[index];
      for (const EpochIdentity& used :
           offer_index_file(store, kind, timing, location, file_epochs, thread_index, read_file)) {
        std::erase(file_epochs, used);
      }
    });
    epochs.clear();
    for (const auto& [location, remaining] : files)
      epochs.insert(epochs.end(), remaining.begin(), remaining.end());
  }
  return epochs;
}

}  // namespace flowstitch::collector
