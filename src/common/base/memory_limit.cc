#include "common/base/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace flowstitch {
namespace {

// A missing file or the value "max" sets no limit. The last name is that of cgroup version 1.
uint64_t read_group_limit_bytes(const std::filesystem::path& directory) {
  uint64_t limit_bytes = UINT64_MAX;
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    uint64_t value = 0;
    if (std::ifstream(directory / name) >> value) limit_bytes = std::min(limit_bytes, value);
  }
  return limit_bytes;
}

}  // namespace

uint64_t read_memory_limit_bytes(const std::string& root) {
  uint64_t limit_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups(std::filesystem::path(root) / "proc/self/cgroup");
  std::string hierarchy;
  std::string controller;  // Empty in cgroup version 2.
  std::string group;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controller, ':') &&
         std::getline(groups, group)) {
    if (!controller.empty() && controller != "memory") continue;
    std::filesystem::path directory = std::filesystem::path(root) / "sys/fs/cgroup" / controller;
    limit_bytes = std::min(limit_bytes, read_group_limit_bytes(directory));
    for (const auto& name : std::filesystem::path(group).relative_path()) {
      limit_bytes = std::min(limit_bytes, read_group_limit_bytes(directory /= name));
    }
  }
  return limit_bytes;
}

uint64_t read_anonymous_memory_bytes() {
  uint64_t mapped_count = 0;
  uint64_t resident_count = 0;
  uint64_t shared_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_count >> resident_count >> shared_count;
  return (resident_count - shared_count) * getpagesize();
}

}  // namespace flowstitch
