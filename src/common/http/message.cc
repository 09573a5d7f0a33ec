#include "common/http/message.h"

#include <boost/url/encode.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include <ranges>

#include "common/base/error.h"

namespace flowstitch {
namespace {

constexpr std::string_view kErrorExtensionPrefix = ";error=";
constexpr size_t kMaxErrorExtensionMessageBytes = 1000;  // Clients limit a chunk's header to 4 KiB.

std::string decode_component(std::string_view text) {
  const auto encoded = boost::urls::make_pct_string_view(text);
  if (!encoded) throw InputError("'{}' in the URL is not percent-encoded; write % as %25", text);
  return encoded->decode({/*space_as_plus=*/true});
}

}  // namespace

std::string format_target(std::string path, const HttpParameters& parameters) {
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    path += fmt::format("{}{}={}", std::exchange(separator, '&'),
                        boost::urls::encode(name, boost::urls::unreserved_chars),
                        boost::urls::encode(value, boost::urls::unreserved_chars));
  }
  return path;
}

std::string format_error_extension(std::string_view message) {
  return std::string(kErrorExtensionPrefix) +
         boost::urls::encode(message.substr(0, kMaxErrorExtensionMessageBytes),
                             boost::urls::unreserved_chars);
}

std::optional<std::string> parse_error_extension(std::string_view extensions) {
  if (!extensions.starts_with(kErrorExtensionPrefix)) return std::nullopt;
  return decode_component(extensions.substr(kErrorExtensionPrefix.size()));
}

// The library's URL parser refuses characters that browsers and curl send unencoded, such as |.
HttpParameters parse_target_parameters(std::string_view target) {
  target.remove_prefix(std::min(target.size(), get_target_path(target).size() + 1));
  HttpParameters parameters;
  for (const auto& range : std::views::split(target, '&')) {
    const std::string_view pair(range.begin(), range.end());
    if (pair.empty()) continue;
    const std::string_view name = pair.substr(0, pair.find('='));
    parameters.emplace_back(decode_component(name),
                            decode_component(pair.substr(std::min(pair.size(), name.size() + 1))));
  }
  return parameters;
}

}  // namespace flowstitch
