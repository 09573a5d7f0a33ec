// Line and token access to the UTF-8 text of an input file.
#pragma once

#include <string>
#include <string_view>

namespace flowstitch {

inline constexpr size_t kMaxInputFileBytes = size_t{128} << 20;
inline constexpr size_t kMaxNestingDepth = 64;

std::string_view remove_byte_order_mark(std::string_view text);

// Removes surrounding ASCII white space and no-break spaces.
std::string_view trim_spaces(std::string_view text);

// Removes the first line from `text` and returns it without its end (LF, CR LF or CR).
std::string_view take_line(std::string_view& text);

// Converts a column or attribute name to lower case, with underscores for spaces and hyphens.
std::string normalize_name(std::string_view name);

// A form of the UTF-8 `name` that is equal for names that differ only by letter case or by
// spaces, including those without width.
std::u32string fold_name(std::string_view name);

// Quotes `text` for an error message: truncated, with control characters escaped.
std::string quote_text(std::string_view text);

bool is_valid_utf8(std::string_view text);

// True for 1 to `max_bytes` bytes of UTF-8 without control characters.
bool is_valid_name(std::string_view name, size_t max_bytes);

}  // namespace flowstitch
