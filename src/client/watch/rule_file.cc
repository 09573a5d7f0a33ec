#include "client/watch/rule_file.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "common/api/time_range.h"
#include "common/base/file.h"
#include "common/base/log.h"
#include "common/config/toml_document.h"
#include "common/formats/text.h"
#include "common/hunt/packed_ranges.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMaxRuleNameBytes = 128;
constexpr uint32_t kDefaultMaxHitCount = 1000;
constexpr double kMaxThreshold = 1e18;

// The values of one [[rule]] or [[hunt]]. Every error names the line.
class RuleTable {
 public:
  explicit RuleTable(const toml::table& table) : table_(table) {}

  bool has_key(std::string_view key) const { return table_.contains(key); }

  uint32_t get_line(std::string_view key = {}) const {
    const toml::node* node = table_.get(key);
    return (node != nullptr ? *node : table_).source().begin.line;
  }

  // Returns the result of `convert`, and adds the line of `key` to its error.
  template <typename Converter>
  auto convert_value(std::string_view key, Converter convert) const {
    try {
      return convert();
    } catch (const InputError& error) {
      throw InputError("line {}: {}", get_line(key), error.what());
    }
  }

  void require_value(bool is_valid, std::string_view key, std::string_view message) const {
    if (!is_valid) throw InputError("line {}: {}", get_line(key), message);
  }

  std::string get_text(std::string_view key) const {
    require_value(!table_[key] || !table_[key].value_or(std::string()).empty(), key,
                  fmt::format("{} must be a non-empty string", key));
    return table_[key].value_or(std::string());
  }

  // An array of strings, or one string.
  std::vector<std::string> get_texts(std::string_view key) const {
    const toml::array* array = table_[key].as_array();
    if (array == nullptr)
      return table_[key] ? std::vector{get_text(key)} : std::vector<std::string>();
    std::vector<std::string> texts;
    for (const toml::node& item : *array) {
      require_value(item.is_string(), key, fmt::format("{} must be an array of strings", key));
      texts.push_back(item.value_or(std::string()));
    }
    return texts;
  }

  // 0 if absent.
  template <typename Number>
  Number get_positive_number(std::string_view key, double maximum = kMaxThreshold) const {
    if (!table_[key]) return 0;
    require_value(table_[key].is_number(), key, fmt::format("{} must be a number", key));
    return convert_value(
        key, [&] { return get_number<Number>(table_[key], key, 1, static_cast<Number>(maximum)); });
  }

  int64_t get_duration_us(std::string_view key, int64_t default_us) const {
    if (!table_[key]) return default_us;
    const auto duration_us = try_parse_duration_us(table_[key].value_or(std::string()));
    require_value(duration_us.has_value(), key,
                  fmt::format(R"({} must be a duration such as "30s", "2h" or "7d")", key));
    return duration_us.value_or(0);
  }

  std::string get_name(std::set<std::string>& names) const {
    std::string name = get_text("name");
    require_value(is_valid_name(name, kMaxRuleNameBytes), "name",
                  fmt::format("name must be 1 to {} bytes of text", kMaxRuleNameBytes));
    require_value(names.insert(name).second, "name", "another rule or hunt has this name");
    return name;
  }

 private:
  const toml::table& table_;
};

ThresholdRule read_threshold_rule(const RuleTable& table, std::set<std::string>& names) {
  ThresholdRule rule{table.get_name(names)};
  for (const std::string& text : table.get_texts("prefixes")) {
    rule.prefixes.push_back(
        table.convert_value("prefixes", [&] { return parse_address_range(text); }));
  }
  table.require_value(!rule.prefixes.empty(), "prefixes", "a rule needs prefixes");
  std::ranges::sort(rule.prefixes, precedes_range);
  for (size_t index = 0; index < kRateNames.size(); ++index) {
    rule.min_rates[index] =
        table.get_positive_number<double>(fmt::format("min_{}", kRateNames[index]));
  }
  table.require_value(std::ranges::max(rule.min_rates) > 0, {},
                      "a rule needs min_packets_per_second, min_bits_per_second or "
                      "min_flows_per_second");
  rule.resolve_after_us = table.get_duration_us("resolve_after", rule.resolve_after_us);
  return rule;
}

// Without the list.
HuntRule read_hunt_rule(const RuleTable& table, std::set<std::string>& names) {
  HuntRule rule{.name = table.get_name(names),
                .look_back_us = table.get_duration_us("look_back", 0)};
  pb::Hunt& hunt = rule.definition;
  hunt.set_name(rule.name);
  hunt.set_filter(table.get_text("filter"));
  hunt.set_group_by(fmt::to_string(fmt::join(table.get_texts("group_by"), ",")));
  hunt.set_distinct(table.get_text("distinct"));
  hunt.set_min_distinct(table.get_positive_number<int64_t>("min_distinct", UINT32_MAX));
  hunt.set_prefix_list(table.get_text("prefix_list"));
  hunt.set_min_flows(table.get_positive_number<int64_t>("min_flows"));
  hunt.set_min_packets(table.get_positive_number<int64_t>("min_packets"));
  hunt.set_min_bytes(table.get_positive_number<int64_t>("min_bytes"));
  const auto max_hit_count = table.get_positive_number<int64_t>("max_hits", kMaxHitCount);
  hunt.set_max_hits(max_hit_count > 0 ? max_hit_count : kDefaultMaxHitCount);
  for (const char* key : {"prefix_list", "prefix_column"}) {
    table.require_value(!table.has_key(key) || table.has_key("prefix_file"), key,
                        fmt::format("{} needs prefix_file", key));
  }
  return rule;
}

}  // namespace

RuleFile::FileStatus RuleFile::read_status(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

std::shared_ptr<const HuntList> RuleFile::read_list(const std::string& name,
                                                    const std::string& column) {
  const std::string path = std::filesystem::path(path_).parent_path() / name;
  const FileStatus status = read_statuses_.try_emplace(path, read_status(path)).first->second;
  CachedList& cached = lists_[{path, column}];
  if (cached.list && cached.status == status) return cached.list;
  try {
    std::error_code ignored_error;
    // A download truncates the file before it fails. A list without entries has a comment.
    if (cached.list && std::filesystem::is_empty(path, ignored_error)) {
      throw InputError("{} has 0 bytes", path);
    }
    cached.list = std::make_shared<const HuntList>(path, column);
  } catch (const InputError& error) {
    if (!cached.list) throw;
    log_error("{}; the former list stays in force", error.what());
  }
  cached.status = status;
  return cached.list;
}

RuleSet RuleFile::read_rules() {
  read_statuses_ = {{path_, read_status(path_)}};
  const std::string text = read_file(path_, kMaxFileBytes);
  RuleSet rules = convert_document(path_, text, [&](const toml::table& root) {
    check_keys(root, {"rule", "hunt"});
    RuleSet result;
    std::set<std::string> names;
    for (const toml::table* table :
         get_tables(root, "rule",
                    {"name", "prefixes", "min_packets_per_second", "min_bits_per_second",
                     "min_flows_per_second", "resolve_after"})) {
      result.thresholds.push_back(read_threshold_rule(RuleTable(*table), names));
    }
    for (const toml::table* source :
         get_tables(root, "hunt",
                    {"name", "prefix_file", "prefix_column", "prefix_list", "filter", "group_by",
                     "distinct", "min_distinct", "min_flows", "min_packets", "min_bytes",
                     "max_hits", "look_back"})) {
      const RuleTable table(*source);
      HuntRule& rule = result.hunts.emplace_back(read_hunt_rule(table, names));
      rule.location = fmt::format("{}: line {}", path_, table.get_line());
      const std::string name = table.get_text("prefix_file");
      if (name.empty()) continue;
      const std::string column =
          (*source)["prefix_column"].is_integer()
              ? std::to_string(table.get_positive_number<int64_t>("prefix_column"))
              : table.get_text("prefix_column");
      rule.list = table.convert_value("prefix_file", [&] { return read_list(name, column); });
      *rule.definition.mutable_list() = pack_ranges(rule.list->list_ranges());
    }
    if (names.empty()) throw InputError("the file has no [[rule]] and no [[hunt]]");
    return result;
  });
  std::erase_if(lists_,
                [&](const auto& item) { return !read_statuses_.contains(item.first.first); });
  return rules;
}

bool RuleFile::has_stable_change() {
  std::map<std::string, FileStatus> statuses = read_statuses_;
  for (auto& [path, status] : statuses) status = read_status(path);
  return std::exchange(polled_statuses_, statuses) == statuses && statuses != read_statuses_;
}

}  // namespace flowstitch::client
