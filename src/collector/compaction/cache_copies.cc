#include "collector/compaction/cache_copies.h"

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kCacheReplyBytes = uint64_t{6} << 20;
constexpr const char* kIncompleteCopySuffix = ".copy";

std::string get_cache_directory(Epoch epoch) { return get_epoch_directory(epoch) + "/cache"; }

// A derived run is as large as the saved one, and describes few epochs that the latter does not.
bool is_copied(std::string_view file_name) {
  return !file_name.empty() && !file_name.starts_with('.') &&
         file_name.find('/') == std::string::npos && file_name.find(".run") == std::string::npos &&
         !file_name.ends_with(kIncompleteCopySuffix);
}

}  // namespace

pb::CacheFiles read_cache_files(LocalStore& store, const RunName& name,
                                const pb::CachePosition& begin) {
  pb::CacheFiles reply;
  reply.set_run_name(format_run_name(name));
  *reply.mutable_begin() = begin;
  pb::CachePosition& position = *reply.mutable_end();
  Disk& disk = store.get_disk();
  uint64_t free_bytes = kCacheReplyBytes;
  for (const EpochSelection& selection : store.select_epochs(begin.epoch(), name.last)) {
    const std::string directory = get_cache_directory(selection.epoch);
    const bool is_first_epoch = selection.epoch == begin.epoch();
    for (const std::string& file_name : disk.list_directory(directory)) {
      if (!is_copied(file_name) || (is_first_epoch && file_name < begin.file_name())) continue;
      position.set_epoch(selection.epoch);
      position.set_file_name(file_name);
      position.set_offset(is_first_epoch && file_name == begin.file_name() ? begin.offset() : 0);
      try {
        const std::string path = fmt::format("{}/{}", directory, file_name);
        const uint64_t remaining_bytes =
            std::max(disk.get_used_bytes(path), position.offset()) - position.offset();
        const uint64_t size = std::min(remaining_bytes, free_bytes);
        pb::CacheFilePart part;
        *part.mutable_position() = position;
        part.set_content(disk.read_at(path, position.offset(), size));
        part.set_is_last(size == remaining_bytes);
        *reply.add_parts() = std::move(part);
        free_bytes -= size;
        position.set_offset(position.offset() + size);
        if (size < remaining_bytes) return reply;
      } catch (const Error&) {
        continue;  // A subdirectory, or a file that has been removed or is unreadable.
      }
    }
  }
  position.Clear();
  position.set_epoch(name.last + 1);
  return reply;
}

// A reader would delete an incomplete file as corrupt, so that has another name.
void write_cache_files(LocalStore& store, const RunName& name, const pb::CacheFiles& reply) {
  Disk& disk = store.get_disk();
  for (const pb::CacheFilePart& part : reply.parts()) {
    const pb::CachePosition& position = part.position();
    const Epoch epoch = position.epoch();
    if (!name.overlaps_epochs(epoch, epoch) || store.is_deleted(epoch) ||
        !is_copied(position.file_name()))
      continue;
    const std::string path = fmt::format("{}/{}", get_cache_directory(epoch), position.file_name());
    const std::string copy_path = path + kIncompleteCopySuffix;
    store.mark_size_changed(epoch);
    if (position.offset() == 0) disk.remove_path(copy_path);
    disk.write_at(copy_path, position.offset(), part.content());
    if (!part.is_last()) continue;
    disk.remove_path(path);
    disk.link_file(copy_path, path);
    disk.remove_path(copy_path);
  }
}

}  // namespace flowstitch::collector
