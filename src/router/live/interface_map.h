#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/base/context.h"
#include "router/capture/packet_source.h"
#include "router/live/alias_pattern.h"
#include "router/live/kernel_interfaces.h"

namespace flowstitch::router {

struct InterfaceRole {
  enum class Kind : uint8_t {
    kUnlisted,  // Its packets have no known context, so they are counted as lost.
    kCaptured,
    kIgnored,  // It only carries packets that pass another interface too.
    kVrf,      // Ignored too, but the kernel names it as the input of its members' packets.
    kIfb,  // Ignored too. A packet that names it as its input has passed the egress filter before.
  };

  Kind kind = Kind::kUnlisted;
  RouterId neighbor = kNoRouter;
  PortIndex port = kNoPort;
  // It is external, but each packet that arrives on it has left the network through a scrubber's
  // interface, on this router or another.
  bool is_scrubber = false;

  bool is_captured() const { return kind == Kind::kCaptured; }
  bool operator==(const InterfaceRole&) const = default;
};

// By interface name: the routers of the deployment with which it has an IGP adjacency.
using IgpNeighbors = std::map<std::string, std::set<RouterId>>;

// Maps the interface names of one router to its neighbors.
struct InterfaceMap {
  struct Rule {
    std::string pattern;  // For fnmatch(3).
    InterfaceRole role;
    bool follows_igp = false;  // `role` applies only to an interface without an IGP neighbor.
  };

  std::vector<Rule> rules;                     // The first match applies.
  std::vector<std::string> port_names = {""};  // By PortIndex.
  std::optional<IgpNeighbors> igp_neighbors;   // Empty until a routing daemon has answered.
  std::optional<AliasPattern> alias_pattern;   // Names the external interfaces without a port.
  // These two are set by resolve_roles.
  std::unordered_map<std::string, InterfaceRole> resolved_roles;  // By interface name.
  std::vector<std::string> alias_errors;

  // Returns a map that also has the ports of the aliases of `interfaces`, and that finds their
  // roles in constant time.
  InterfaceMap resolve_roles(const KernelInterfaces& interfaces) const;
  InterfaceRole find_role(const std::string& interface_name) const;
  // The same, but ignores the kinds of interfaces whose packets pass another interface too.
  InterfaceRole find_kernel_role(const KernelInterface& interface) const;
};

// Finds the first rule that matches a name, and tries only the patterns with a wildcard in turn.
class RuleIndex {
 public:
  // `rules` must outlive the index.
  explicit RuleIndex(const std::vector<InterfaceMap::Rule>& rules);

  // Returns nullptr if there is none.
  const InterfaceMap::Rule* find_rule(const std::string& interface_name) const;

 private:
  std::unordered_map<std::string_view, const InterfaceMap::Rule*> literal_rules_;
  std::vector<const InterfaceMap::Rule*> wildcard_rules_;
};

// The map of a router without a table: every interface follows the IGP.
InterfaceMap make_igp_interface_map();

// Reads the rows for `router` from a table of `interface,neighbor` with the optional columns
// `router` and `port`. Throws InputError.
InterfaceMap read_interface_map(const std::string& path,
                                const std::vector<std::string>& router_names, RouterId router);

}  // namespace flowstitch::router
