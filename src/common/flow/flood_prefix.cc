#include "common/flow/flood_prefix.h"

#include <fmt/core.h>

#include "common/flow/address.h"

namespace flowstitch {

std::string format_prefix_address(const FloodPrefix& prefix) {
  return fmt::format("{}/{}", format_ip_address(prefix.address, prefix.ip_version), prefix.length);
}

std::string format_prefix_filter(const FloodPrefix& prefix) {
  return fmt::format("{} net {}", prefix.is_source ? "src" : "dst", format_prefix_address(prefix));
}

}  // namespace flowstitch
