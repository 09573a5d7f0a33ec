#include "common/api/calendar_time.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <set>
#include <string>

#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxCalendarTextBytes = 64;
constexpr int64_t kLastCalendarSeconds = 253'402'387'200;  // 9999-12-31 has ended in every zone.

// A space in a format matches any white space, or none.
constexpr std::array kDateFormats = {"%Y-%m-%d", "%Y/%m/%d",  "%Y.%m.%d", "%d %b %Y", "%d-%b-%Y",
                                     "%b %d %Y", "%b %d, %Y", "%d/%m/%Y", "%m/%d/%Y", "%d.%m.%Y",
                                     "%m.%d.%Y", "%d-%m-%Y",  "%m-%d-%Y"};
constexpr std::array kTimeFormats = {"",       "T%H:%M:%E*S", "T%H:%M",      " %H:%M:%E*S",
                                     " %H:%M", "T%H%M%S",     "T%H%M",       " %H%M%S",
                                     " %H%M",  " %I:%M %p",   " %I:%M:%S %p"};

// Separates the parts of a date such as 20270108, and replaces the names of UTC by Z.
std::string normalize_calendar_text(std::string_view text) {
  std::string normalized = absl::AsciiStrToUpper(std::string(text));
  const size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  if (digit_count == 8 || digit_count == 12 || digit_count == 14) {
    normalized.insert(6, "-").insert(4, "-");
  }
  if (normalized.ends_with("UTC") || normalized.ends_with("GMT")) {
    normalized.replace(normalized.size() - 3, 3, "Z");
  }
  return normalized;
}

std::set<absl::Time> list_interpretations(const std::string& text) {
  std::set<absl::Time> times;
  for (const std::string date_format : kDateFormats) {
    for (const char* time_format : kTimeFormats) {
      for (const char* zone_format : {"", " %Ez"}) {
        absl::Time time;
        if (absl::ParseTime(date_format + time_format + zone_format, text, &time, nullptr) &&
            time >= absl::UnixEpoch() && time <= absl::FromUnixSeconds(kLastCalendarSeconds)) {
          times.insert(std::min(time, absl::FromUnixSeconds(kMaxUnixSeconds)));
        }
      }
    }
    if (!times.empty() && date_format.starts_with("%Y")) break;
  }
  return times;
}

}  // namespace

std::optional<int64_t> parse_calendar_time_us(std::string_view text) {
  if (text.size() > kMaxCalendarTextBytes) return std::nullopt;
  std::string normalized = normalize_calendar_text(text);
  std::set<absl::Time> times = list_interpretations(normalized);
  // In a URL, the unescaped plus sign of a zone arrives as a space after the time.
  const size_t last_space = normalized.rfind(' ');
  if (times.empty() && last_space != std::string::npos && normalized.find(':') < last_space) {
    normalized[last_space] = '+';
    times = list_interpretations(normalized);
  }
  if (times.size() > 1) {
    throw InputError("the day and month of '{}' are ambiguous; write the date as YYYY-MM-DD", text);
  }
  if (times.empty()) return std::nullopt;
  return absl::ToUnixMicros(*times.begin());
}

}  // namespace flowstitch
