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
  if (ids_.empty() && runs_.empty()) {
    const Epoch former_end = end_;
    const auto selections = store_.select_epochs(0, end_ - 1, 1);
    end_ = selections.empty() ? 0 : selections[0].epoch;
    ids_ = store_.read_inventory(end_).second;
    runs_ = store_.get_runs().list_runs(end_, former_end - 1);
    std::erase_if(runs_, [&](const RunName& name) { return name.last >= former_end; });
  }
  uint64_t byte_count = runs_.empty() ? 0 : verify_next_pages();
  for (size_t count = 0; count < kScrubObjectsPerCall && !ids_.empty(); ++count, ids_.pop_back()) {
    if (const auto record = store_.read_verified_object(ids_.back()))
      byte_count += record->info.size;
  }
  if (ids_.empty() && runs_.empty()) {
    find_omitted_objects();
    save_position();
  }
  return byte_count;
}

uint64_t Scrubber::verify_next_pages() {
  if (!run_scan_) run_scan_.emplace(runs_.back());
  const uint64_t byte_count = store_.get_runs().verify_next_chunk(*run_scan_);
  if (run_scan_->is_finished()) {
    runs_.pop_back();
    run_scan_.reset();
  }
  return byte_count;
}

// An index omits an intact object if a read once returned wrong bytes, or failed in release 0.5.0.
void Scrubber::find_omitted_objects() {
  const std::optional<EpochIndex> index = store_.copy_index(end_);
  if (!index) return;
  SegmentSizes indexed_bytes;
  for (const auto& [id, entry] : index->entries) {
    indexed_bytes[entry.position.segment] += get_record_size({.size = entry.size});
  }
  for (const auto& [segment, size] : index->segment_sizes) {
    if (indexed_bytes[segment] == size) continue;
    try {
      const SharedBytes file =
          store_.get_disk().map_file(get_segment_path(end_, segment)).substr(0, size);
      for (const auto& [info, offset] : scan_object_file(file.view()).objects) {
        if (info.id.epoch != end_ || index->entries.contains(info.id) ||
            is_stub(info.id, info.size))
          continue;
        ObjectRecord record{info, file.substr(offset, info.size), store_.get_min_age_us(end_)};
        if (copy_content(record) == ContentState::kValid)
          omitted_objects_.push_back(std::move(record));
      }
    } catch (const Error&) {
      continue;  // The indexed objects are readable, so the segment holds only replaced ones.
    }
  }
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
