// Reads TOML files. Each function throws InputError.
#pragma once

#include <toml++/toml.h>

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch {

constexpr int64_t kFormatVersion = 1;
constexpr size_t kMaxFileBytes = size_t{16} << 20;

using Node = toml::node_view<const toml::node>;

template <typename Number>
Number get_number(Node node, std::string_view name, Number minimum, Number maximum) {
  const std::optional<Number> value = node.value<Number>();
  if (!value || !(*value >= minimum && *value <= maximum)) {
    throw InputError("{} must be a number from {} to {}", name, minimum, maximum);
  }
  return *value;
}

inline std::string get_string(const toml::table& table, std::string_view key) {
  std::string value = table[key].value_or(std::string());
  if (value.empty()) {
    throw InputError("line {}: {} must be a non-empty string", table.source().begin.line, key);
  }
  return value;
}

inline void check_keys(const toml::table& table,
                       std::initializer_list<std::string_view> known_keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
      throw InputError("line {}: unknown key '{}'", value.source().begin.line, key.str());
    }
  }
}

inline std::vector<const toml::table*> get_tables(
    const toml::table& root, std::string_view key,
    std::initializer_list<std::string_view> known_keys) {
  if (!root[key]) return {};
  if (!root[key].is_array_of_tables()) throw InputError("{0} must be written as [[{0}]]", key);
  std::vector<const toml::table*> tables;
  for (const toml::node& node : *root[key].as_array()) {
    check_keys(*node.as_table(), known_keys);
    tables.push_back(node.as_table());
  }
  return tables;
}

// Calls `convert` on the parsed `text` and adds `path` to any error.
template <typename Convert>
auto convert_document(const std::string& path, std::string_view text, Convert convert) {
  try {
    return convert(toml::parse(text));
  } catch (const toml::parse_error& error) {
    throw InputError("{}: line {}: {}", path, error.source().begin.line, error.description());
  } catch (const InputError& error) {
    throw InputError("{}: {}", path, error.what());
  }
}

// The same for a file that states its format_version.
template <typename Convert>
auto parse_document(const std::string& path, std::string_view text, Convert convert) {
  return convert_document(path, text, [&](const toml::table& root) {
    if (root["format_version"] != kFormatVersion) {
      throw InputError("format_version must be {}", kFormatVersion);
    }
    return convert(root);
  });
}

}  // namespace flowstitch
