#pragma once

#include "collector/replication/local_store.h"
#include "common/base/task_executor.h"

namespace flowstitch::collector {

// Group commit: objects that arrive during one write and sync share the next. The writer's thread
// also verifies them. Manifests, versions and other small kinds are urgent: they wait for at most
// one write of the others, of which the newest epoch goes first.
class ObjectWriter {
 public:
  // Runs after each write, successful or not. `malformed_ids` are uploads that cannot be decoded.
  using WriteHandler = std::function<void(int64_t now_us, const std::set<ObjectId>& malformed_ids)>;

  ObjectWriter(LocalStore& store, TaskExecutor& executor, int64_t retry_interval_us,
               WriteHandler handle_write_end)
      : store_(store),
        executor_(executor),
        retry_interval_us_(retry_interval_us),
        handle_write_end_(std::move(handle_write_end)) {}

  // Ignores an object that is present, or that arrives while can_accept is false. Logs and discards
  // one whose `content` fails `checksum`.
  void add_object(int64_t now_us, const ObjectId& id, const SharedBytes& content, uint64_t checksum,
                  int64_t min_age_us = 0);
  // The same, but also discards an object that cannot be decoded.
  void add_upload(int64_t now_us, const ObjectId& id, const SharedBytes& content,
                  uint64_t checksum);

  // False while the disk is behind on such kinds, and for the retry interval after an error.
  bool can_accept(int64_t now_us, ObjectKind kind = ObjectKind::kBatch) const;
  // The bytes of batches that may be requested. It leaves room for those that arrive unrequested.
  uint64_t get_free_bytes(int64_t now_us) const;
  bool is_pending(const ObjectId& id) const { return pending_ids_.contains(id); }
  bool is_present(const ObjectId& id) const { return is_pending(id) || store_.contains_object(id); }
  // Empty unless the last write failed.
  const std::string& get_error() const { return error_; }
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  enum class Verdict : uint8_t { kValid, kCorrupt, kMalformed };

  struct Entry {
    ObjectRecord record;
    bool is_upload = false;
    Verdict verdict = Verdict::kValid;
  };

  struct Queue {
    std::multimap<Epoch, Entry, std::greater<>> entries;
    uint64_t pending_bytes = 0;  // Queued or being written.
  };

  struct Write {
    std::vector<Entry> entries;
    uint64_t byte_count = 0;
    std::optional<std::string> error;  // Unset if no entry was valid.
  };

  Queue& get_queue(ObjectKind kind);
  void add_entry(int64_t now_us, Entry entry);
  void take_entries(Queue& queue, Write& write) const;
  void start_write();
  static void verify_and_write(LocalStore& store, Write& write);
  void finish_write(int64_t now_us, const Write& write);

  LocalStore& store_;
  TaskExecutor& executor_;
  int64_t retry_interval_us_;
  WriteHandler handle_write_end_;
  Queue urgent_queue_;
  Queue bulk_queue_;
  std::set<ObjectId> pending_ids_;  // Queued or being written.
  Epoch newest_epoch_ = 0;          // Of all added objects.
  bool is_writing_ = false;
  bool has_skipped_bulk_queue_ = false;  // In the last write.
  std::string error_;
  int64_t write_end_us_ = 0;
  uint64_t written_bytes_ = 0;
};

// Logs the reason if it returns false.
bool is_well_formed(const ObjectId& id, std::string_view content);

}  // namespace flowstitch::collector
