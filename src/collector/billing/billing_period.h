#pragma once

#include <cstdint>
#include <vector>

#include "common/api/time_range.h"

namespace flowstitch::collector {

// Returns `parameters` with the declarations of those that parse_billing_period reads.
std::vector<ApiParameter> add_billing_period_parameters(std::vector<ApiParameter> parameters);

// The epochs that start in the period. The default is the current UTC month, whether its epochs
// have ended or not. Throws InputError.
EpochRange parse_billing_period(const ApiRequest& request, const Timing& timing, int64_t now_us);

// Whether `from`, or its default, lies inside an epoch. Releases up to 0.5.0 included that epoch.
bool starts_inside_epoch(const ApiRequest& request, const Timing& timing, int64_t now_us);

}  // namespace flowstitch::collector
