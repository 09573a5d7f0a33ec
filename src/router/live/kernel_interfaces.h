// Lists the network interfaces of the caller's namespace.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace flowstitch::router {

struct KernelInterface {
  std::string name;
  bool is_ethernet = false;
  bool is_ignored = false;  // Loopback, or a member of a bond.
  bool is_up = false;
  bool may_have_traffic = true;
};

struct KernelInterfaces {
  std::map<int, KernelInterface> by_index;
  std::vector<std::string> addresses;  // The routable ones, as 4 or 16 bytes; sorted and distinct.
};

// Throws Error.
KernelInterfaces list_kernel_interfaces();

enum class InterfaceDriver {
  kOther,
  kTunnel,
  kVrf,
  kIntermediate,  // ifb, which returns each packet to the interface that it came from.
};

// `socket_descriptor` is any socket of the interface's namespace.
InterfaceDriver query_interface_driver(int socket_descriptor, const std::string& name);

bool is_srv6_enabled();

}  // namespace flowstitch::router
