// Keeps a delayed request from saving anything after its client has given up.
#pragma once

#include "common/api/route.h"
#include "common/base/error.h"

namespace flowstitch::collector {

// Call it after reading the state that the change follows. Throws UnavailableError.
inline void check_client_connected(const ApiRequest& request) {
  if (!request.confirm_connection()) {
    throw UnavailableError("the client closed the connection or is unreachable; nothing was saved");
  }
}

}  // namespace flowstitch::collector
