#include "router/memory/table_memory.h"

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <new>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::router {

void TableMemory::Unmapper::operator()(void* mapping) const { munmap(mapping, size); }

TableMemory::TableMemory(size_t size, const std::string& path) : size_(size), path_(path) {
  if (!path.empty()) {
    try {
      size_ = (size + kBlockSize - 1) / kBlockSize * kBlockSize;
      file_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
      if (file_.get() < 0 || ftruncate(file_.get(), static_cast<off_t>(size_)) != 0) {
        throw Error("cannot create {}: {}", path, strerror(errno));
      }
      map_file();
      return;
    } catch (const Error& error) {
      delete_file(error.what());
    }
  }
  private_memory_.emplace(size_ / kAlignment + 1, PageSize::kHuge);
  data_ = reinterpret_cast<std::byte*>(private_memory_->begin());
}

TableMemory::TableMemory(const std::string& path)
    : path_(path), file_(open(path.c_str(), O_RDWR | O_CLOEXEC)) {
  struct stat status {};
  if (file_.get() < 0 || fstat(file_.get(), &status) != 0) {
    throw Error("cannot open {}: {}", path, strerror(errno));
  }
  size_ = status.st_size;
  if (size_ == 0 || size_ % kBlockSize != 0) throw Error("{} has the invalid size {}", path, size_);
  map_file();
}

void TableMemory::map_file() {
  size_t reserved_size = size_ + kHugePageSize;
  void* mapping = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  std::unique_ptr<void, Unmapper> reservation(mapping, Unmapper{reserved_size});
  std::align(kHugePageSize, size_, mapping, reserved_size);
  if (mmap(mapping, size_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file_.get(), 0) ==
      MAP_FAILED) {
    throw Error("cannot map {}: {}", path_, strerror(errno));
  }
  mapping_ = std::move(reservation);
  data_ = static_cast<std::byte*>(mapping);
  is_allocated_.resize(size_ / kBlockSize);
}

// A page fault on a full tmpfs would raise SIGBUS, whereas fallocate returns an error.
void TableMemory::allocate_block(size_t block) {
  is_allocated_[block] = true;
  const auto offset = static_cast<off_t>(block * kBlockSize);
  if (file_.get() >= 0) {
    if (TEMP_FAILURE_RETRY(fallocate(file_.get(), 0, offset, kBlockSize)) == 0) {
      madvise(data_ + offset, kBlockSize, MADV_POPULATE_WRITE);  // Saves 15 of 16 page faults.
      start_huge_page_allocation(offset);
      return;
    }
    delete_file(fmt::format("cannot extend {}: {}", path_, strerror(errno)));
  }
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  if (mmap(data_ + offset, kBlockSize, PROT_READ | PROT_WRITE, kFlags, -1, 0) == MAP_FAILED) {
    throw std::bad_alloc();
  }
}

// Unlike MADV_HUGEPAGE, MADV_COLLAPSE works on a tmpfs with default settings. It fills the holes of
// a range that has at least one page, and fails if the file system is full. It first waits for all
// CPUs, which takes milliseconds if they are busy, so the caller does not wait for it.
void TableMemory::start_huge_page_allocation(size_t offset) {
  if (offset % kHugePageSize != 0 || offset + kHugePageSize > huge_page_limit_) return;
  huge_page_allocations_.push_back(std::async(std::launch::async, [start = data_ + offset] {
    madvise(start, kHugePageSize, MADV_COLLAPSE);
  }));
}

void TableMemory::release_range(const void* begin, const void* end) {
  const size_t begin_offset = static_cast<const std::byte*>(begin) - data_;
  const size_t end_offset = static_cast<const std::byte*>(end) - data_;
  if (!mapping_) return release_pages(data_ + begin_offset, end_offset - begin_offset);
  huge_page_allocations_.clear();
  // Blocks that were never allocated may lie in a huge page.
  const size_t first_block = (begin_offset + kBlockSize - 1) / kBlockSize;
  if (first_block >= end_offset / kBlockSize) return;
  std::byte* start = data_ + first_block * kBlockSize;
  const size_t size = (end_offset / kBlockSize - first_block) * kBlockSize;
  if (madvise(start, size, MADV_REMOVE) != 0) madvise(start, size, MADV_DONTNEED);
}

void TableMemory::delete_file(const std::string& reason) {
  log_warning("{}; a crash would lose this epoch's records", reason);
  unlink(path_.c_str());
  file_ = FileDescriptor();
}

}  // namespace flowstitch::router
