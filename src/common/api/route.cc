#include "common/api/route.h"

#include <charconv>

#include "common/base/error.h"

namespace flowstitch {
namespace {

template <typename Number>
std::optional<Number> parse_parameter(const ApiRequest& request, const std::string& name,
                                      std::string_view type_name, Number min, Number max) {
  const auto text = request.get_text(name);
  if (!text) return std::nullopt;
  Number value = 0;
  const char* text_end = text->data() + text->size();
  const auto [end, error] = std::from_chars(text->data(), text_end, value);
  if (error != std::errc() || end != text_end || !(value >= min && value <= max)) {
    throw InputError("parameter {} is '{}', expected {} from {} to {}", name, *text, type_name, min,
                     max);
  }
  return value;
}

}  // namespace

std::optional<std::string> ApiRequest::get_text(const std::string& name) const {
  if (parameters.count(name) > 1) throw InputError("parameter {} is repeated", name);
  const auto parameter = parameters.find(name);
  if (parameter == parameters.end()) return std::nullopt;
  return parameter->second;
}

std::optional<int64_t> ApiRequest::get_integer(const std::string& name, int64_t min,
                                               int64_t max) const {
  return parse_parameter(*this, name, "an integer", min, max);
}

std::optional<double> ApiRequest::get_number(const std::string& name, double min,
                                             double max) const {
  return parse_parameter(*this, name, "a number", min, max);
}

bool ApiRequest::get_flag(const std::string& name) const {
  const std::string text = get_text(name).value_or("false");
  if (text == "true" || text == "1") return true;
  if (text == "false" || text == "0") return false;
  throw InputError("parameter {} is '{}', expected true or false", name, text);
}

std::vector<std::string> ApiRequest::get_list(const std::string& name) const {
  std::vector<std::string> values;
  for (auto [parameter, end] = parameters.equal_range(name); parameter != end; ++parameter) {
    values.push_back(parameter->second);
  }
  return values;
}

}  // namespace flowstitch
