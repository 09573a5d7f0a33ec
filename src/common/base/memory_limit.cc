#include "common/base/memory_limit.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace flowstitch {
namespace {

// A missing file or the value "max" sets no limit.
uint64_t read_group_limit_bytes(const std::filesystem::path& path) {
  uint64_t limit_bytes = 0;
  return std::ifstream(path) >> limit_bytes ? limit_bytes : UINT64_MAX;
}

// The lowest value of `file_name` in the control group of this process and in its ancestors.
uint64_t find_lowest_limit_bytes(const std::string& root, const char* file_name) {
  uint64_t limit_bytes = UINT64_MAX;
  std::ifstream groups(std::filesystem::path(root) / "proc/self/cgroup");
  std::string hierarchy;
  std::string controller;  // Empty in cgroup version 2.
  std::string group;
  while (std::getline(groups, hierarchy, ':') && std::getline(groups, controller, ':') &&
         std::getline(groups, group)) {
    if (!controller.empty() && controller != "memory") continue;
    std::filesystem::path directory = std::filesystem::path(root) / "sys/fs/cgroup" / controller;
    limit_bytes = std::min(limit_bytes, read_group_limit_bytes(directory / file_name));
    for (const auto& name : std::filesystem::path(group).relative_path()) {
      limit_bytes = std::min(limit_bytes, read_group_limit_bytes((directory /= name) / file_name));
    }
  }
  return limit_bytes;
}

}  // namespace

uint64_t read_memory_limit_bytes(const std::string& root) {
  return std::min(read_hard_memory_limit_bytes(root), find_lowest_limit_bytes(root, "memory.high"));
}

// The last name is that of cgroup version 1.
uint64_t read_hard_memory_limit_bytes(const std::string& root) {
  return std::min({static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize(),
                   find_lowest_limit_bytes(root, "memory.max"),
                   find_lowest_limit_bytes(root, "memory.limit_in_bytes")});
}

uint64_t read_anonymous_memory_bytes() {
  uint64_t mapped_count = 0;
  uint64_t resident_count = 0;
  uint64_t shared_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_count >> resident_count >> shared_count;
  return (resident_count - shared_count) * getpagesize();
}

}  // namespace flowstitch
