#pragma once

#include "collector/replication/retention_policy.h"
#include "collector/replication/scrubber.h"
#include "common/base/task_executor.h"

namespace flowstitch::collector {

struct MaintenanceOptions {
  int64_t retention_us = 15 * 86'400 * kSecondUs;
  uint64_t retention_bytes = UINT64_MAX;
  // By default, the scrub reads as fast as its interval needs, but not below the minimum.
  std::optional<uint64_t> scrub_bytes_per_second;
  uint64_t min_scrub_bytes_per_second = uint64_t{32} << 20;
  int64_t scrub_interval_us = 86'400 * kSecondUs;  // Least time between the starts of two passes.
  // The file system's overhead and the room for two epochs count against the part of
  // retention_bytes above this value.
  uint64_t min_retention_bytes = UINT64_MAX;
  TotalsRetention totals;
};

// Retention, index files and scrubbing.
class Maintenance {
 public:
  // `write_executor` is the one that runs all of the store's writes.
  Maintenance(const MaintenanceOptions& options, const Timing& timing, LocalStore& store,
              TaskExecutor& write_executor, TaskExecutor& scrub_executor)
      : options_(options),
        timing_(timing),
        store_(store),
        retention_(timing, options.retention_us, options.retention_bytes,
                   options.min_retention_bytes, store, options.totals),
        scrubber_(store),
        write_executor_(write_executor),
        scrub_executor_(scrub_executor) {}

  void handle_tick(int64_t now_us);
  const RetentionPolicy& get_retention() const { return retention_; }
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void start_retention(Epoch open_epoch);
  void start_removal(Epoch open_epoch);
  void restore_omitted_objects();
  void start_scrub(int64_t now_us);
  int64_t convert_to_scrub_us(uint64_t byte_count) const;

  MaintenanceOptions options_;
  Timing timing_;
  LocalStore& store_;
  RetentionPolicy retention_;
  Scrubber scrubber_;
  TaskExecutor& write_executor_;
  TaskExecutor& scrub_executor_;
  int64_t next_retention_us_ = 0;  // Both are INT64_MAX while their task runs.
  int64_t next_scrub_us_ = 0;
  int64_t scrub_start_us_ = 0;
  uint64_t scrubbed_bytes_ = 0;
  Epoch removal_end_ = store_.get_first_retained_epoch();  // Of the last start_removal.
};

}  // namespace flowstitch::collector
