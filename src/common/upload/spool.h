#pragma once

#include <map>
#include <optional>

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
    // By object index. Transfers to several collectors share a mapping, which is then resident
    // once.
    mutable std::map<size_t, std::weak_ptr<const SharedBytes>> mapped_contents;
  };

  // Loads the groups of earlier processes. Without `disk` and `executor` all stay in memory.
  Spool(Disk* disk, TaskExecutor* executor);

  GroupId add_group(std::vector<ObjectRecord> records);
  void remove_group(GroupId id);

  // Empty if the file is unreadable or the content fails its checksum.
  std::optional<SharedBytes> read_content(GroupId id, size_t object_index) const;

  const std::map<GroupId, Group>& get_groups() const { return groups_; }
  uint64_t get_total_bytes() const;
  // The oldest group that is only in memory, if those before the newest exceed `max_bytes`.
  std::optional<GroupId> find_group_over_memory_limit(uint64_t max_bytes) const;

 private:
  Disk* disk_;
  TaskExecutor* executor_;
  std::map<GroupId, Group> groups_;
  GroupId next_id_ = 0;
};

}  // namespace flowstitch
