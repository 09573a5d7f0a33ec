#include "collector/runs/run_file.h"

#include <fcntl.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Makes XXH3 choose its vector instructions at run time.
#endif

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>

#include "common/base/file_descriptor.h"
#include "common/batch/numeric_key.h"

namespace flowstitch::collector {
namespace {

constexpr uint64_t kPagesPerRead = 32;
// The kernel truncates a request to the device's read-ahead size, which is this by default.
constexpr uint64_t kMaxPrefetchBytes = 128 << 10;

uint64_t compute_page_checksum(RunTag tag, uint64_t page_index, const char* payload) {
  return mix_hash(XXH3_64bits(payload, kPagePayloadSize), page_index) ^ tag;
}

class DiskRunFile final : public RunFile {
 public:
  DiskRunFile(FileDescriptor file, const std::optional<RunName>& name, PageRepairer repair_page)
      : RunFile(name ? std::optional(name->get_tag()) : std::nullopt),
        file_(std::move(file)),
        size_(name ? name->page_count * kRunPageSize
                   : std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0)),
        repair_page_(std::move(repair_page)) {
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
  }

  uint64_t get_size() const override { return size_; }

  bool read_bytes(uint64_t offset, std::span<char> output) const override {
    while (!output.empty()) {
      const ssize_t size = pread(file_.get(), output.data(), output.size(), offset);
      if (size < 0 && errno == EINTR) continue;
      if (size <= 0) return false;
      offset += size;
      output = output.subspan(size);
    }
    return true;
  }

  void prefetch_bytes(uint64_t offset, uint64_t size) const override {
    for (const uint64_t end = offset + size; offset < end; offset += kMaxPrefetchBytes) {
      posix_fadvise(file_.get(), offset, std::min(kMaxPrefetchBytes, end - offset),
                    POSIX_FADV_WILLNEED);
    }
  }

  bool request_repair(uint64_t page_index) const override {
    return repair_page_ && repair_page_(page_index);
  }

 private:
  const FileDescriptor file_;
  const uint64_t size_;
  const PageRepairer repair_page_;
};

class MemoryRunFile final : public RunFile {
 public:
  explicit MemoryRunFile(SharedBytes bytes) : bytes_(std::move(bytes)) {}

  uint64_t get_size() const override { return bytes_.size(); }
  bool read_bytes(uint64_t offset, std::span<char> output) const override {
    return offset <= bytes_.size() &&
           bytes_.view().copy(output.data(), output.size(), offset) == output.size();
  }

 private:
  const SharedBytes bytes_;
};

bool read_valid_page(const RunFile& file, uint64_t page_index, char* page) {
  return file.read_bytes(page_index * kRunPageSize, {page, kRunPageSize}) &&
         is_valid_page(file.get_tag(), page_index, {page, kRunPageSize});
}

// Calls `visit(page_index, page, is_valid)` for each page.
template <typename Visitor>
void visit_pages(const RunFile& file, uint64_t first_page, uint64_t page_count, Visitor visit) {
  std::array<char, kPagesPerRead * kRunPageSize> buffer;
  for (const uint64_t end = first_page + page_count; first_page < end;) {
    const uint64_t count = std::min(kPagesPerRead, end - first_page);
    const bool is_read =
        file.read_bytes(first_page * kRunPageSize, {buffer.data(), count * kRunPageSize});
    for (uint64_t index = 0; index < count; ++index, ++first_page) {
      char* page = &buffer[index * kRunPageSize];
      visit(first_page, page,
            is_read ? is_valid_page(file.get_tag(), first_page, {page, kRunPageSize})
                    : read_valid_page(file, first_page, page));
    }
  }
}

}  // namespace

// If the bytes are damaged, every page is invalid.
RunTag RunFile::get_tag() const {
  std::array<char, sizeof(uint64_t)> checksum;
  if (tag_ == kUnknownTag && get_size() >= kRunPageSize &&
      read_bytes(get_page_count() * kRunPageSize - kContentChecksumDistance, checksum)) {
    tag_ = get_run_tag(load_value<uint64_t>(checksum.data()));
  }
  return static_cast<RunTag>(tag_);
}

RunFilePointer open_run_file(const std::string& path, PageRepairer repair_page) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() >= 0) {
    return std::make_shared<DiskRunFile>(
        std::move(file), parse_run_name(std::filesystem::path(path).filename().string()),
        std::move(repair_page));
  }
  if (errno == ENOENT || errno == ENOTDIR) return nullptr;
  throw Error("cannot open {}: {}", path, std::strerror(errno));
}

RunFilePointer make_memory_run_file(SharedBytes bytes) {
  return std::make_shared<MemoryRunFile>(std::move(bytes));
}

bool is_valid_page(RunTag tag, uint64_t page_index, std::string_view page) {
  return page.size() == kRunPageSize && load_value<uint64_t>(page.data() + kPagePayloadSize) ==
                                            compute_page_checksum(tag, page_index, page.data());
}

std::vector<uint64_t> find_damaged_pages(const RunFile& file, uint64_t first_page,
                                         uint64_t page_count) {
  std::vector<uint64_t> damaged_pages;
  file.prefetch_bytes(first_page * kRunPageSize,
                      std::min<uint64_t>(page_count, 1024) * kRunPageSize);
  visit_pages(file, first_page, page_count, [&](uint64_t index, char* /*page*/, bool is_valid) {
    if (!is_valid) damaged_pages.push_back(index);
  });
  return damaged_pages;
}

void read_page_payloads(const RunFile& file, uint64_t first_page, uint64_t page_count,
                        char* output) {
  visit_pages(file, first_page, page_count, [&](uint64_t index, char* page, bool is_valid) {
    if (!is_valid && !(file.request_repair(index) && read_valid_page(file, index, page)))
      throw DamagedPageError(index);
    output = std::copy_n(page, kPagePayloadSize, output);
  });
}

std::string read_payload(const RunFile& file, uint64_t offset, uint64_t size) {
  if (offset > file.get_size() || size > file.get_size() - offset) {
    throw CorruptDataError("{} bytes at offset {} exceed a run of {} bytes", size, offset,
                           file.get_size());
  }
  const uint64_t skipped_size = offset % kPagePayloadSize;
  const uint64_t page_count = (skipped_size + size + kPagePayloadSize - 1) / kPagePayloadSize;
  std::string payload(page_count * kPagePayloadSize, '\0');
  read_page_payloads(file, offset / kPagePayloadSize, page_count, payload.data());
  payload.erase(0, skipped_size);
  payload.resize(size);
  return payload;
}

void prefetch_payload(const RunFile& file, uint64_t offset, uint64_t size) {
  if (size == 0) return;
  const uint64_t first_page = offset / kPagePayloadSize;
  const uint64_t end_page = (offset + size - 1) / kPagePayloadSize + 1;
  file.prefetch_bytes(first_page * kRunPageSize, (end_page - first_page) * kRunPageSize);
}

uint64_t PageWriter::compute_checksum() const {
  return mix_hash(checksum_, XXH3_64bits(partial_page_.data(), partial_page_.size())) << 32 | tag_;
}

void PageWriter::append_payload(std::string_view payload) {
  pages_.clear();
  while (partial_page_.size() + payload.size() >= kPagePayloadSize) {
    const size_t size = kPagePayloadSize - partial_page_.size();
    pages_.append(partial_page_).append(payload.substr(0, size));
    partial_page_.clear();
    payload.remove_prefix(size);
    const uint64_t checksum =
        compute_page_checksum(tag_, page_count_++, &pages_[pages_.size() - kPagePayloadSize]);
    append_value(checksum, pages_);
    checksum_ = mix_hash(checksum_, checksum);
  }
  partial_page_ += payload;
  if (!pages_.empty()) sink_(pages_);
}

}  // namespace flowstitch::collector
