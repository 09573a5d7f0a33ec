#pragma once

#include "collector/replication/local_store.h"
#include "common/base/task_executor.h"

namespace flowstitch::collector {

// Group commit: objects that arrive during one write and sync share the next.
class ObjectWriter {
 public:
  // `handle_write_end` runs after each write, successful or not.
  ObjectWriter(LocalStore& store, TaskExecutor& executor, int64_t retry_interval_us,
               std::function<void(int64_t now_us)> handle_write_end)
      : store_(store),
        executor_(executor),
        retry_interval_us_(retry_interval_us),
        handle_write_end_(std::move(handle_write_end)) {}

  // Ignores an object that is present, or that arrives while can_accept is false. Throws InputError
  // if `content` fails `checksum`.
  void add_object(int64_t now_us, const ObjectId& id, const SharedBytes& content, uint64_t checksum,
                  int64_t min_age_us = 0);

  // False while the disk is behind, and for the retry interval after an error.
  bool can_accept(int64_t now_us) const;
  bool is_pending(const ObjectId& id) const { return pending_ids_.contains(id); }
  bool is_present(const ObjectId& id) const { return is_pending(id) || store_.contains_object(id); }
  // Empty unless the last write failed.
  const std::string& get_error() const { return error_; }
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  void start_write();

  LocalStore& store_;
  TaskExecutor& executor_;
  int64_t retry_interval_us_;
  std::function<void(int64_t)> handle_write_end_;
  std::vector<ObjectRecord> queue_;
  std::set<ObjectId> pending_ids_;  // Queued or being written.
  uint64_t pending_bytes_ = 0;
  bool is_writing_ = false;
  std::string error_;
  int64_t write_end_us_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace flowstitch::collector
