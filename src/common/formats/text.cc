#include "common/formats/text.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <cctype>
#include <locale>
#include <vector>

namespace flowstitch {
namespace {

constexpr std::string_view kByteOrderMark = "\uFEFF";
constexpr std::string_view kNoBreakSpace = "\u00A0";
constexpr size_t kMaxQuotedBytes = 80;

using Decoder = std::codecvt<char32_t, char8_t, std::mbstate_t>;

bool is_space(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }
bool is_line_end(char byte) { return byte == '\n' || byte == '\r'; }

}  // namespace

std::string_view remove_byte_order_mark(std::string_view text) {
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && (is_space(text.front()) || text.starts_with(kNoBreakSpace))) {
    text.remove_prefix(is_space(text.front()) ? 1 : kNoBreakSpace.size());
  }
  while (!text.empty() && (is_space(text.back()) || text.ends_with(kNoBreakSpace))) {
    text.remove_suffix(is_space(text.back()) ? 1 : kNoBreakSpace.size());
  }
  return text;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line(text.begin(), std::ranges::find_if(text, is_line_end));
  text.remove_prefix(line.size());
  if (!text.empty()) text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
  return line;
}

std::string normalize_name(std::string_view name) {
  std::string normalized(trim_spaces(name));
  std::ranges::transform(normalized, normalized.begin(), [](unsigned char byte) {
    return byte == ' ' || byte == '-' ? '_' : static_cast<char>(std::tolower(byte));
  });
  return normalized;
}

std::u32string fold_name(std::string_view name) {
  // UTF8PROC_IGNORE removes the characters without width.
  const auto decompose_name = [&](std::vector<utf8proc_int32_t>& output) {
    return utf8proc_decompose(reinterpret_cast<const utf8proc_uint8_t*>(name.data()),
                              std::ssize(name), output.data(), std::ssize(output),
                              static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_IGNORE));
  };
  std::vector<utf8proc_int32_t> code_points;
  const utf8proc_ssize_t code_point_count = decompose_name(code_points);
  if (code_point_count < 0) return {name.begin(), name.end()};  // It is not UTF-8.
  code_points.resize(code_point_count);
  decompose_name(code_points);
  std::u32string folded;
  for (const utf8proc_int32_t code_point : code_points) {
    const utf8proc_category_t category = utf8proc_category(code_point);
    if (category != UTF8PROC_CATEGORY_ZS && category != UTF8PROC_CATEGORY_ZL &&
        category != UTF8PROC_CATEGORY_ZP && category != UTF8PROC_CATEGORY_CC) {
      folded += static_cast<char32_t>(utf8proc_toupper(code_point));
    }
  }
  return folded;
}

std::string quote_text(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

bool is_valid_utf8(std::string_view text) {
  const auto* bytes = reinterpret_cast<const char8_t*>(text.data());
  std::mbstate_t state{};
  const int valid_size = std::use_facet<Decoder>(std::locale::classic())
                             .length(state, bytes, bytes + text.size(), text.size());
  return static_cast<size_t>(valid_size) == text.size();
}

bool is_valid_name(std::string_view name, size_t max_bytes) {
  const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
  return !name.empty() && name.size() <= max_bytes && std::ranges::none_of(name, is_control) &&
         is_valid_utf8(name);
}

}  // namespace flowstitch
