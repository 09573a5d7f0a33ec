#include "router/live/interface_map.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/base/error.h"
#include "common/formats/router_index.h"
#include "common/formats/table_reader.h"
#include "common/formats/text.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMaxPortCount = 4096;
constexpr size_t kMaxPortNameBytes = 200;

// Appends to `names`, which must outlive it.
class PortNameIndex {
 public:
  explicit PortNameIndex(std::vector<std::string>& names) : names_(names) {
    for (const std::string& name : names) indexes_.emplace(name, indexes_.size());
  }

  // Throws InputError.
  PortIndex find_or_add_port(const std::string& name) {
    if (const auto entry = indexes_.find(name); entry != indexes_.end()) return entry->second;
    if (name.size() > kMaxPortNameBytes) {
      throw InputError("the port's name has {} bytes, the limit is {}", name.size(),
                       kMaxPortNameBytes);
    }
    if (names_.size() > kMaxPortCount)
      throw InputError("a router can name at most {} ports", kMaxPortCount);
    names_.push_back(name);
    return indexes_[name] = static_cast<PortIndex>(names_.size() - 1);
  }

 private:
  std::vector<std::string>& names_;
  std::unordered_map<std::string, PortIndex> indexes_;
};

// An interface has no context if its neighbor is not known yet, or if it has several.
InterfaceRole apply_rule(const InterfaceMap::Rule* rule, const std::string& interface_name,
                         const std::optional<IgpNeighbors>& igp_neighbors) {
  if (rule == nullptr) return {};
  if (!rule->follows_igp) return rule->role;
  if (!igp_neighbors) return {};
  const auto entry = igp_neighbors->find(interface_name);
  if (entry == igp_neighbors->end()) return rule->role;
  if (entry->second.size() != 1) return {};
  return {InterfaceRole::Kind::kCaptured, *entry->second.begin()};
}

}  // namespace

InterfaceMap InterfaceMap::resolve_roles(const KernelInterfaces& interfaces) const {
  InterfaceMap resolved = *this;
  const RuleIndex rule_index(rules);
  PortNameIndex ports(resolved.port_names);
  for (const auto& [index, interface] : interfaces) {
    const Rule* rule = rule_index.find_rule(interface.name);
    InterfaceRole& role = resolved.resolved_roles[interface.name];
    role = apply_rule(rule, interface.name, igp_neighbors);
    // The routes point to the bridge.
    if (rule != nullptr && rule->follows_igp && interface.is_bridge_port)
      role = {InterfaceRole::Kind::kIgnored};
    if (!alias_pattern || !resolved.find_kernel_role(interface).is_captured() ||
        is_router(role.neighbor) || role.port != kNoPort) {
      continue;
    }
    const std::optional<std::string> name = alias_pattern->find_port_name(interface.alias);
    if (!name) continue;
    try {
      if (!is_valid_name(*name, SIZE_MAX))
        throw InputError("the name is not UTF-8 without control characters");
      role.port = ports.find_or_add_port(*name);
    } catch (const InputError& error) {
      resolved.alias_errors.push_back(fmt::format("the alias {} of interface {} names no port: {}",
                                                  quote_text(interface.alias), interface.name,
                                                  error.what()));
    }
  }
  return resolved;
}

RuleIndex::RuleIndex(const std::vector<InterfaceMap::Rule>& rules) {
  for (const InterfaceMap::Rule& rule : rules) {
    if (rule.pattern.find_first_of("*?[\\") == std::string::npos) {
      literal_rules_.emplace(rule.pattern, &rule);
    } else {
      wildcard_rules_.push_back(&rule);
    }
  }
}

const InterfaceMap::Rule* RuleIndex::find_rule(const std::string& interface_name) const {
  const auto entry = literal_rules_.find(interface_name);
  const InterfaceMap::Rule* literal_rule = entry == literal_rules_.end() ? nullptr : entry->second;
  for (const InterfaceMap::Rule* rule : wildcard_rules_) {
    if (literal_rule != nullptr && rule > literal_rule) break;
    if (fnmatch(rule->pattern.c_str(), interface_name.c_str(), 0) == 0) return rule;
  }
  return literal_rule;
}

InterfaceRole InterfaceMap::find_role(const std::string& interface_name) const {
  const auto entry = resolved_roles.find(interface_name);
  if (entry != resolved_roles.end()) return entry->second;
  return apply_rule(RuleIndex(rules).find_rule(interface_name), interface_name, igp_neighbors);
}

InterfaceRole InterfaceMap::find_kernel_role(const KernelInterface& interface) const {
  if (interface.kind == "vrf") return {InterfaceRole::Kind::kVrf};
  if (interface.kind == "ifb") return {InterfaceRole::Kind::kIfb};
  if (interface.is_loopback || interface.is_bond_member) return {InterfaceRole::Kind::kIgnored};
  return find_role(interface.name);
}

InterfaceMap make_igp_interface_map() {
  return {{{"*", {InterfaceRole::Kind::kCaptured}, /*follows_igp=*/true}}};
}

InterfaceMap read_interface_map(const std::string& path,
                                const std::vector<std::string>& router_names, RouterId router) {
  enum Column : size_t { kInterface, kNeighbor, kRouter, kPort };
  const TableSchema schema{{{"interface"},
                            {"neighbor", {"neighbour"}},
                            {.name = "router", .is_required = false},
                            {.name = "port", .is_required = false}}};
  const RouterIndex routers(router_names);
  const auto parse_neighbor = [&](std::string_view text) -> InterfaceMap::Rule {
    using enum InterfaceRole::Kind;
    const std::string keyword = normalize_name(text);
    const bool is_router_name = std::ranges::count(router_names, text) > 0;
    if (keyword == "scrubber" && !is_router_name)
      return {.role = {.kind = kCaptured, .is_scrubber = true}};
    if (keyword == "igp" && !is_router_name) return {.role = {kCaptured}, .follows_igp = true};
    if (keyword != "external" && keyword != "ignore")
      return {.role = {kCaptured, routers.get_router_id(text)}};
    if (is_router_name) {
      throw InputError("neighbor {} is both a keyword and a router's name", quote_text(text));
    }
    return {.role = {keyword == "ignore" ? kIgnored : kCaptured}};
  };
  InterfaceMap map;
  PortNameIndex ports(map.port_names);
  read_table(path, schema, [&](const TableRow& row) {
    if (row.has_value(kRouter) && row.get_text(kRouter) != router_names[router]) return;
    InterfaceMap::Rule rule = parse_neighbor(row.get_text(kNeighbor));
    if (rule.role.neighbor == router) {
      if (!row.has_value(kRouter)) return;  // A shared row, for this router's neighbors.
      throw InputError("neighbor {} is this router", quote_text(router_names[router]));
    }
    if (row.has_value(kPort)) {
      if (!rule.role.is_captured() || is_router(rule.role.neighbor)) {
        throw InputError("port {} needs the neighbor \"external\", \"scrubber\" or \"igp\"",
                         quote_text(row.get_text(kPort)));
      }
      rule.role.port = ports.find_or_add_port(std::string(row.get_text(kPort)));
    }
    rule.pattern = row.get_text(kInterface);
    map.rules.push_back(std::move(rule));
  });
  if (map.rules.empty()) {
    throw InputError("{} lists no interface of router {}", path, quote_text(router_names[router]));
  }
  return map;
}

}  // namespace flowstitch::router
