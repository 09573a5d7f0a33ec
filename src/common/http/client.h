#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/config/deployment.h"

namespace httplib {
class SSLClient;
}

namespace flowstitch {

struct HttpClientOptions {
  Address address;
  TlsFiles tls;              // An empty certificate_path sends no client certificate.
  std::string bearer_token;  // Empty for none.
  int64_t connect_timeout_us = 3 * kSecondUs;  // Also limits each wait in the TLS handshake.
  int64_t read_timeout_us = 60 * kSecondUs;    // Limits each wait for data, not the whole response.
};

using HttpParameters = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  std::string method = "GET";
  std::string path;
  HttpParameters parameters;  // Percent-encoded into the query string.
  std::string body;
  std::string content_type = "application/json";
};

struct HttpResponse {
  int status = 0;
  HttpParameters headers;
  std::string body;
};

// Receives the next bytes of a body. An exception that it throws ends the request and propagates.
using HttpBodySink = std::function<void(std::string_view bytes)>;

// A blocking HTTPS client that keeps its connection open. Use it from one thread at a time.
class HttpClient {
 public:
  // Throws InputError if the TLS files cannot be loaded.
  explicit HttpClient(const HttpClientOptions& options);
  ~HttpClient();

  // With `sink`, the body of a 200 response goes there instead of into the result. Throws
  // UnavailableError if the connection fails, times out or ends before the response is complete.
  HttpResponse send_request(const HttpRequest& request, const HttpBodySink& sink = {});

  // Makes a send_request that is running on another thread fail.
  void abort_request();

 private:
  std::string origin_;
  std::unique_ptr<httplib::SSLClient> client_;
};

}  // namespace flowstitch
