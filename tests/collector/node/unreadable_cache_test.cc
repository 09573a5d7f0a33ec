#include <gtest/gtest.h>

#include <filesystem>
#include <string>

#include "collector/coverage/summary_cache.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

// A page past the end of the file faults as one with an unreadable sector does.
TEST(UnreadableCacheTest, CoverageFileCountsAsDamaged) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/coverage";
  pb::CoverageSummary summary;
  write_file(path, encode_coverage_file(summary));
  const SharedBytes file = map_file(path);
  ASSERT_TRUE(decode_coverage_file(file, summary));
  std::filesystem::resize_file(path, 0);
  EXPECT_FALSE(decode_coverage_file(file, summary));
}

}  // namespace
}  // namespace flowstitch::collector
