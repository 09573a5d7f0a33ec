#pragma once

#include <string>
#include <vector>

#include "common/base/context.h"
#include "router/capture/packet_source.h"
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

// Maps the interface names of one router to its neighbors.
struct InterfaceMap {
  struct Rule {
    std::string pattern;  // For fnmatch(3).
    InterfaceRole role;
  };

  std::vector<Rule> rules;                     // The first match applies.
  std::vector<std::string> port_names = {""};  // By PortIndex.

  InterfaceRole find_role(const std::string& interface_name) const;
  // The same, but ignores the kinds of interfaces whose packets pass another interface too.
  InterfaceRole find_kernel_role(const KernelInterface& interface) const;
};

// Reads the rows for `router` from a table of `interface,neighbor` with the optional columns
// `router` and `port`. Throws InputError.
InterfaceMap read_interface_map(const std::string& path,
                                const std::vector<std::string>& router_names, RouterId router);

}  // namespace flowstitch::router
