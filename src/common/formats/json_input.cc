#include "common/formats/json_input.h"

#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

using nlohmann::json;

// The library's parser callback could limit the depth too, but it takes quadratic time on an array
// of objects.
void check_nesting_depth(std::string_view text) {
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char byte = text[offset];
    if (byte == '\\') ++offset;
    if (byte == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if ((byte == ']' || byte == '}') && depth > 0) --depth;
    if ((byte == '[' || byte == '{') && ++depth > kMaxNestingDepth) {
      throw InputError("JSON is nested more than {} levels deep", kMaxNestingDepth);
    }
  }
}

}  // namespace

json parse_json_input(std::string_view text) {
  check_nesting_depth(text);
  try {
    return json::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  } catch (const json::exception& error) {
    throw InputError("invalid JSON: {:.300}", error.what());
  }
}

const json& get_json_member(const json& object, const char* key) {
  const auto position = object.find(key);
  if (position == object.end()) throw InputError("the key \"{}\" is missing", key);
  return *position;
}

const json& get_json_array(const json& object, const char* key) {
  const json& value = get_json_member(object, key);
  if (!value.is_array()) throw InputError("\"{}\" must be an array", key);
  return value;
}

const std::string& get_json_string(const json& object, const char* key) {
  const json& value = get_json_member(object, key);
  if (!value.is_string()) throw InputError("\"{}\" must be a string", key);
  return value.get_ref<const std::string&>();
}

int64_t get_json_integer(const json& object, const char* key, int64_t minimum, int64_t maximum) {
  const json& value = get_json_member(object, key);
  if (!value.is_number_integer() || value.get<int64_t>() < minimum ||
      value.get<int64_t>() > maximum) {
    throw InputError("\"{}\" is {:.80}, but must be an integer from {} to {}", key, value.dump(),
                     minimum, maximum);
  }
  return value.get<int64_t>();
}

}  // namespace flowstitch
