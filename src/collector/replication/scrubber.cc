#include "collector/replication/scrubber.h"

#include <cstdlib>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// During a pass it holds one empty file, whose name is the last verified epoch.
constexpr const char* kScrubPositionDirectory = "scrub-position";
constexpr size_t kScrubObjectsPerCall = 64;

}  // namespace

Scrubber::Scrubber(LocalStore& store) : store_(store) {
  for (const std::string& name : store_.get_disk().list_directory(kScrubPositionDirectory)) {
    end_ = std::max<Epoch>(end_, std::strtoull(name.c_str(), nullptr, 10));
  }
}

uint64_t Scrubber::verify_next_objects() {
  if (ids_.empty()) {
    const auto selections = store_.select_epochs(0, end_ - 1, 1);
    end_ = selections.empty() ? 0 : selections[0].epoch;
    ids_ = store_.read_inventory(end_).second;
  }
  uint64_t byte_count = 0;
  for (size_t count = 0; count < kScrubObjectsPerCall && !ids_.empty(); ++count, ids_.pop_back()) {
    if (const auto record = store_.read_verified_object(ids_.back()))
      byte_count += record->info.size;
  }
  if (ids_.empty()) save_position();
  return byte_count;
}

void Scrubber::save_position() {
  Disk& disk = store_.get_disk();
  const std::string position = std::to_string(end_);
  try {
    if (end_ != 0) disk.append_to_file(fmt::format("{}/{}", kScrubPositionDirectory, position), {});
    for (const std::string& name : disk.list_directory(kScrubPositionDirectory)) {
      if (name != position) disk.remove_path(fmt::format("{}/{}", kScrubPositionDirectory, name));
    }
  } catch (const Error&) {
    return;  // The next process repeats a part of the pass. Object writes report the disk's error.
  }
}

}  // namespace flowstitch::collector
