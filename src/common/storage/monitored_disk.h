#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "common/base/time.h"
#include "common/storage/disk.h"

namespace flowstitch {

struct RunningDiskCall {
  std::string path;
  int64_t duration_us = 0;
};

// Tells other threads for how long the calls of a Disk have been blocked.
class MonitoredDisk final : public Disk {
 public:
  explicit MonitoredDisk(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {}

  // Never waits for the disk. Empty if no call is running.
  std::optional<RunningDiskCall> find_oldest_call() const;

  std::vector<std::string> list_directory(const std::string& directory) override;
  uint64_t get_used_bytes(const std::string& path) override;
  DiskUsage measure_usage(const std::string& path) override;
  SharedBytes map_file(const std::string& path) override;
  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override;
  std::string read_at(const std::string& path, uint64_t offset, size_t size) override;
  void write_at(const std::string& path, uint64_t offset, std::string_view content) override;
  void link_file(const std::string& path, const std::string& new_path) override;
  std::shared_ptr<void> try_lock_directory(const std::string& directory) override;
  void sync_file(const std::string& path) override;
  void remove_path(const std::string& path) override;

 private:
  class CallRegistration;

  const std::unique_ptr<Disk> disk_;
  mutable std::mutex mutex_;
  std::list<std::pair<std::string, int64_t>> calls_;  // The path and start time, oldest first.
};

}  // namespace flowstitch
