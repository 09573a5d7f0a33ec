// How a module adds endpoints to the collectors' HTTP API.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/error.h"

namespace flowstitch {

inline constexpr size_t kMaxRequestBodyBytes = size_t{16} << 20;

inline constexpr int kHttpOk = 200;
inline constexpr int kHttpBadRequest = 400;
inline constexpr int kHttpUnauthorized = 401;
inline constexpr int kHttpForbidden = 403;
inline constexpr int kHttpNotFound = 404;
inline constexpr int kHttpLengthRequired = 411;
inline constexpr int kHttpContentTooLarge = 413;
inline constexpr int kHttpInternalError = 500;
inline constexpr int kHttpUnavailable = 503;

// A response ended after a part of its body had been passed on.
class InterruptedResponseError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

// How often a caller sends a request whose response is interrupted.
inline constexpr int kMaxResponseAttemptCount = 4;

// A client names a request in this header, and polls kProgressPath with the name.
inline constexpr const char* kRequestIdHeader = "Flowstitch-Request-Id";
inline constexpr const char* kRequestIdParameter = "request_id";
inline constexpr const char* kProgressPath = "/v1/progress";

struct RequestProgress {
  uint64_t step_count = 0;  // Rises while the request advances.
  uint64_t pass = 0;        // Some queries scan their period several times.
  double share = 0;         // The completed part of that pass.
};

// The getters throw InputError for a malformed, out-of-range or repeated value.
struct ApiRequest {
  std::string method = "GET";
  std::string path;
  std::multimap<std::string, std::string> parameters;  // From the query string, decoded.
  std::string body;
  size_t max_body_bytes = kMaxRequestBodyBytes;  // That of the route.
  // Client only: the caller repeats an interrupted stream, so it fails if its collector is paused.
  bool is_resumable = false;
  // The server requests a stop when the client disconnects, and ApiClient then ends the request.
  std::stop_token cancellation;
  // Server only, while the handler runs. See HttpExchange::confirm_connection.
  std::function<bool()> confirm_connection = [] { return true; };
  std::string request_id;  // Server only.
  // Client only. Called on another thread, about once a second while a query advances.
  std::function<void(const RequestProgress&)> handle_progress = [](const RequestProgress&) {};

  std::optional<std::string> get_text(const std::string& name) const;
  std::optional<int64_t> get_integer(const std::string& name, int64_t min, int64_t max) const;
  std::optional<double> get_number(const std::string& name, double min, double max) const;
  // False if absent. Accepts true, false, 1 and 0.
  bool get_flag(const std::string& name) const;
  // Every value of a parameter that may be repeated.
  std::vector<std::string> get_list(const std::string& name) const;
};

// Receives the next bytes of a body. Each call is one network write, so pass tens of kilobytes.
// Throws Error once the receiver has disconnected.
using ByteSink = std::function<void(std::string_view)>;

struct ApiResponse {
  std::string body;
  std::string content_type = "application/json";
  // If set, streams the body after the handler has returned, so it must own what it uses. An
  // exception aborts the connection, and the client sees a failure instead of a short result.
  std::function<void(const ByteSink&)> write_body;
  std::map<std::string, std::string> headers;
  int status = kHttpOk;
};

struct ApiParameter {
  std::string name;
  std::string description;
  std::string type = "string";  // string, integer, number, boolean, or array if it may be repeated.
};

// The OpenAPI description is generated from these fields.
struct ApiRoute {
  std::string method;  // GET, POST, PUT or DELETE.
  std::string path;    // Literal, such as /v1/flows.
  std::string summary;
  std::vector<ApiParameter> parameters;  // A request with any other parameter gets status 400.
  // Runs on any of the server's threads and may block. InputError gives status 400,
  // UnavailableError 503 and any other exception 500, with the body {"error": MESSAGE}.
  std::function<ApiResponse(const ApiRequest&)> handle;
  std::string response_description;
  std::vector<std::string> response_types = {"application/json"};
  std::string body_description;  // Empty if the request has no body.
  std::string body_type = "application/json";
  size_t max_body_bytes = kMaxRequestBodyBytes;
  bool is_public = false;  // Needs no token, and ignores unknown parameters.
  // Few bulk requests run at once, so that they cannot occupy the threads that serve reports.
  bool is_bulk = false;
  // Unless this is set, a method other than GET needs an administrative token.
  bool is_read_only = false;
};

using ApiRoutes = std::vector<ApiRoute>;

}  // namespace flowstitch
