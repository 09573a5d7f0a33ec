#include "common/upload/spool.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/object_ids.h"

namespace flowstitch {
namespace {

std::string get_group_path(Spool::GroupId id) { return fmt::format("spool/{}.objects", id); }

std::string get_marker_path(Spool::GroupId id, Epoch epoch) {
  return fmt::format("spool-epochs/{}-{}", id, epoch);
}

}  // namespace

Spool::Spool(Disk* disk, TaskExecutor* executor, std::optional<uint16_t> source)
    : disk_(disk), executor_(executor), source_(source) {
  if (disk_ == nullptr) return;
  std::set<GroupId> file_ids;
  for (const std::string& name : disk_->list_directory("spool")) {
    const GroupId id = std::strtoull(name.c_str(), nullptr, 10);
    if (get_group_path(id) != "spool/" + name) continue;
    file_ids.insert(id);
    next_id_ = std::max(next_id_, id + 1);
    try {
      add_loaded_group(id, read_group(id));
    } catch (const Error& error) {
      log_error("{}; {} is uploaded once it is readable", error.what(), get_group_path(id));
      unread_ids_.insert(id);
    }
  }
  load_epoch_markers(file_ids);
}

void Spool::load_epoch_markers(const std::set<GroupId>& file_ids) {
  std::vector<std::string> names;
  try {
    names = disk_->list_directory("spool-epochs");
  } catch (const Error& error) {
    log_error("{}", error.what());
  }
  for (const std::string& name : names) {
    const GroupId id = std::strtoull(name.c_str(), nullptr, 10);
    const Epoch epoch = std::strtoull(name.c_str() + (name.find('-') + 1), nullptr, 10);
    const std::string path = get_marker_path(id, epoch);
    if (path != "spool-epochs/" + name) continue;
    if (file_ids.contains(id)) {
      last_epochs_[id] = std::max(last_epochs_[id], epoch);
    } else {
      // A later file may get the id of a removed one.
      submit_disk_task([path](Disk& disk) { disk.remove_path(path); });
    }
  }
}

void Spool::add_epoch_marker(GroupId id, Epoch last_epoch) {
  if (!last_epochs_.try_emplace(id, last_epoch).second) return;
  submit_disk_task(
      [path = get_marker_path(id, last_epoch)](Disk& disk) { disk.append_to_file(path, {}); });
}

void Spool::remove_epoch_marker(GroupId id) {
  const auto entry = last_epochs_.extract(id);
  if (!entry) return;
  submit_disk_task(
      [path = get_marker_path(id, entry.mapped())](Disk& disk) { disk.remove_path(path); });
}

void Spool::submit_disk_task(std::function<void(Disk&)> task) {
  executor_->submit_task(
      [disk = disk_, task = std::move(task)] {
        try {
          task(*disk);
        } catch (const Error& error) {
          log_error("{}", error.what());
        }
      },
      [](int64_t) {});
}

bool Spool::is_file_absent(GroupId id) const {
  try {
    return std::ranges::none_of(disk_->list_directory("spool"), [&](const std::string& name) {
      return get_group_path(id) == "spool/" + name;
    });
  } catch (const Error&) {
    return false;
  }
}

Spool::Group Spool::read_group(GroupId id) const {
  const SharedBytes file = disk_->map_file(get_group_path(id));
  ObjectFileScan scan = scan_object_file(file.view());
  if (scan.unreadable_bytes > 0) {
    if (!unread_ids_.contains(id)) {
      log_warning("{} has {} unreadable bytes", get_group_path(id), scan.unreadable_bytes);
    }
    // A manifest would state that the lost batches are saved.
    std::erase_if(scan.objects, [](const ObjectLocation& object) {
      return object.info.id.kind == ObjectKind::kManifest;
    });
  }
  Group group{.objects = std::move(scan.objects), .is_partial = scan.has_read_error};
  for (const ObjectLocation& object : group.objects) group.size += object.info.size;
  return group;
}

// Collectors accept an object only from its writer, so those of another would block the uploads.
void Spool::add_loaded_group(GroupId id, Group group) {
  if (source_ && !group.objects.empty() && group.objects[0].info.id.source != *source_) {
    return log_warning("{} is not uploaded, because router {} wrote it and this is router {}",
                       get_group_path(id), group.objects[0].info.id.source, *source_);
  }
  groups_.emplace(id, std::move(group));
}

void Spool::unload_group(GroupId id) {
  groups_.erase(id);
  unread_ids_.insert(id);
}

std::vector<Spool::GroupId> Spool::load_unread_groups(Epoch open_epoch) {
  // Release 0.5.0 writes no markers, and a power loss can remove one.
  for (const GroupId id : list_unread_ids()) add_epoch_marker(id, open_epoch);
  std::vector<GroupId> loaded_ids;
  std::erase_if(unread_ids_, [&](GroupId id) {
    try {
      Group group = read_group(id);
      if (group.is_partial) return false;
      add_loaded_group(id, std::move(group));
      if (groups_.contains(id)) loaded_ids.push_back(id);
      return true;
    } catch (const Error&) {
      return is_file_absent(id);  // The first failure is in the log.
    }
  });
  return loaded_ids;
}

std::set<Spool::GroupId> Spool::list_unread_ids() const {
  std::set<GroupId> ids = unread_ids_;
  for (const auto& [id, group] : groups_) {
    if (group.is_partial) ids.insert(id);
  }
  return ids;
}

bool Spool::has_unread_objects(Epoch first_epoch) const {
  return std::ranges::any_of(list_unread_ids(), [&](GroupId id) {
    const auto last_epoch = last_epochs_.find(id);
    return last_epoch == last_epochs_.end() || last_epoch->second >= first_epoch;
  });
}

Spool::GroupId Spool::add_group(std::vector<ObjectRecord> records) {
  const GroupId id = next_id_++;
  Group& group = groups_[id];
  Epoch last_epoch = 0;
  for (const auto& [info, content, min_age_us] : records) {
    group.objects.push_back({info});
    group.contents.push_back(content);
    group.size += info.size;
    last_epoch = std::max(last_epoch, info.id.epoch);
  }
  if (disk_ == nullptr) return id;
  group.is_being_written = true;
  const auto locations = std::make_shared<std::vector<ObjectLocation>>();
  executor_->submit_task(
      [disk = disk_, id, locations, tasks = tasks_by_unwritten_group_,
       records = std::move(records)]() mutable {
        try {
          uint64_t file_size = 0;
          auto written = append_records(*disk, get_group_path(id), records, file_size);
          disk->sync_file(get_group_path(id));
          *locations = std::move(written);
        } catch (const Error& error) {
          log_error("{}; the objects stay in memory", error.what());
          tasks->try_emplace(id);
        }
        records.clear();
      },
      [this, id, locations](int64_t) {
        const auto entry = groups_.find(id);
        if (entry == groups_.end()) return;
        entry->second.is_being_written = false;
        if (locations->empty()) return;
        entry->second.objects = std::move(*locations);
        entry->second.contents.clear();
      });
  add_epoch_marker(id, last_epoch);
  return id;
}

void Spool::remove_group(GroupId id) {
  groups_.erase(id);
  if (disk_ == nullptr) return;
  executor_->submit_task(
      [disk = disk_, id, tasks = tasks_by_unwritten_group_] { remove_file(*disk, *tasks, id); },
      [](int64_t) {});
  remove_epoch_marker(id);
}

void Spool::remove_replaced_group(GroupId id) {
  groups_.erase(id);
  if (disk_ == nullptr) return;
  // Whatever runs the task keeps `tasks` alive. A shared_ptr in its own entry would be a cycle.
  run_after_spooling([disk = disk_, id, tasks = tasks_by_unwritten_group_.get()] {
    remove_file(*disk, *tasks, id);
  });
  remove_epoch_marker(id);
}

void Spool::remove_file(Disk& disk, GroupTasks& tasks, GroupId id) {
  try {
    if (const auto entry = tasks.extract(id)) {
      for (const std::function<void()>& task : entry.mapped()) task();
    }
    disk.remove_path(get_group_path(id));
  } catch (const Error& error) {
    log_error("{}", error.what());
  }
}

void Spool::run_after_spooling(std::function<void()> task) {
  executor_->submit_task(
      [id = next_id_ - 1, tasks = tasks_by_unwritten_group_, task = std::move(task)] {
        if (!tasks->contains(id)) return task();
        tasks->at(id).push_back(task);
      },
      [](int64_t) {});
}

std::optional<SharedBytes> Spool::read_content(GroupId id, size_t object_index) const {
  const Group& group = groups_.at(id);
  if (!group.contents.empty()) return group.contents[object_index];
  const auto& [info, offset] = group.objects[object_index];
  std::weak_ptr<const SharedBytes>& mapped_content = group.mapped_contents[object_index];
  if (const auto content = mapped_content.lock()) return SharedBytes(content, content->view());
  const std::string path = get_group_path(id);
  SharedBytes file;
  try {
    file = disk_->map_file(path);
  } catch (const Error&) {
    if (!is_file_absent(id)) throw;
  }
  if (offset + info.size > file.size()) {
    log_error("{} is lost: {} was deleted or truncated", format_object_id(info.id), path);
    return std::nullopt;
  }
  const auto content = std::make_shared<const SharedBytes>(file.substr(offset, info.size));
  const ContentState state = check_content(content->view(), info.checksum);
  if (state == ContentState::kUnreadable) throw Error("cannot read {} at offset {}", path, offset);
  if (state == ContentState::kCorrupt) {
    log_error("{} in {} fails its checksum", format_object_id(info.id), path);
    return std::nullopt;
  }
  mapped_content = content;
  return SharedBytes(content, content->view());
}

uint64_t Spool::get_total_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [id, group] : groups_) total_bytes += group.size;
  return total_bytes;
}

std::optional<Spool::GroupId> Spool::find_group_over_memory_limit(uint64_t max_bytes) const {
  // A router also keeps each such object in a file in memory, whose size is rounded up to pages.
  constexpr uint64_t kObjectOverheadBytes = 4096;
  std::optional<GroupId> oldest_id;
  uint64_t memory_bytes = 0;
  for (const auto& [id, group] : groups_) {
    if (group.contents.empty() || group.is_being_written || id == groups_.rbegin()->first) continue;
    oldest_id = oldest_id.value_or(id);
    memory_bytes += group.size + group.objects.size() * kObjectOverheadBytes;
  }
  return memory_bytes > max_bytes ? oldest_id : std::nullopt;
}

std::vector<std::string> list_future_spool_paths(Disk& disk, Epoch open_epoch) {
  const auto is_future = [&](const ObjectLocation& object) {
    return object.info.id.epoch > open_epoch;
  };
  std::vector<std::string> paths;
  for (const std::string& name : disk.list_directory("spool")) {
    const SharedBytes file = disk.map_file("spool/" + name);
    if (std::ranges::any_of(scan_object_file(file.view()).objects, is_future)) {
      paths.push_back("spool/" + name);
    }
  }
  return paths;
}

}  // namespace flowstitch
