#include "common/storage/monitored_disk.h"

namespace flowstitch {

class MonitoredDisk::CallRegistration {
 public:
  CallRegistration(MonitoredDisk& owner, const std::string& path) : owner_(owner) {
    const std::scoped_lock lock(owner_.mutex_);
    call_ = owner_.calls_.emplace(owner_.calls_.end(), path, read_clock_us(CLOCK_MONOTONIC));
  }
  ~CallRegistration() {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.calls_.erase(call_);
  }
  CallRegistration(const CallRegistration&) = delete;
  CallRegistration& operator=(const CallRegistration&) = delete;

 private:
  MonitoredDisk& owner_;
  decltype(MonitoredDisk::calls_)::iterator call_;
};

std::optional<RunningDiskCall> MonitoredDisk::find_oldest_call() const {
  const std::scoped_lock lock(mutex_);
  if (calls_.empty()) return std::nullopt;
  const auto& [path, start_us] = calls_.front();
  return RunningDiskCall{path, read_clock_us(CLOCK_MONOTONIC) - start_us};
}

std::vector<std::string> MonitoredDisk::list_directory(const std::string& directory) {
  const CallRegistration registration(*this, directory);
  return disk_->list_directory(directory);
}

uint64_t MonitoredDisk::get_used_bytes(const std::string& path) {
  const CallRegistration registration(*this, path);
  return disk_->get_used_bytes(path);
}

DiskUsage MonitoredDisk::measure_usage(const std::string& path) {
  const CallRegistration registration(*this, path);
  return disk_->measure_usage(path);
}

SharedBytes MonitoredDisk::map_file(const std::string& path) {
  const CallRegistration registration(*this, path);
  return disk_->map_file(path);
}

void MonitoredDisk::append_to_file(const std::string& path,
                                   std::span<const std::string_view> parts) {
  const CallRegistration registration(*this, path);
  disk_->append_to_file(path, parts);
}

std::string MonitoredDisk::read_at(const std::string& path, uint64_t offset, size_t size) {
  const CallRegistration registration(*this, path);
  return disk_->read_at(path, offset, size);
}

void MonitoredDisk::write_at(const std::string& path, uint64_t offset, std::string_view content) {
  const CallRegistration registration(*this, path);
  disk_->write_at(path, offset, content);
}

void MonitoredDisk::link_file(const std::string& path, const std::string& new_path) {
  const CallRegistration registration(*this, new_path);
  disk_->link_file(path, new_path);
}

std::shared_ptr<void> MonitoredDisk::try_lock_directory(const std::string& directory) {
  const CallRegistration registration(*this, directory);
  return disk_->try_lock_directory(directory);
}

void MonitoredDisk::sync_file(const std::string& path) {
  const CallRegistration registration(*this, path);
  disk_->sync_file(path);
}

void MonitoredDisk::remove_path(const std::string& path) {
  const CallRegistration registration(*this, path);
  disk_->remove_path(path);
}

}  // namespace flowstitch
