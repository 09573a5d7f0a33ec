#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/base/task_executor.h"
#include "common/storage/object_file.h"

namespace flowstitch {

// Holds groups of objects until they are removed: in memory until their file is written, and then
// only in that file, which survives a restart.
class Spool {
 public:
  using GroupId = uint64_t;  // A later group has a greater id.

  struct Group {
    std::vector<ObjectLocation> objects;
    std::vector<SharedBytes> contents;  // Empty once the file is written.
    uint64_t size = 0;
    bool is_being_written = false;
    bool is_partial = false;  // A read error may have hidden further objects of the file.
    // By object index. Transfers to several collectors share a mapping, which is then resident
    // once.
    mutable std::map<size_t, std::weak_ptr<const SharedBytes>> mapped_contents;
  };

  // Loads the groups of earlier processes. Without `disk` and `executor` all stay in memory.
  // Ignores the files of a writer other than `source`, if that is set.
  Spool(Disk* disk, TaskExecutor* executor, std::optional<uint16_t> source = {});

  GroupId add_group(std::vector<ObjectRecord> records);
  void remove_group(GroupId id);
  // Keeps the file until the last added group is in its own file, or has been removed.
  void remove_replaced_group(GroupId id);
  // Runs `task` on the executor once the last added group is in its file, or has been removed.
  void run_after_spooling(std::function<void()> task);
  // The executor must be idle.
  bool has_write_error(GroupId id) const { return tasks_by_unwritten_group_->contains(id); }

  // Keeps the group's file for load_unread_groups.
  void unload_group(GroupId id);
  // Loads the files that were unreadable and no longer are. Returns their groups.
  std::vector<GroupId> load_unread_groups(Epoch open_epoch);
  // True while a read error hides objects of an earlier process that may be of `first_epoch` or
  // later.
  bool has_unread_objects(Epoch first_epoch = 0) const;

  // Empty if the content is lost: it fails its checksum, or its file was deleted. Throws Error if
  // the read fails, which may be temporary.
  std::optional<SharedBytes> read_content(GroupId id, size_t object_index) const;

  const std::map<GroupId, Group>& get_groups() const { return groups_; }
  uint64_t get_total_bytes() const;
  // The oldest group that could not be written, if those before the newest exceed `max_bytes`.
  std::optional<GroupId> find_group_over_memory_limit(uint64_t max_bytes) const;

 private:
  using GroupTasks = std::map<GroupId, std::vector<std::function<void()>>>;

  static void remove_file(Disk& disk, GroupTasks& tasks, GroupId id);
  // Throws Error.
  Group read_group(GroupId id) const;

  void add_loaded_group(GroupId id, Group group);
  std::set<GroupId> list_unread_ids() const;
  void load_epoch_markers(const std::set<GroupId>& file_ids);
  void add_epoch_marker(GroupId id, Epoch last_epoch);
  void remove_epoch_marker(GroupId id);
  // True if the directory is readable and lacks the group's file.
  bool is_file_absent(GroupId id) const;
  void submit_disk_task(std::function<void(Disk&)> task);

  Disk* disk_;
  TaskExecutor* executor_;
  std::optional<uint16_t> source_;
  std::map<GroupId, Group> groups_;
  std::set<GroupId> unread_ids_;
  // The file has no object of a later epoch. A marker file's name keeps each entry.
  std::map<GroupId, Epoch> last_epochs_;
  GroupId next_id_ = 0;
  // Changed only by the executor's tasks.
  const std::shared_ptr<GroupTasks> tasks_by_unwritten_group_ = std::make_shared<GroupTasks>();
};

// The files of a stopped writer's spool that have objects of an epoch after `open_epoch`.
std::vector<std::string> list_future_spool_paths(Disk& disk, Epoch open_epoch);

}  // namespace flowstitch
