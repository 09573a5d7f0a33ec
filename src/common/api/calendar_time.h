#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace flowstitch {

// Beyond the year 5000, and less than any present time in milliseconds.
inline constexpr int64_t kMaxUnixSeconds = 100'000'000'000;

// Parses a date with an optional time and zone; the default zone is UTC. Returns nothing if `text`
// has no known notation. Throws InputError if the order of its day and month is ambiguous.
// A later date than kMaxUnixSeconds, such as 9999-12-31, gives that time.
std::optional<int64_t> parse_calendar_time_us(std::string_view text);

}  // namespace flowstitch
