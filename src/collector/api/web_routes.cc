#include "collector/api/web_routes.h"

namespace flowstitch::collector {
namespace {

struct WebFile {
  std::string_view name;
  std::string_view content;
};

constexpr WebFile kWebFiles[] = {
#include "collector/api/web_files.inc"
};

std::string get_content_type(std::string_view file_name) {
  if (file_name.ends_with(".html")) return "text/html; charset=utf-8";
  if (file_name.ends_with(".css")) return "text/css; charset=utf-8";
  if (file_name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return "image/svg+xml";
}

ApiResponse serve_file(const WebFile& file, const ApiRequest& /*request*/) {
  return {std::string(file.content), get_content_type(file.name)};
}

}  // namespace

void add_web_routes(ApiRoutes& routes) {
  for (const WebFile& file : kWebFiles) {
    routes.push_back({.method = "GET",
                      .path = std::string("/").append(file.name == "index.html" ? "" : file.name),
                      .handle = std::bind_front(serve_file, file),
                      .is_public = true});
  }
}

}  // namespace flowstitch::collector
