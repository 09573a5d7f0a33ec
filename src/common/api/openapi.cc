#include "common/api/openapi.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace flowstitch {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kDocumentWithoutPaths = R"({
  "openapi": "3.1.0",
  "info": {"title": "flowstitch collector API"},
  "security": [{"token": []}],
  "components": {
    "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
    "responses": {"error": {
      "description": "400: invalid request. 401, 403: wrong token. 503: ask another collector",
      "content": {"application/json": {"schema": {
        "type": "object", "properties": {"error": {"type": "string"}}}}}}}}})";

Json describe_parameter(const ApiParameter& parameter) {
  Json schema = {{"type", parameter.type}};
  if (parameter.type == "array") schema["items"]["type"] = "string";
  return {{"name", parameter.name},
          {"in", "query"},
          {"description", parameter.description},
          {"schema", std::move(schema)}};
}

Json describe_operation(const ApiRoute& route) {
  Json operation = {{"summary", route.summary}};
  if (route.is_public) operation["security"] = Json::array();
  for (const ApiParameter& parameter : route.parameters) {
    operation["parameters"].push_back(describe_parameter(parameter));
  }
  if (!route.body_description.empty()) {
    operation["requestBody"]["description"] = route.body_description;
    operation["requestBody"]["content"][route.body_type] = Json::object();
  }
  Json success = {{"description", route.response_description}};
  for (const std::string& type : route.response_types) success["content"][type] = Json::object();
  operation["responses"]["200"] = std::move(success);
  operation["responses"]["default"]["$ref"] = "#/components/responses/error";
  return operation;
}

}  // namespace

void add_openapi_route(ApiRoutes& routes) {
  routes.push_back({.method = "GET",
                    .path = "/v1/openapi.json",
                    .summary = "This description",
                    .response_description = "An OpenAPI 3.1 document",
                    .is_public = true});
  Json document = Json::parse(kDocumentWithoutPaths);
  document["info"]["version"] = FLOWSTITCH_VERSION;
  for (const ApiRoute& route : routes) {
    std::string method = route.method;
    std::ranges::transform(method, method.begin(), ::tolower);
    document["paths"][route.path][method] = describe_operation(route);
  }
  routes.back().handle = [body = document.dump(2)](const ApiRequest&) { return ApiResponse{body}; };
}

}  // namespace flowstitch
