#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace flowstitch {

// An immutable byte range that keeps its storage (a string or a file mapping) alive.
// Copies share the storage and may be used from any thread.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes) {
    auto storage = std::make_shared<const std::string>(std::move(bytes));
    view_ = *storage;
    owner_ = std::move(storage);
  }
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  SharedBytes substr(size_t offset, size_t size = std::string_view::npos) const {
    return {owner_, view_.substr(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace flowstitch
