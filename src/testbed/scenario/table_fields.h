#pragma once

#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <optional>

#include "common/base/error.h"

namespace flowstitch::testbed {

// Reads the values of one TOML table. Every error names the file, the line and the key.
class TableFields {
 public:
  TableFields(const std::string& path, const toml::table& table) : path_(path), table_(table) {}

  bool has_key(std::string_view key) const { return table_.contains(key); }

  [[noreturn]] void reject_value(std::string_view key, std::string_view problem) const {
    const toml::node* node = has_key(key) ? table_.get(key) : &table_;
    throw InputError("{}:{}: `{}` {}", path_, node->source().begin.line, key, problem);
  }

  void check_keys(std::initializer_list<std::string_view> known_keys) const {
    for (const auto& [key, value] : table_) {
      if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
        reject_value(key.str(), "is not a known key here");
      }
    }
  }

  const toml::node& get_node(std::string_view key) const {
    if (!has_key(key)) reject_value(key, "is required");
    return *table_.get(key);
  }

  double get_number(std::string_view key, double minimum, double maximum,
                    std::optional<double> default_value = {}) const {
    if (default_value && !has_key(key)) return *default_value;
    const std::optional<double> value = get_node(key).value<double>();
    if (!value || !(*value >= minimum && *value <= maximum)) {
      reject_value(key, fmt::format("must be a number from {} to {}", minimum, maximum));
    }
    return *value;
  }

  int64_t get_integer(std::string_view key, int64_t minimum, int64_t maximum) const {
    const std::optional<int64_t> value = get_node(key).value<int64_t>();
    if (!get_node(key).is_number() || !value || *value < minimum || *value > maximum) {
      reject_value(key, fmt::format("must be an integer from {} to {}", minimum, maximum));
    }
    return *value;
  }

  std::string get_string(std::string_view key) const {
    if (!get_node(key).is_string()) reject_value(key, "must be a string");
    return get_node(key).as_string()->get();
  }

  std::string get_path(std::string_view key) const {
    return std::filesystem::path(path_).parent_path() / get_string(key);
  }

  // Returns an empty table if `key` is absent.
  TableFields get_table(std::string_view key) const {
    static const toml::table kEmptyTable;
    if (!has_key(key)) return {path_, kEmptyTable};
    if (!get_node(key).is_table()) reject_value(key, "must be a table");
    return {path_, *get_node(key).as_table()};
  }

  std::vector<TableFields> get_tables(std::string_view key) const {
    std::vector<TableFields> tables;
    if (!has_key(key)) return tables;
    if (!get_node(key).is_array()) reject_value(key, "must be an array of tables");
    for (const toml::node& element : *get_node(key).as_array()) {
      if (!element.is_table()) reject_value(key, "must be an array of tables");
      tables.emplace_back(path_, *element.as_table());
    }
    return tables;
  }

 private:
  const std::string& path_;
  const toml::table& table_;
};

}  // namespace flowstitch::testbed
