// The bytes of a run, in pages that are verified and repaired one by one. See docs/formats/run.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "collector/runs/run_name.h"
#include "common/base/shared_bytes.h"
#include "common/batch/byte_io.h"

namespace flowstitch::collector {

inline constexpr size_t kRunPageSize = 4096;
inline constexpr size_t kPagePayloadSize = kRunPageSize - sizeof(uint64_t);
// From the content checksum in the trailer to the end of the file.
inline constexpr size_t kContentChecksumDistance = 24;

// A page failed its checksum, or could not be read.
class DamagedPageError : public CorruptDataError {
 public:
  explicit DamagedPageError(uint64_t index)
      : CorruptDataError("page {} of a run is damaged", index), page_index(index) {}

  uint64_t page_index;
};

// Thread-safe.
class RunFile {
 public:
  // Without `tag`, the file's trailer states it.
  explicit RunFile(std::optional<RunTag> tag = {}) : tag_(tag ? *tag : kUnknownTag) {}
  virtual ~RunFile() = default;

  virtual uint64_t get_size() const = 0;
  // Returns false after an I/O error, or if the file ends before `output` is full.
  virtual bool read_bytes(uint64_t offset, std::span<char> output) const = 0;
  // Starts reading into the page cache without waiting.
  virtual void prefetch_bytes(uint64_t /*offset*/, uint64_t /*size*/) const {}
  // Called for a damaged page. Returns true if reading it again may succeed.
  virtual bool request_repair(uint64_t /*page_index*/) const { return false; }

  uint64_t get_page_count() const { return (get_size() + kRunPageSize - 1) / kRunPageSize; }
  RunTag get_tag() const;

 private:
  static constexpr uint64_t kUnknownTag = UINT64_MAX;

  mutable std::atomic<uint64_t> tag_;
};

using RunFilePointer = std::shared_ptr<const RunFile>;
using PageRepairer = std::function<bool(uint64_t page_index)>;

// Null if `path` does not exist. `repair_page` implements RunFile::request_repair. The name of a
// saved run determines its size and tag, whatever the file contains. Throws Error.
RunFilePointer open_run_file(const std::string& path, PageRepairer repair_page = {});
RunFilePointer make_memory_run_file(SharedBytes bytes);

bool is_valid_page(RunTag tag, uint64_t page_index, std::string_view page);
// The indexes of those among `page_count` pages that are unreadable or fail their checksum.
std::vector<uint64_t> find_damaged_pages(const RunFile& file, uint64_t first_page,
                                         uint64_t page_count);

// Writes the verified payloads of `page_count` pages to `output`. Throws DamagedPageError.
void read_page_payloads(const RunFile& file, uint64_t first_page, uint64_t page_count,
                        char* output);
// `offset` counts payload bytes only. Throws CorruptDataError.
std::string read_payload(const RunFile& file, uint64_t offset, uint64_t size);
void prefetch_payload(const RunFile& file, uint64_t offset, uint64_t size);

// Receives the bytes of a run in order, in whole pages.
using RunSink = std::function<void(std::string_view bytes)>;

// Divides a payload into pages.
class PageWriter {
 public:
  PageWriter(RunTag tag, const RunSink& sink) : tag_(tag), sink_(sink) {}

  uint64_t get_offset() const { return page_count_ * kPagePayloadSize + partial_page_.size(); }
  // Of the payload so far. Its lower half is the tag.
  uint64_t compute_checksum() const;
  void append_payload(std::string_view payload);

 private:
  const RunTag tag_;
  const RunSink& sink_;
  std::string partial_page_;
  std::string pages_;
  uint64_t page_count_ = 0;
  uint64_t checksum_ = 0;  // Of the completed pages.
};

}  // namespace flowstitch::collector
