#pragma once

#include <stop_token>

#include "common/base/error.h"

namespace flowstitch {

inline void check_not_cancelled(const std::stop_token& cancellation) {
  if (cancellation.stop_requested()) throw UnavailableError("the request was cancelled");
}

}  // namespace flowstitch
