#include "common/formats/number.h"

#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <string>

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

constexpr size_t kGroupSize = 3;
constexpr std::string_view kDigits = "0123456789";
constexpr std::array<std::string_view, 7> kGroupMarks = {",",      ".",      " ",     "'",
                                                         "\u00A0", "\u202F", "\u2019"};

std::optional<double> parse_plain_number(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value) || value < 0) return {};
  return value;
}

size_t count_leading_digits(std::string_view text) {
  return std::min(text.find_first_not_of(kDigits), text.size());
}

// Reads `text` by the convention that has `decimal_mark`, with any other mark between groups.
std::optional<double> parse_localized_number(std::string_view text, char decimal_mark) {
  std::string plain(text.substr(0, count_leading_digits(text)));
  text.remove_prefix(plain.size());
  const bool may_have_groups = !plain.empty() && plain.size() <= kGroupSize && plain[0] != '0';
  for (const std::string_view mark : kGroupMarks) {
    if (!may_have_groups || mark[0] == decimal_mark || !text.starts_with(mark)) continue;
    while (text.starts_with(mark)) {
      text.remove_prefix(mark.size());
      if (count_leading_digits(text) != kGroupSize) return {};
      plain += text.substr(0, kGroupSize);
      text.remove_prefix(kGroupSize);
    }
    break;
  }
  if (text.starts_with(decimal_mark)) text.remove_prefix(1);
  return parse_plain_number(plain.append(".").append(text));
}

}  // namespace

double parse_number(std::string_view text, std::string_view field_name, char separator) {
  // Spreadsheets separate fields by semicolons in the locales where a point groups digits.
  if (const auto value = parse_plain_number(text); value && separator != ';') return *value;
  const std::optional<double> point_value = parse_localized_number(text, '.');
  const std::optional<double> comma_value = parse_localized_number(text, ',');
  if (point_value && comma_value && point_value != comma_value && separator != ',') {
    throw InputError("{} {} is ambiguous: write {} or {}", field_name, quote_text(text),
                     *point_value, *comma_value);
  }
  if (point_value) return *point_value;
  if (comma_value) return *comma_value;
  throw InputError("{} {} is not a non-negative number", field_name, quote_text(text));
}

void NumberConventionCheck::add_number(std::string_view text) {
  if (text.find_first_of(".,") == std::string_view::npos) return;
  const std::optional<double> point_value = parse_localized_number(text, '.');
  const std::optional<double> comma_value = parse_localized_number(text, ',');
  if (!comma_value || point_value == comma_value) return;
  (point_value ? ambiguous_text_ : decimal_comma_text_) = text;
  if (ambiguous_text_.empty() || decimal_comma_text_.empty()) return;
  throw InputError(
      "{} is ambiguous in a table that also has {}; write numbers without digit groups",
      quote_text(ambiguous_text_), quote_text(decimal_comma_text_));
}

uint32_t convert_to_integer(double value, std::string_view field_name, uint32_t minimum,
                            uint32_t maximum) {
  if (value != std::floor(value) || value < minimum || value > maximum) {
    throw InputError("{} {} is not an integer from {} to {}", field_name, value, minimum, maximum);
  }
  return static_cast<uint32_t>(value);
}

}  // namespace flowstitch
