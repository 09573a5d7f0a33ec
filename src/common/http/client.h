#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/config/deployment.h"
#include "common/http/message.h"

namespace flowstitch {

struct HttpClientOptions {
  Address address;
  TlsFiles tls;              // An empty certificate_path sends no client certificate.
  std::string bearer_token;  // Empty for none.
  int64_t connect_timeout_us = 3 * kSecondUs;  // Per address, and for the TLS handshake.
  int64_t read_timeout_us = 60 * kSecondUs;    // Limits each wait for data, not the whole response.
};

struct HttpRequest {
  std::string method = "GET";
  std::string path;
  HttpParameters parameters;  // Percent-encoded into the query string.
  std::string body;
  std::string content_type = "application/json";
  HttpParameters headers;
};

// A blocking HTTPS client that keeps its connection open. Use it from one thread at a time.
class HttpClient {
 public:
  // Throws InputError if the TLS files cannot be loaded.
  explicit HttpClient(const HttpClientOptions& options);
  ~HttpClient();

  // With `sink`, the body of a 200 response goes there instead of into the result. Throws
  // UnavailableError if the connection fails, times out or ends before the response is complete.
  HttpResponse send_request(const HttpRequest& request, const HttpBodySink& sink = {});

  // The same with another limit than read_timeout_us.
  HttpResponse send_timed_request(const HttpRequest& request, int64_t timeout_us);

  // Whether the next request can use the connection of the previous one.
  bool has_open_connection();
  // Checks that the server runs and is trusted: by a handshake, or on an open connection by a GET
  // of `path`, with any status. Each step must end within `timeout_us`. Throws UnavailableError.
  // Returns the body of the response, which is empty without a GET.
  std::string probe_connection(const std::string& path, int64_t timeout_us);

  // Makes the running send_request and all later ones fail. Thread-safe.
  void abort_requests();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowstitch
