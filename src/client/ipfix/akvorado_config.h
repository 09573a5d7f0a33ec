#pragma once

#include <span>
#include <string>

namespace flowstitch::client {

// YAML for Akvorado's outlet: a static metadata provider that names the interface indexes of
// records from `exporter_address`. Throws InputError unless that is an IP address.
std::string format_akvorado_config(const std::string& exporter_address,
                                   std::span<const std::string> router_names);

}  // namespace flowstitch::client
