#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch {

// A client of the collectors' HTTP API that fails over between them. Thread-safe.
class ApiClient {
 public:
  ApiClient(std::vector<Address> addresses, std::string authority_path, std::string token)
      : addresses_(std::move(addresses)),
        authority_path_(std::move(authority_path)),
        token_(std::move(token)) {}

  // Passes the response body to `sink`. Tries the next collector if one is down, paused or has no
  // quorum, unless `sink` has received bytes already. Throws InputError if the request or the
  // token is refused, UnavailableError if no collector answers, and Error otherwise.
  void stream(const ApiRequest& request, const ByteSink& sink) const;

  // Returns the response body. Throws as stream() does.
  std::string fetch(const ApiRequest& request) const;

 private:
  void send_request(const Address& address, int64_t connect_timeout_us, const ApiRequest& request,
                    const ByteSink& sink) const;

  std::vector<Address> addresses_;
  std::string authority_path_;
  std::string token_;
  mutable std::atomic<size_t> preferred_index_ = 0;  // The collector that answered last.
};

}  // namespace flowstitch
