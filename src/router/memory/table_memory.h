#pragma once

#include <atomic>
#include <cstddef>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "common/base/file_descriptor.h"
#include "router/memory/zeroed_array.h"

namespace flowstitch::router {

// A killed process leaves exactly the stores that it has executed, so only the compiler could
// change the order in which they reach a TableMemory. These two functions prevent that.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// Is ordered with other calls of this function only, and so does not slow the code around it.
template <typename Value>
void store_in_order(Value& target, std::type_identity_t<Value> value) {
  *static_cast<volatile Value*>(&target) = value;
}

// Zero-filled bytes that become resident as they are used. With a file, which belongs on a tmpfs,
// they outlive the process.
class TableMemory {
 public:
  static constexpr size_t kAlignment = 64;

  TableMemory() = default;
  // Creates the file `path`, unless that is empty. If the file system refuses it or later runs out
  // of space, the memory stays usable, and the file is deleted with a warning.
  TableMemory(size_t size, const std::string& path);
  // Maps an existing file. Throws Error.
  explicit TableMemory(const std::string& path);

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }

  // Must precede the first access to the aligned kAlignment bytes that contain `address`.
  void allocate_at(const void* address) {
    const size_t block = (static_cast<const std::byte*>(address) - data_) / kBlockSize;
    if (mapping_ && !is_allocated_[block]) [[unlikely]]
      allocate_block(block);
  }
  void allocate_prefix(size_t size) {
    for (size_t offset = 0; offset < size; offset += kBlockSize) allocate_at(data_ + offset);
  }
  // Later allocations in the first `size` bytes of a file take whole huge pages where they can.
  // That spares page allocations and TLB misses, but rounds the resident size up.
  void set_huge_page_limit(size_t size) { huge_page_limit_ = size; }
  // Frees most of the range, which must not be accessed again.
  void release_range(const void* begin, const void* end);

 private:
  static constexpr size_t kBlockSize = size_t{64} << 10;  // A multiple of every page size.

  struct alignas(kAlignment) CacheLine {
    std::byte bytes[kAlignment];
  };
  struct Unmapper {
    size_t size;
    void operator()(void* mapping) const;
  };

  void map_file();
  void allocate_block(size_t block);
  void start_huge_page_allocation(size_t offset);
  void delete_file(const std::string& reason);

  size_t size_ = 0;
  size_t huge_page_limit_ = 0;
  std::byte* data_ = nullptr;
  std::optional<ZeroedArray<CacheLine>> private_memory_;
  std::string path_;
  FileDescriptor file_;
  std::unique_ptr<void, Unmapper> mapping_;
  std::vector<bool> is_allocated_;                        // By block of the mapping.
  std::vector<std::future<void>> huge_page_allocations_;  // Destruction waits for them.
};

}  // namespace flowstitch::router
