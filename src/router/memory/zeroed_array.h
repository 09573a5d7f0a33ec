#pragma once

#include <cstdlib>
#include <memory>
#include <new>
#include <type_traits>

#include "common/base/huge_pages.h"
#include "router/memory/resident_memory.h"

namespace flowstitch::router {

enum class PageSize { kDefault, kHuge };

// A fixed-size array that starts as zero bytes. Unlike with std::vector, a page of a large array
// becomes resident only when it is first written, so a lightly loaded router stays small.
template <typename Element>
class ZeroedArray {
  static_assert(std::is_trivially_copyable_v<Element>);

 public:
  explicit ZeroedArray(size_t size, PageSize page_size = PageSize::kDefault) : size_(size) {
    const size_t byte_count = size * sizeof(Element);
    const bool is_huge = page_size == PageSize::kHuge && byte_count >= kHugePageSize;
    const size_t alignment = is_huge ? kHugePageSize : alignof(Element);
    size_t padded_count = byte_count + alignment;
    storage_.reset(calloc(1, padded_count));
    void* start = storage_.get();
    if (start == nullptr) throw std::bad_alloc();
    data_ = static_cast<Element*>(std::align(alignment, byte_count, start, padded_count));
    if (is_huge) request_huge_pages(data_, byte_count);
  }

  size_t size() const { return size_; }
  Element* begin() { return data_; }
  Element* end() { return data_ + size_; }
  Element& operator[](size_t index) { return data_[index]; }
  const Element& operator[](size_t index) const { return data_[index]; }

 private:
  struct Deleter {
    void operator()(void* storage) const { free(storage); }
  };

  std::unique_ptr<void, Deleter> storage_;
  Element* data_ = nullptr;
  size_t size_;
};

}  // namespace flowstitch::router
