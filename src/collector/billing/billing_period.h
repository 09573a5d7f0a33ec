#pragma once

#include <cstdint>
#include <vector>

#include "common/api/time_range.h"

namespace flowstitch::collector {

// Returns `parameters` with the declarations of those that parse_billing_period reads.
std::vector<ApiParameter> add_billing_period_parameters(std::vector<ApiParameter> parameters);

// By default, the epochs that start in the current UTC month, whether ended or not. Throws
// InputError.
EpochRange parse_billing_period(const ApiRequest& request, const Timing& timing, int64_t now_us);

}  // namespace flowstitch::collector
