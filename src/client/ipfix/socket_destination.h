// IPFIX has no acknowledgements, so these destinations use what the kernel knows of the receiver.
// After an idle period the first message holds only templates, and serves as a probe.
#pragma once

#include <memory>
#include <string>

#include "client/ipfix/destination.h"

namespace flowstitch::client {

// Both throw UnavailableError.
std::unique_ptr<Destination> open_udp_destination(const std::string& target,
                                                  double datagrams_per_second);
std::unique_ptr<Destination> open_tcp_destination(const std::string& target);

}  // namespace flowstitch::client
