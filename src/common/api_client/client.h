#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/api/route.h"
#include "common/config/deployment.h"

namespace flowstitch {

class HttpClient;
struct HttpClientOptions;

// A client of the collectors' HTTP API that fails over between them, and reuses its connections.
// Thread-safe.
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
  struct IdleClient {
    std::shared_ptr<HttpClient> client;
    int64_t response_time_us = 0;  // By the monotonic clock.
  };

  std::shared_ptr<HttpClient> take_connection(size_t address_index,
                                              const HttpClientOptions& options) const;
  void keep_connection(size_t address_index, std::shared_ptr<HttpClient> client) const;
  void send_request(size_t address_index, int64_t connect_timeout_us, const ApiRequest& request,
                    const ByteSink& sink) const;

  std::vector<Address> addresses_;
  std::string authority_path_;
  std::string token_;
  mutable std::atomic<size_t> preferred_index_ = 0;  // The collector that answered last.
  mutable std::mutex mutex_;
  mutable std::map<size_t, std::vector<IdleClient>> idle_clients_;  // By address index.
};

}  // namespace flowstitch
