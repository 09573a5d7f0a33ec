#pragma once

#include "common/storage/disk.h"

namespace flowstitch {

// Passes every call to another disk. A test overrides the calls that it observes or fails.
class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& disk) : disk_(disk) {}

  std::vector<std::string> list_directory(const std::string& directory) override {
    return disk_.list_directory(directory);
  }
  uint64_t get_used_bytes(const std::string& path) override { return disk_.get_used_bytes(path); }
  SharedBytes map_file(const std::string& path) override { return disk_.map_file(path); }
  void append_to_file(const std::string& path, std::span<const std::string_view> parts) override {
    disk_.append_to_file(path, parts);
  }
  std::string read_at(const std::string& path, uint64_t offset, size_t size) override {
    return disk_.read_at(path, offset, size);
  }
  void write_at(const std::string& path, uint64_t offset, std::string_view content) override {
    disk_.write_at(path, offset, content);
  }
  void link_file(const std::string& path, const std::string& new_path) override {
    disk_.link_file(path, new_path);
  }
  std::shared_ptr<void> try_lock_directory(const std::string& directory) override {
    return disk_.try_lock_directory(directory);
  }
  void sync_file(const std::string& path) override { disk_.sync_file(path); }
  void remove_path(const std::string& path) override { disk_.remove_path(path); }

 private:
  Disk& disk_;
};

}  // namespace flowstitch
