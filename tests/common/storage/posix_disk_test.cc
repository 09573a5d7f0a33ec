#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/error.h"
#include "common/storage/object_file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

TEST(PosixDiskTest, RecordsAreAlignedAndStayMappedAfterRemoval) {
  const TemporaryDirectory directory;
  const auto disk = open_disk(directory.get_path());
  std::vector<ObjectRecord> records;
  for (uint32_t size = 0; size < 500; ++size) {
    const std::string content(size, static_cast<char>(size));
    records.push_back(
        {{{.sequence = size}, compute_checksum(content), size}, SharedBytes(content)});
  }
  uint64_t file_size = 0;
  append_records(*disk, "epochs/1/0.objects", std::span(records).first(3), file_size);
  append_records(*disk, "epochs/1/0.objects", std::span(records).subspan(3), file_size);
  disk->sync_file("epochs/1/0.objects");
  EXPECT_EQ(disk->get_used_bytes("epochs"), file_size);

  const SharedBytes file = disk->map_file("epochs/1/0.objects");
  disk->remove_path("epochs/1");
  EXPECT_TRUE(disk->list_directory("epochs").empty());
  const ObjectFileScan scan = scan_object_file(file.view());
  EXPECT_EQ(scan.unreadable_bytes, 0);
  ASSERT_EQ(scan.objects.size(), records.size());
  for (const auto& [info, offset] : scan.objects) {
    EXPECT_EQ(offset % 8, 0);
    EXPECT_EQ(file.view().substr(offset, info.size), records[info.id.sequence].content.view());
  }
}

// A page past the end of a file fails as one with an unreadable sector does.
TEST(PosixDiskTest, UnreadablePagesCountAsCorruption) {
  const TemporaryDirectory directory;
  const auto disk = open_disk(directory.get_path());
  constexpr uint32_t kSize = 200'000;
  const SharedBytes content(std::string(kSize, 'x'));
  const std::vector<ObjectRecord> records(3,
                                          {{{}, compute_checksum(content.view()), kSize}, content});
  uint64_t file_size = 0;
  const auto locations = append_records(*disk, "objects", records, file_size);
  const SharedBytes file = disk->map_file("objects");
  std::filesystem::resize_file(std::filesystem::path(directory.get_path()) / "objects",
                               locations[1].offset + 1);

  EXPECT_TRUE(has_valid_content(file.view(), locations[0]));
  EXPECT_FALSE(has_valid_content(file.view(), locations[1]));
  EXPECT_FALSE(has_valid_content(file.view(), locations[2]));
  const ObjectFileScan scan = scan_object_file(file.view());
  EXPECT_EQ(scan.objects.size(), 2);
  EXPECT_GT(scan.unreadable_bytes, kSize);
}

TEST(PosixDiskTest, SyncsBelowNewAncestorDirectories) {
  const TemporaryDirectory directory;
  const auto disk = open_disk(directory.get_path() + "/first/second/data/");
  disk->append_to_file("file", {});
  EXPECT_NO_THROW(disk->sync_file("file"));
}

TEST(PosixDiskTest, ReadsAndWritesAtOffsetsThroughEitherName) {
  const TemporaryDirectory directory;
  const auto disk = open_disk(directory.get_path());
  disk->write_at("first/file", 2, "cdef");
  disk->link_file("first/file", "second/file");
  EXPECT_THROW(disk->link_file("first/file", "second/file"), Error);
  disk->write_at("first/file", 3, "D");
  disk->remove_path("first");
  EXPECT_EQ(disk->read_at("second/file", 1, 100), std::string("\0cDef", 5));
  EXPECT_EQ(disk->read_at("second/file", 100, 1), "");
}

TEST(PosixDiskTest, LocksASubdirectoryUntilTheResultIsDestroyed) {
  const TemporaryDirectory directory;
  const auto disk = open_disk(directory.get_path());
  disk->append_to_file("epochs/file", {});
  std::shared_ptr<void> lock = disk->try_lock_directory("epochs");
  EXPECT_NE(lock, nullptr);
  EXPECT_EQ(disk->try_lock_directory("epochs"), nullptr);
  lock.reset();
  EXPECT_NE(disk->try_lock_directory("epochs"), nullptr);
}

TEST(PosixDiskTest, DirectoryHasOneUserAtATime) {
  const TemporaryDirectory directory;
  auto disk = open_disk(directory.get_path());
  EXPECT_THROW(open_disk(directory.get_path()), InputError);
  disk.reset();
  EXPECT_NE(open_disk(directory.get_path()), nullptr);
}

}  // namespace
}  // namespace flowstitch
