#include "client/ipfix/akvorado_config.h"

#include <iomanip>
#include <sstream>

#include "client/ipfix/message_encoder.h"
#include "common/base/error.h"
#include "common/flow/address.h"

namespace flowstitch::client {

std::string format_akvorado_config(const std::string& exporter_address,
                                   std::span<const std::string> router_names) {
  if (!parse_ip_address(exporter_address)) {
    throw InputError("exporter address '{}' is not an IP address", exporter_address);
  }
  std::ostringstream text;
  text << "# Akvorado requires a speed in Mbit/s, which flowstitch does not know.\n"
       << "metadata:\n  providers:\n    - type: static\n      exporters:\n"
       << "        " << std::quoted(exporter_address) << ":\n"
       << "          name: flowstitch\n          ifindexes:\n";
  const auto add_interface = [&](RouterId hop, const std::string& name, const char* boundary) {
    text << "            " << get_interface_index(hop) << ": {name: " << std::quoted(name)
         << ", description: " << std::quoted(name) << ", speed: 100000, boundary: " << boundary
         << "}\n";
  };
  for (RouterId router = 0; router < router_names.size(); ++router) {
    add_interface(router, router_names[router], "internal");
  }
  add_interface(kNoRouter, "external", "external");
  return text.str();
}

}  // namespace flowstitch::client
