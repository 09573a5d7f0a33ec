#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "common/base/error.h"
#include "common/storage/disk.h"

namespace flowstitch {

// A Disk with injectable faults, for one thread. A copy is a backup.
class MemoryDisk final : public Disk {
 public:
  // kMetadata also fails reads of the content.
  enum class ReadFailure { kNone, kContent, kMetadata };

  std::vector<std::string> list_directory(const std::string& directory) override {
    check_readable(directory, ReadFailure::kMetadata);
    std::set<std::string> names;
    for (const auto& [path, file] : find_descendants(directory)) {
      const std::string suffix = path.substr(directory.size() + 1);
      names.insert(suffix.substr(0, suffix.find('/')));
    }
    return {names.begin(), names.end()};
  }

  uint64_t get_used_bytes(const std::string& path) override {
    check_readable(path, ReadFailure::kMetadata);
    if (files_.contains(path)) return files_[path].content.size();
    uint64_t used_bytes = 0;
    for (const auto& [name, file] : find_descendants(path)) used_bytes += file.content.size();
    return used_bytes;
  }

  SharedBytes map_file(const std::string& path) override {
    check_readable(path, ReadFailure::kContent);
    return get_file(path).content;
  }

  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override {
    std::string appended;
    for (const std::string_view part : parts) appended += part;
    const bool is_full = appended.size() > free_bytes_;
    appended.resize(std::min<uint64_t>(appended.size(), free_bytes_));
    free_bytes_ -= appended.size();
    SharedBytes& content = files_[path].content;
    content = SharedBytes(std::string(content.view()) + appended);
    if (is_full) throw Error("cannot write {}: the disk is full", path);
  }

  std::string read_at(const std::string& path, uint64_t offset, size_t size) override {
    const SharedBytes content = map_file(path);
    return std::string(content.view().substr(std::min<uint64_t>(offset, content.size()), size));
  }

  // A power loss can lose all that follows `offset`, unless those bytes had been synced.
  void write_at(const std::string& path, uint64_t offset, std::string_view written) override {
    const uint64_t size = files_[path].content.size();
    const std::string padding(std::max<uint64_t>(size, offset + written.size()) - size, '\0');
    append_to_file(path, std::array<std::string_view, 1>{padding});
    std::string content(files_[path].content.view());
    files_[path].content = SharedBytes(std::move(content.replace(offset, written.size(), written)));
  }

  // The two names do not share later changes.
  void link_file(const std::string& path, const std::string& new_path) override {
    if (files_.contains(new_path)) throw Error("cannot link {}: {} exists", path, new_path);
    files_[new_path] = {get_file(path).content, get_file(path).synced_size};
  }

  std::shared_ptr<void> try_lock_directory(const std::string& /*directory*/) override {
    return has_foreign_lock_ ? nullptr : std::make_shared<char>();
  }

  void sync_file(const std::string& path) override {
    if (has_sync_failure_) throw Error("cannot sync {}: input/output error", path);
    File& file = get_file(path);
    file.synced_size = file.content.size();
    file.has_durable_name = true;
  }

  void remove_path(const std::string& path) override {
    if (path == unremovable_path_) throw Error("cannot remove {}: input/output error", path);
    const auto descendants = find_descendants(path);
    files_.erase(descendants.begin(), descendants.end());
    files_.erase(path);
  }

  void set_foreign_lock(bool has_lock) { has_foreign_lock_ = has_lock; }
  void set_free_bytes(uint64_t free_bytes) { free_bytes_ = free_bytes; }
  void set_sync_failure(bool has_failure) { has_sync_failure_ = has_failure; }
  // Applies to the paths that begin with `path_prefix` and end with `path_suffix`.
  void set_read_failure(ReadFailure failure, const std::string& path_prefix = "",
                        const std::string& path_suffix = "") {
    unreadable_suffix_ = path_suffix;
    read_failure_ = failure;
    unreadable_prefix_ = path_prefix;
  }
  void set_unremovable_path(const std::string& path) { unremovable_path_ = path; }

  // A power loss. Each file keeps a random part of its unsynced tail, of which a random part reads
  // as zeros. `draw_up_to(n)` returns a number in [0, n].
  void lose_unsynced_data(const std::function<size_t(size_t)>& draw_up_to) {
    std::erase_if(files_, [&](const auto& entry) {
      return !entry.second.has_durable_name && draw_up_to(1) == 0;
    });
    for (auto& [path, file] : files_) {
      const size_t kept_size = draw_up_to(file.content.size() - file.synced_size);
      std::string content(file.content.view().substr(0, file.synced_size + draw_up_to(kept_size)));
      file.synced_size += kept_size;
      file.has_durable_name = true;
      content.resize(file.synced_size);
      file.content = SharedBytes(std::move(content));
    }
  }

  // `random_number` selects the file and the bit.
  void flip_bit(uint64_t random_number) {
    if (files_.empty()) return;
    const auto file_index = static_cast<ptrdiff_t>((random_number >> 32) % files_.size());
    File& file = std::next(files_.begin(), file_index)->second;
    std::string content(file.content.view());
    if (content.empty()) return;
    content[random_number / 8 % content.size()] ^= static_cast<char>(1 << random_number % 8);
    file.content = SharedBytes(std::move(content));
  }

 private:
  struct File {
    SharedBytes content;
    size_t synced_size = 0;
    bool has_durable_name = false;
  };
  using Files = std::map<std::string, File>;

  void check_readable(const std::string& path, ReadFailure min_failure) const {
    if (read_failure_ >= min_failure && path.starts_with(unreadable_prefix_) &&
        path.ends_with(unreadable_suffix_)) {
      throw Error("cannot read {}: input/output error", path);
    }
  }

  File& get_file(const std::string& path) {
    if (!files_.contains(path)) throw Error("cannot open {}: it does not exist", path);
    return files_[path];
  }

  // '0' follows '/' in ASCII.
  std::ranges::subrange<Files::iterator> find_descendants(const std::string& directory) {
    return {files_.lower_bound(directory + '/'), files_.lower_bound(directory + '0')};
  }

  Files files_;
  uint64_t free_bytes_ = UINT64_MAX;
  bool has_sync_failure_ = false;
  bool has_foreign_lock_ = false;
  ReadFailure read_failure_ = ReadFailure::kNone;
  std::string unreadable_prefix_;
  std::string unreadable_suffix_;
  std::string unremovable_path_;
};

}  // namespace flowstitch
