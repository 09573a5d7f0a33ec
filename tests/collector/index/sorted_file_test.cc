#include "collector/index/sorted_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <random>
#include <set>

#include "collector/index/sorted_file_writer.h"
#include "common/base/file.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

using Entries = std::map<SortKey, std::string>;

class SortedFileTest : public testing::Test {
 protected:
  // Keys share prefixes and end with zeros, both of any length.
  SortKey draw_key() {
    const auto draw_word = [&] { return (random_() % 3) << random_() % 8 * 8; };
    return {draw_word(), draw_word(), draw_word() + random_() % 64};
  }

  Entries write_entries(size_t entry_count, size_t max_value_size) {
    Entries entries;
    while (entries.size() < entry_count) {
      entries[draw_key()].assign(random_() % max_value_size, static_cast<char>(entries.size()));
    }
    SortedFileWriter writer(path_);
    for (const auto& [key, value] : entries) writer.add_entry(key, value);
    writer.finish_file("metadata");
    return entries;
  }

  Entries read_entries(const std::vector<SortKeyRange>& ranges = {{{}, {UINT64_MAX}}}) {
    const SortedFile file{FileDescriptor(open(path_.c_str(), O_RDONLY))};
    EXPECT_EQ(file.get_metadata(), "metadata");
    Entries entries;
    for (SortedFileCursor cursor(file, ranges); cursor.read_entry();) {
      EXPECT_TRUE(entries.emplace(cursor.get_key(), cursor.get_value()).second);
    }
    return entries;
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() + "/file";
  std::mt19937_64 random_{1};
};

TEST_F(SortedFileTest, ReturnsTheEntriesOfAnyRangesAtEveryTreeHeight) {
  for (const size_t entry_count : {0, 1, 20, 3000}) {
    const Entries entries = write_entries(entry_count, 5000);
    EXPECT_TRUE(read_entries() == entries);
    for (size_t range_count = 1; range_count < 2000; range_count *= 3) {
      std::set<SortKey> limits;
      while (limits.size() < 2 * range_count) limits.insert(draw_key());
      std::vector<SortKeyRange> ranges;
      Entries expected;
      for (auto limit = limits.begin(); limit != limits.end();) {
        const SortKeyRange& range = ranges.emplace_back(SortKeyRange{*limit++, *limit++});
        expected.insert(entries.lower_bound(range.first), entries.upper_bound(range.last));
      }
      EXPECT_TRUE(read_entries(ranges) == expected) << entry_count << " " << range_count;
    }
    for (const auto& entry : entries) {
      ASSERT_TRUE(read_entries({{entry.first, entry.first}}) == Entries{entry});
    }
  }
}

TEST_F(SortedFileTest, DetectsAFlippedBitInAnyByteAndAnyTruncation) {
  write_entries(200, 40);
  const std::string bytes = read_file(path_);
  ASSERT_GT(bytes.size(), 4096);
  const FileDescriptor file(open(path_.c_str(), O_WRONLY));
  for (off_t offset = 0; offset < std::ssize(bytes); ++offset) {
    const auto flipped = static_cast<char>(bytes[offset] ^ 1 << offset % 8);
    ASSERT_EQ(pwrite(file.get(), &flipped, 1, offset), 1);
    ASSERT_THROW(read_entries(), CorruptDataError) << offset;
    ASSERT_EQ(pwrite(file.get(), &bytes[offset], 1, offset), 1);
  }
  for (off_t size = std::ssize(bytes) - 1; size >= 0; size -= 7) {
    std::filesystem::resize_file(path_, size);
    ASSERT_THROW(read_entries(), CorruptDataError) << size;
  }
}

TEST_F(SortedFileTest, UnfinishedWriterLeavesThePreviousFile) {
  const Entries entries = write_entries(10, 40);
  SortedFileWriter(path_).add_entry({}, "new");
  EXPECT_TRUE(read_entries() == entries);
  EXPECT_FALSE(std::filesystem::exists(path_ + ".partial"));
}

}  // namespace
}  // namespace flowstitch::collector
