#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace flowstitch {

using HttpParameters = std::vector<std::pair<std::string, std::string>>;

struct HttpResponse {
  int status = 0;
  HttpParameters headers;
  std::string body;
};

// Receives the next bytes of a body. An exception that it throws ends the request and propagates.
using HttpBodySink = std::function<void(std::string_view bytes)>;

// Returns `path`, followed by the percent-encoded query string if there are `parameters`.
std::string format_target(std::string path, const HttpParameters& parameters);

// Decodes the query string of `target`. Throws InputError for an invalid percent-encoding.
HttpParameters parse_target_parameters(std::string_view target);

// The chunk extension that tells a client why a chunked body ends early. Its chunk has no data, so
// a client that ignores it still sees an incomplete body.
std::string format_error_extension(std::string_view message);
// Returns the message, or nothing for other `extensions`. Throws InputError.
std::optional<std::string> parse_error_extension(std::string_view extensions);

inline std::string_view get_target_path(std::string_view target) {
  return target.substr(0, target.find('?'));
}

}  // namespace flowstitch
