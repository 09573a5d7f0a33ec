#include "common/storage/readable_memory.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <string>

#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

[[noreturn]] void read_first_byte_and_exit(const SharedBytes& bytes) {
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  [[maybe_unused]] const volatile char first_byte = *bytes.data();
  _exit(0);
}

// Open: the check does not protect the reads that follow it.
TEST(ReadableMemoryDeathTest, ProcessEndsIfAFileIsTruncatedAfterItsCheck) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/segment";
  write_file(path, "content");
  const SharedBytes mapping = map_file(path);
  ASSERT_TRUE(is_memory_readable(mapping.view()));
  std::filesystem::resize_file(path, 0);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EXIT(read_first_byte_and_exit(mapping), testing::ExitedWithCode(0), ""), "Death test");
}

}  // namespace
}  // namespace flowstitch
