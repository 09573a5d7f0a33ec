#pragma once

#include <fmt/core.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace flowstitch::testbed {

// Collects broken promises, and keeps the first few messages of each format.
class Violations {
 public:
  explicit Violations(std::string prefix = {}) : prefix_(std::move(prefix)) {}

  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const fmt::string_view text = format;
    if (++counts_[{text.data(), text.size()}] > kMaxMessagesPerFormat) return;
    messages_.push_back(prefix_ + fmt::vformat(text, fmt::make_format_args(arguments...)));
  }

  const std::vector<std::string>& get_messages() const { return messages_; }

 private:
  static constexpr size_t kMaxMessagesPerFormat = 3;

  std::string prefix_;
  std::map<std::string_view, size_t> counts_;
  std::vector<std::string> messages_;
};

}  // namespace flowstitch::testbed
