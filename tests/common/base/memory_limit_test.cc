#include "common/base/memory_limit.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

uint64_t read_limit_of_files(
    const std::map<std::string, std::string>& files,
    decltype(&read_memory_limit_bytes) read_limit = read_memory_limit_bytes) {
  const TemporaryDirectory root;
  for (const auto& [name, content] : files) {
    const auto path = std::filesystem::path(root.get_path()) / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }
  return read_limit(root.get_path());
}

TEST(MemoryLimitTest, IsTheLowestLimitOfTheGroupAndItsAncestors) {
  EXPECT_EQ(read_limit_of_files({{"proc/self/cgroup", "0::/slice/unit\n"},
                                 {"sys/fs/cgroup/slice/memory.max", "6000\n"},
                                 {"sys/fs/cgroup/slice/unit/memory.max", "max\n"},
                                 {"sys/fs/cgroup/slice/unit/memory.high", "7000\n"},
                                 {"sys/fs/cgroup/slice/other/memory.max", "1\n"}}),
            6000);
  EXPECT_EQ(read_limit_of_files({{"proc/self/cgroup", "5:pids:/\n4:memory:/unit\n0::/\n"},
                                 {"sys/fs/cgroup/memory/unit/memory.limit_in_bytes", "5000\n"}}),
            5000);
}

TEST(MemoryLimitTest, HardLimitOmitsTheThrottlingThreshold) {
  const std::map<std::string, std::string> files{{"proc/self/cgroup", "0::/unit\n"},
                                                 {"sys/fs/cgroup/unit/memory.max", "6000\n"},
                                                 {"sys/fs/cgroup/unit/memory.high", "4000\n"}};
  EXPECT_EQ(read_limit_of_files(files), 4000);
  EXPECT_EQ(read_limit_of_files(files, read_hard_memory_limit_bytes), 6000);
}

}  // namespace
}  // namespace flowstitch
