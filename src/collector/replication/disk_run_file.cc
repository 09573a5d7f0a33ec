#include "collector/replication/disk_run_file.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch::collector {
namespace {

// The end of the last page's payload, which states the content's checksum.
constexpr size_t kRunTrailerSize = 32;

const RunSink& get_discarding_sink() {
  static const RunSink sink = [](std::string_view) {};
  return sink;
}

std::string read_or_empty(Disk& disk, const std::string& path, uint64_t offset, size_t size) {
  try {
    return disk.read_at(path, offset, size);
  } catch (const Error&) {
    return {};
  }
}

class DiskRunFile final : public RunFile {
 public:
  DiskRunFile(Disk& disk, std::string path, uint64_t page_count, std::optional<RunTag> tag,
              PageRepairer repair_page)
      : RunFile(tag),
        disk_(disk),
        path_(std::move(path)),
        page_count_(page_count),
        repair_page_(std::move(repair_page)) {}

  uint64_t get_size() const override { return page_count_ * kRunPageSize; }
  bool read_bytes(uint64_t offset, std::span<char> output) const override {
    const std::string bytes = read_or_empty(disk_, path_, offset, output.size());
    std::ranges::copy(bytes, output.begin());
    return bytes.size() == output.size();
  }
  bool request_repair(uint64_t page_index) const override {
    return repair_page_ && repair_page_(page_index);
  }

 private:
  Disk& disk_;
  const std::string path_;
  const uint64_t page_count_;
  const PageRepairer repair_page_;
};

}  // namespace

RunFilePointer open_disk_run_file(Disk& disk, const std::string& path, const RunName& name,
                                  PageRepairer repair_page) {
  return std::make_shared<DiskRunFile>(disk, path, name.page_count, name.get_tag(),
                                       std::move(repair_page));
}

RunFilePointer open_unsaved_run_file(Disk& disk, const std::string& path) {
  return std::make_shared<DiskRunFile>(disk, path, disk.get_used_bytes(path) / kRunPageSize,
                                       std::nullopt, nullptr);
}

PageRanges find_valid_pages(RunTag tag, std::string_view pages, uint64_t first_page) {
  PageRanges valid_pages;
  for (uint64_t index = first_page; pages.size() >= kRunPageSize; ++index) {
    if (is_valid_page(tag, index, pages.substr(0, kRunPageSize)))
      valid_pages.push_back({index, index + 1});
    pages.remove_prefix(kRunPageSize);
  }
  return normalize_ranges(std::move(valid_pages));
}

RunScan::RunScan(const RunName& name)
    : name_(name), checksum_writer_(name.get_tag(), get_discarding_sink()) {}

void RunScan::add_chunk(std::string_view pages) {
  const uint64_t end_page = get_chunk_end();
  damaged_pages_ = unite_ranges(
      damaged_pages_, subtract_ranges({{next_page_, end_page}},
                                      find_valid_pages(name_.get_tag(), pages, next_page_)));
  for (uint64_t page = next_page_; page < end_page && damaged_pages_.empty(); ++page) {
    const size_t size = kPagePayloadSize - (page + 1 == name_.page_count ? kRunTrailerSize : 0);
    checksum_writer_.append_payload(pages.substr((page - next_page_) * kRunPageSize, size));
  }
  next_page_ = end_page;
}

PageRanges RunScan::list_damaged_pages() const {
  if (!is_finished() || !damaged_pages_.empty() ||
      checksum_writer_.compute_checksum() == name_.checksum)
    return damaged_pages_;
  return {{0, name_.page_count}};
}

std::string read_pages(Disk& disk, const std::string& path, uint64_t first_page,
                       uint64_t end_page) {
  return read_or_empty(disk, path, first_page * kRunPageSize,
                       (end_page - first_page) * kRunPageSize);
}

}  // namespace flowstitch::collector
