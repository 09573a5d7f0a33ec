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

PortIndex find_or_add_port(std::string_view name, std::vector<std::string>& port_names) {
  if (name.size() > kMaxPortNameBytes) {
    throw InputError("the port's name has {} bytes, the limit is {}", name.size(),
                     kMaxPortNameBytes);
  }
  const size_t index = std::ranges::find(port_names, name) - port_names.begin();
  if (index > kMaxPortCount) throw InputError("a router can name at most {} ports", kMaxPortCount);
  if (index == port_names.size()) port_names.emplace_back(name);
  return static_cast<PortIndex>(index);
}

}  // namespace

InterfaceRole InterfaceMap::find_role(const std::string& interface_name) const {
  const auto match = std::ranges::find_if(rules, [&](const Rule& rule) {
    return fnmatch(rule.pattern.c_str(), interface_name.c_str(), 0) == 0;
  });
  return match == rules.end() ? InterfaceRole{} : match->role;
}

InterfaceRole InterfaceMap::find_kernel_role(const KernelInterface& interface) const {
  if (interface.kind == "vrf") return {InterfaceRole::Kind::kVrf};
  if (interface.kind == "ifb") return {InterfaceRole::Kind::kIfb};
  if (interface.is_loopback || interface.is_bond_member) return {InterfaceRole::Kind::kIgnored};
  return find_role(interface.name);
}

InterfaceMap read_interface_map(const std::string& path,
                                const std::vector<std::string>& router_names, RouterId router) {
  enum Column : size_t { kInterface, kNeighbor, kRouter, kPort };
  const TableSchema schema{{{"interface"},
                            {"neighbor", {"neighbour"}},
                            {.name = "router", .is_required = false},
                            {.name = "port", .is_required = false}}};
  const RouterIndex routers(router_names);
  const auto parse_role = [&](std::string_view text) -> InterfaceRole {
    const std::string keyword = normalize_name(text);
    const bool is_router_name = std::ranges::count(router_names, text) > 0;
    if (keyword == "scrubber" && !is_router_name)
      return {.kind = InterfaceRole::Kind::kCaptured, .is_scrubber = true};
    if (keyword != "external" && keyword != "ignore") {
      return {InterfaceRole::Kind::kCaptured, routers.get_router_id(text)};
    }
    if (is_router_name) {
      throw InputError("neighbor {} is both a keyword and a router's name", quote_text(text));
    }
    return {keyword == "ignore" ? InterfaceRole::Kind::kIgnored : InterfaceRole::Kind::kCaptured};
  };
  InterfaceMap map;
  read_table(path, schema, [&](const TableRow& row) {
    if (row.has_value(kRouter) && row.get_text(kRouter) != router_names[router]) return;
    InterfaceRole role = parse_role(row.get_text(kNeighbor));
    if (role.neighbor == router) {
      if (!row.has_value(kRouter)) return;  // A shared row, for this router's neighbors.
      throw InputError("neighbor {} is this router", quote_text(router_names[router]));
    }
    if (row.has_value(kPort)) {
      if (!role.is_captured() || is_router(role.neighbor)) {
        throw InputError("port {} needs the neighbor \"external\" or \"scrubber\"",
                         quote_text(row.get_text(kPort)));
      }
      role.port = find_or_add_port(row.get_text(kPort), map.port_names);
    }
    map.rules.push_back({std::string(row.get_text(kInterface)), role});
  });
  if (map.rules.empty()) {
    throw InputError("{} lists no interface of router {}", path, quote_text(router_names[router]));
  }
  return map;
}

}  // namespace flowstitch::router
