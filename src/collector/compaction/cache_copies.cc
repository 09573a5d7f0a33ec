#include "collector/compaction/cache_copies.h"

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// A reply ends with the epoch that reaches the first size, and omits files beyond the second.
constexpr uint64_t kTargetCacheReplyBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxCacheReplyBytes = uint64_t{16} << 20;

std::string get_cache_directory(Epoch epoch) { return get_epoch_directory(epoch) + "/cache"; }

}  // namespace

pb::CacheFiles read_cache_files(LocalStore& store, const RunName& name, Epoch first) {
  pb::CacheFiles reply;
  reply.set_run_name(format_run_name(name));
  reply.set_first_epoch(first);
  reply.set_end_epoch(name.last + 1);
  Disk& disk = store.get_disk();
  uint64_t byte_count = 0;
  for (const EpochSelection& selection : store.select_epochs(first, name.last)) {
    if (byte_count >= kTargetCacheReplyBytes) {
      reply.set_end_epoch(selection.epoch);
      break;
    }
    const std::string directory = get_cache_directory(selection.epoch);
    for (const std::string& file_name : disk.list_directory(directory)) {
      const std::string path = fmt::format("{}/{}", directory, file_name);
      try {
        const uint64_t size = disk.get_used_bytes(path);
        if (file_name.ends_with(".run") || byte_count + size > kMaxCacheReplyBytes) continue;
        std::string content = disk.read_at(path, 0, size);
        pb::CacheFile& file = *reply.add_files();
        file.set_epoch(selection.epoch);
        file.set_name(file_name);
        file.set_content(std::move(content));
        byte_count += size;
      } catch (const Error&) {
        continue;  // A subdirectory, or a file that has been replaced or is unreadable.
      }
    }
  }
  return reply;
}

void write_cache_files(LocalStore& store, const RunName& name, const pb::CacheFiles& reply) {
  for (const pb::CacheFile& file : reply.files()) {
    if (!name.overlaps_epochs(file.epoch(), file.epoch()) || store.is_deleted(file.epoch()) ||
        file.name().empty() || file.name().starts_with('.') ||
        file.name().find('/') != std::string::npos) {
      continue;
    }
    const std::string path = fmt::format("{}/{}", get_cache_directory(file.epoch()), file.name());
    store.mark_size_changed(file.epoch());
    store.get_disk().remove_path(path);
    store.get_disk().write_at(path, 0, file.content());
  }
}

}  // namespace flowstitch::collector
