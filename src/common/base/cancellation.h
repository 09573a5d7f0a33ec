#pragma once

#include <stop_token>

#include "common/base/background_pause.h"
#include "common/base/error.h"

namespace flowstitch {

// Within a PauseScope, it may wait.
inline void check_not_cancelled(const std::stop_token& cancellation) {
  if (BackgroundPause* pause = PauseScope::get_pause()) pause->wait_for_end(cancellation);
  if (cancellation.stop_requested()) throw UnavailableError("the request was cancelled");
}

}  // namespace flowstitch
