#include "collector/query/request/request_body.h"

namespace flowstitch::collector {

RequestBody split_request_body(const ApiRequest& request) {
  std::string_view bytes = request.body;
  const auto take_last_part = [&](const char* size_parameter) {
    const size_t size = request.get_integer(size_parameter, 1, std::ssize(bytes)).value_or(0);
    const std::string_view part = bytes.substr(bytes.size() - size);
    bytes.remove_suffix(size);
    return part;
  };
  RequestBody body;
  body.bucket_set = take_last_part(kBucketSetSizeParameter);
  body.as_table = take_last_part(kAsTableSizeParameter);
  // An empty body is an empty list, which matches nothing.
  if (request.method == "POST" && (!bytes.empty() || request.body.empty())) {
    body.address_list = bytes;
  }
  return body;
}

void append_body_part(const std::string& size_parameter, std::string_view bytes,
                      ApiRequest& request) {
  if (request.method != "POST") request.body.clear();
  // Before another part, an empty list needs one byte to differ from no list.
  if (request.method == "POST" && request.body.empty()) request.body = "\n";
  request.method = "POST";
  request.body += bytes;
  request.parameters.emplace(size_parameter, std::to_string(bytes.size()));
}

}  // namespace flowstitch::collector
