#include "common/api/time_range.h"

#include <absl/time/time.h>

#include <algorithm>
#include <charconv>

#include "common/api/calendar_time.h"
#include "common/base/error.h"
#include "common/protocol/object.h"

namespace flowstitch {
namespace {

// In 2001. A lesser number is more likely a date, an hour or an age without its unit.
constexpr int64_t kMinUnixSeconds = 1'000'000'000;

std::optional<double> try_parse_seconds(std::string_view text, double unit_seconds) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  value *= unit_seconds;
  if (error != std::errc() || end != text.end() || !(value >= 0 && value <= kMaxUnixSeconds)) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

std::optional<int64_t> try_parse_duration_us(std::string_view text) {
  for (const auto& [unit, unit_seconds] :
       {std::pair{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}}) {
    if (!text.ends_with(unit)) continue;
    const auto seconds = try_parse_seconds(text.substr(0, text.size() - 1), unit_seconds);
    if (seconds) return convert_to_us(*seconds);
  }
  return std::nullopt;
}

int64_t parse_time_us(std::string_view text, int64_t now_us) {
  if (text == "now") return now_us;
  if (const auto age_us = try_parse_duration_us(text.substr(text.starts_with('-')))) {
    return std::max<int64_t>(now_us - *age_us, 0);
  }
  const std::optional<double> seconds = try_parse_seconds(text, 1);
  if (seconds == 0 || seconds >= kMinUnixSeconds) return convert_to_us(*seconds);
  if (const auto time_us = parse_calendar_time_us(text)) return *time_us;
  throw InputError(
      "cannot parse time '{:.80}': expected 2027-01-08T14:30:00Z, 2027-01-08, Unix seconds with "
      "10 digits, now, or an age such as 15m",
      text);
}

std::string format_time(int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

std::vector<ApiParameter> add_time_range_parameters(std::vector<ApiParameter> parameters) {
  parameters.insert(
      parameters.begin(),
      {{"from", "Start of the period: RFC 3339, Unix seconds, or an age such as 15m, 2h or 7d"},
       {"to", "End of the period, exclusive. Default: the end of the last ended epoch"},
       {"epoch", "An epoch number, instead of from and to", "integer"},
       {"epoch_count", "With epoch: the number of consecutive epochs. Default: 1", "integer"}});
  return parameters;
}

EpochRange parse_epoch_range(const ApiRequest& request, const Timing& timing, int64_t now_us,
                             int64_t default_duration_us) {
  const auto from = request.get_text("from");
  const auto to = request.get_text("to");
  const int64_t max_epoch = kMaxUnixSeconds * kSecondUs / timing.epoch_us;
  const auto epoch_count = request.get_integer("epoch_count", 1, max_epoch);
  if (const auto epoch = request.get_integer("epoch", kFirstTimedEpoch, max_epoch)) {
    if (from || to) throw InputError("parameter epoch cannot be combined with from or to");
    return {static_cast<Epoch>(*epoch), static_cast<Epoch>(*epoch + epoch_count.value_or(1) - 1)};
  }
  if (epoch_count) throw InputError("parameter epoch_count requires parameter epoch");
  const int64_t last_end_us = timing.get_start_us(timing.get_epoch(now_us));
  const int64_t to_us = to ? parse_time_us(*to, now_us) : last_end_us;
  const int64_t from_us = from ? parse_time_us(*from, now_us) : to_us - default_duration_us;
  if (from && to && from_us >= to_us) {
    throw InputError("from ({}) must precede to ({})", format_time(from_us), format_time(to_us));
  }
  return {std::max(timing.get_epoch(std::max<int64_t>(from_us, 0)), kFirstTimedEpoch),
          timing.get_epoch(std::min(to_us, last_end_us) - 1)};
}

void set_epoch_range(ApiRequest& request, const EpochRange& range) {
  for (const char* name : {"from", "to", "epoch", "epoch_count"}) request.parameters.erase(name);
  request.parameters.emplace("epoch", std::to_string(range.first));
  request.parameters.emplace("epoch_count", std::to_string(range.get_epoch_count()));
}

}  // namespace flowstitch
