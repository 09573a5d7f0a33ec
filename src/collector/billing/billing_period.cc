#include "collector/billing/billing_period.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <string>

#include "collector/billing/billing_store.h"
#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch::collector {
namespace {

constexpr int kMaxBillingYear = 5000;
constexpr int64_t kDefaultBillingPeriodUs = 30 * kDayUs;

// The first epoch that starts at or after `time_us`.
Epoch get_first_epoch_from(const Timing& timing, int64_t time_us) {
  return std::max(timing.get_epoch(std::max<int64_t>(time_us, 1) - 1) + 1, kFirstTimedEpoch);
}

absl::TimeZone load_time_zone(const std::string& name) {
  // The library would also accept a path, or the host's own zone.
  const bool is_zone_name = absl::ascii_isupper(name[0]) && name.find_first_of(".:") == name.npos;
  absl::TimeZone zone;
  if (!is_zone_name || !absl::LoadTimeZone(name, &zone)) {
    throw InputError(
        "time_zone {} is not in the collector's tzdata; expected a name such as Europe/Amsterdam",
        quote_text(name));
  }
  return zone;
}

}  // namespace

std::vector<ApiParameter> add_billing_period_parameters(std::vector<ApiParameter> parameters) {
  parameters.push_back({"month", "A calendar month as YYYY-MM. Default: the current one"});
  parameters.push_back({"time_zone", "That of the month, such as Europe/Amsterdam. Default: UTC"});
  return add_time_range_parameters(std::move(parameters));
}

EpochRange parse_billing_period(const ApiRequest& request, const Timing& timing, int64_t now_us) {
  const auto month_text = request.get_text("month");
  const auto zone_name = request.get_text("time_zone");
  if (request.get_text("from") || request.get_text("to") || request.get_text("epoch")) {
    if (month_text || zone_name)
      throw InputError("month and time_zone cannot be combined with from, to or epoch");
    EpochRange range = parse_epoch_range(request, timing, now_us, kDefaultBillingPeriodUs);
    // A search includes the epoch that contains its start, which the preceding bill already has.
    if (const auto from = request.get_text("from")) {
      range.first = get_first_epoch_from(timing, parse_time_us(*from, now_us));
    } else if (const auto to = request.get_text("to")) {
      range.first =
          get_first_epoch_from(timing, parse_time_us(*to, now_us) - kDefaultBillingPeriodUs);
    }
    return range;
  }
  const absl::TimeZone zone = load_time_zone(zone_name.value_or("UTC"));
  auto month = absl::ToCivilMonth(absl::FromUnixMicros(now_us), zone);
  if (month_text &&
      (!absl::ParseCivilTime(*month_text, &month) || month.year() > kMaxBillingYear)) {
    throw InputError("month '{}' must have the form YYYY-MM", *month_text);
  }
  const auto get_first_epoch = [&](absl::CivilMonth start) {
    return get_first_epoch_from(timing, absl::ToUnixMicros(absl::FromCivil(start, zone)));
  };
  return {get_first_epoch(month), get_first_epoch(month + 1) - 1};
}

bool starts_inside_epoch(const ApiRequest& request, const Timing& timing, int64_t now_us) {
  return (request.get_text("from") || request.get_text("to")) &&
         parse_epoch_range(request, timing, now_us, kDefaultBillingPeriodUs).first + 1 ==
             parse_billing_period(request, timing, now_us).first;
}

}  // namespace flowstitch::collector
