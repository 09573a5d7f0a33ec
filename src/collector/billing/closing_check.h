#pragma once

#include <stop_token>

#include "collector/billing/billing_service.h"

namespace flowstitch::collector {

// Throws InputError, which names what is missing, if the bills of `range` lack records or port
// counts that are late or lost. Call it before computing those bills. May throw UnavailableError.
void check_period_complete(BillingService& service, const Timing& timing, const EpochRange& range,
                           const std::stop_token& cancellation);

}  // namespace flowstitch::collector
