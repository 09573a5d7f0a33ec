#pragma once

#include <string>
#include <vector>

#include "common/api/route.h"
#include "common/api_client/connection_pool.h"
#include "common/base/error.h"
#include "common/config/deployment.h"

namespace flowstitch {

class TokenRefusedError : public InputError {
 public:
  using InputError::InputError;
};

// When ApiClient abandons a collector whose response has not begun.
struct ProbeOptions {
  int64_t timeout_us = 0;
  bool avoids_stalled_disk = false;
  int64_t stall_timeout_us =
      0;  // Also applies later: for a request with neither bytes nor progress.
};

// A client of the collectors' HTTP API that fails over between them, and reuses its connections.
// Thread-safe.
class ApiClient {
 public:
  ApiClient(const std::vector<Address>& addresses, const std::string& authority_path,
            const std::string& token, int64_t stall_timeout_us = 600 * kSecondUs);

  // Passes the response body to `sink`. Tries the next collector if one is down, is paused, fails,
  // lacks the token or has no quorum, unless `sink` has received bytes already, which throws
  // InterruptedResponseError. Throws InputError if the request is refused, TokenRefusedError if
  // half of the collectors refuse the token, UnavailableError if none answers, and Error otherwise.
  void stream(const ApiRequest& request, const ByteSink& sink) const;

  // Returns the response body. Throws as stream() does.
  std::string fetch(const ApiRequest& request) const;

 private:
  void send_request(ConnectionPool::Connection connection, const ProbeOptions& probe,
                    const ApiRequest& request, const ByteSink& sink) const;

  mutable ConnectionPool pool_;
  int64_t stall_timeout_us_;
};

}  // namespace flowstitch
