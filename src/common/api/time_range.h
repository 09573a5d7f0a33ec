// The parameters `from`, `to` and `epoch`, which select the period of a request.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/api/route.h"
#include "common/base/time.h"

namespace flowstitch {

// The epochs in [first, last]. Empty if first > last.
struct EpochRange {
  Epoch first = 0;
  Epoch last = 0;

  bool operator==(const EpochRange&) const = default;
  uint64_t get_epoch_count() const { return first > last ? 0 : last - first + 1; }
};

// Accepts 90s, 15m, 2h and 7d.
std::optional<int64_t> try_parse_duration_us(std::string_view text);

// Accepts the notations of parse_calendar_time_us, Unix seconds from 2001 on, 0, "now", and an age
// such as 90s, 15m, 2h or 7d. Throws InputError.
int64_t parse_time_us(std::string_view text, int64_t now_us);

// RFC 3339 in UTC, truncated to seconds.
std::string format_time(int64_t time_us);

// Returns `parameters` with the declarations of from, to, epoch and epoch_count.
std::vector<ApiParameter> add_time_range_parameters(std::vector<ApiParameter> parameters = {});

// The ended epochs that overlap [from, to), or the one that `epoch` names. `to` defaults to the
// end of the last ended epoch and `from` to `default_duration_us` before `to`. The result never
// includes an epoch below kFirstTimedEpoch. Throws InputError.
EpochRange parse_epoch_range(const ApiRequest& request, const Timing& timing, int64_t now_us,
                             int64_t default_duration_us);

// Replaces the time range parameters, so that another shard selects exactly the non-empty `range`.
void set_epoch_range(ApiRequest& request, const EpochRange& range);

}  // namespace flowstitch
