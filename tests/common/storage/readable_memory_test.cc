#include "common/storage/readable_memory.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <string>

#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

TEST(ReadableMemoryTest, ACopyFailsIfAFileIsTruncatedAfterItsCheck) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/segment";
  const std::string content(3 * size_t{65'536}, 'x');
  write_file(path, content);
  const SharedBytes mapping = map_file(path);
  ASSERT_TRUE(is_memory_readable(mapping.view()));
  EXPECT_EQ(try_copy_memory(mapping.view()), content);
  std::filesystem::resize_file(path, content.size() / 3);
  EXPECT_EQ(try_copy_memory(mapping.view()), std::nullopt);
}

}  // namespace
}  // namespace flowstitch
